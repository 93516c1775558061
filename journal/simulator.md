# The simulator

## Problem
Real processes give one schedule of faults in minutes, and cannot replay it. The rebase queue, replica
recovery and placement are new designs with rare interleavings, so they need many cheap, repeatable runs.

## Decisions
**Run the production glue.** The first plan was to copy the node's loop. Instead the loop's logic became
`internal/core/engine`, which both use. Two of the bugs below were in that glue or just beside it. The
gateway's connection handling and the SDK's storage are still stand-ins.

**Vary the mix, not only the order.** Each seed draws its own subset of faults, scopes, delays and limits.
With every fault in every run, the cluster is rarely healthy long enough for a deep queue or a move.

**Tiny limits in place of long runs.** A seed has about 85 events. Statement coverage of 3,000 seeds showed
what they never reached: the pause of proposals at 4 MiB, the eviction of old conflict keys, and reducers
that fail. The first two became settings and found nothing. The third found bugs 5 and 6. Before that
change, coverage was 85% to 97% for each pure package; the rest is mostly statistics, store deletion and
checks of malformed input.

**Progress under load.** If the load ends with the faults, a starved writer finishes in the drain. So two
fast writers continue until all earlier events are resolved. That costs about half of the run time, and
found bugs 1, 2, 4 and 5.

**One compound fault.** A vote with a lost disk needs three things in order: a lagging replica, a loss on
the second, and the third cut off. That sequence is a fault of its own.

**Cost.** About 35 ms for a seed on an idle core, with a flat profile: the nodes' state machines take
about a third, and allocation 20%. Ten busy hardware threads run 25,000 seeds in 150 s.

## Bugs that it found
| # | Promise | Rate | Cause | Fix |
|---|---|---|---|---|
| 1 | P7 | 5 of 300 | Missed offers were counted by client ID, so a fast clone's commits kept a slow clone from ever getting its turn. | The waiting time belongs to the chain. |
| 2 | P7 | 1 of 4,000 | Slow clones with the same pending event superseded each other for ever: a third clone reset the back-off, and each attempt began to wait anew. | Both follow the event. |
| 3 | **P5** | 19 of 1,500 | A replica with a damaged membership record loaded an empty membership at its applied index. Healthy peers took that as their removal and **deleted their data**. | An unreadable membership is unknown, not empty. |
| 4 | P7 | 2 of 4,000 | A leader with a damaged deduplication index refused the device, but did not report the damage. Only the daily scrub would have. | The lookup starts the repair. |
| 5 | P7 | 2 of 3,000 | If a reducer failed on a queued version that was yet to be replayed, the device silently ended its chain and could not push. Devices waited for each other for ever. | Pass over the event; delay the answer only if it depends on it. |
| 6 | **P6** | 3 of 100,000 | A device's own earlier version failed in the reducer without the queued events that it was replayed on. The next event was replayed without it, and committed. | Such a push is speculative. |
| 7 | **P1** | 2 of 100,000 | A former leader still confirms its last proposals. If its replica was rebuilt meanwhile, old entries were applied again and confirmed unreplicated ones. The seeds showed a panic; with one store it is a false acknowledgement. | Ignore entries that were finished. |
| 8 | Repair | 9 of 100,000 | A damaged tombstone survived the snapshot, so each check rebuilt the replica again. | The repair rewrites it. |
| 9 | Availability | 2 of 100,000 | The controller removed a failed node on a leader's report from before the failure. A group with two voters then had no majority, and a removed node cannot return. | The report must be newer than the failure. |
| 10 | Availability | 1 of 100,000 | A node without replicas came back with an old map, all of whose other nodes had been removed. Nobody addressed it again. | The controller contacts silent members. |
| 11 | P7 | Seed 1201093 | A device's outdated version was ahead of another device's event, and its next event was behind it. The reducer failed on both, and a replay covers the whole chain, so each device waited for the other until an eviction. Two such waits of 8 s and the 32 s penalty for the second eviction followed 12 s without a leader. | The device restarts its chain. |
| 12 | Availability | Seed 1127469 | A voter's own acknowledgement committed its demotion, so only one of the two remaining voters had the entry. That disk rolled back, and neither could be elected. | [Joint consensus](membership-changes.md). The first fix ignored that acknowledgement, which missed a demoted voter that becomes the leader. |
| 13 | P7 | Seed 8030131 | An HTTP writer abandoned a request without the node noticing, so it missed that turn. The penalty outlasted its next request too, and from then on every turn went to an abandoned request. | A retry replaces its waiting request. |
| 14 | Repair | Seed 8011425 | A cancelled move had already taken a node out of a group. The node was removed, and the next move kept it in its target, so the leader waited for ever for that learner. The partition worked but never moved again. | A move that keeps a lost node is cancelled, and that node is replaced first. |
| 15 | Availability | 1 seed | A departing leader had promoted its successor, and handed over to a node that had just failed. Only a message retried that, so an idle group kept four voters for 20 s and could not exclude the node. | A timer retries it, and a transferee without contact causes no backoff. |
| 16 | P7 | 2 of 38,000 | A leader that was short of memory refused a push before the sequencer saw its token. Each turn counted as missed, and the penalties of 4, 8, 16 and 32 s added up. | A small push with a turn needs no free memory, and a refused one releases its turn. |
| 17 | **P5** | 1 of 120,000 | A node lost power 9 ms into the creation of the cluster. It had confirmed one peer's disk, and that peer confirmed the other. Both then started on empty disks. It noticed only one loss, and the partition **served an empty history**. | A new node confirms no disk before it has stored the IDs of all. |
| 18 | Status | 1 of 120,000 | An old disk held a replica with an unreadable ID, of a group that had moved away. No leader addressed it, so it was reported as damaged for ever. | It is reported only while the map assigns it. Its data stays on the disk. |
| 19 | P7 | 2 of 120,000 | Bug 1 again, in the new queue policy: clones shared one round trip and one count of timeouts. A slow one's timeout never grew, or both waited 32 s for their common timeouts. | A chain keeps its own copy once another connection starts a chain. |
| 20 | Availability | 1 of 100,000 | A move's destination had become one of two voters and was destroyed. The move was cancelled, so the map no longer listed the node, and its removal was accepted. The group never elected a leader again. | No node is removed while a group that has had a move lacks a leader. |

Bugs 6 to 9 come from the first run of 100,000 seeds, and bug 10 was the only failure of the second (8.3 million
events, 317 hours of simulated time, 12 minutes on 10 to 12 shared hardware threads). After its fix, 57,777 new
seeds passed.

Bugs 2 to 10 have regression tests that do not depend on a seed. Bug 1's went into the tests of the
admission rules that replaced that code.

Bug 11's tests are the scenarios `circular_wait*.txt`, which both SDKs run. The author of the first failed event in
the queue never waits for another device now. A replay of a part of the chain would keep the queue position, but
needs a new protocol field. After the fix, seeds 1 to 3,000 and 1,190,000 to 1,201,999 passed.

Bugs 11 and 12 were the failures of a third run, of 102,000 seeds. After their fixes, the 100,000 seeds from 2,020,000
passed. Bug 12 has directed tests, because a seed reproduces a bug only while the schedule stays the same.

Bugs 13 and 14, and the last false alarm below (two seeds), were the failures of the 100,000 seeds from 8,000,000.
After their fixes, the 100,000 from 9,000,000 passed (8.2 million events, 312 hours of simulated time).

After two more fixes from a review, 1 of the 100,000 seeds from 10,000,000 failed. It was the false alarm about damage under an
unsynced write.

Bugs 15 to 20 followed the exclusion of silent voters, the detection of lost disks and the new queue policy. Each has a directed test.

Seed 40440140 was the only failure of 102,000 at 3592095. Two clones on links of 1.2 s superseded each other's event, beside a
fast third clone. Each push started from the fast clone's measurements, timed out three times and then needed about 10 s, while
the loser's retry delay grew by only 2 s each time. My first guess, that the count of demotions was lost, was wrong: there were
none. The delay now includes the event's wait so far, so it doubles.

Seed 1392 at 9d8c8958 showed the cost of that rule. Two clones met at a new leader after an outage of 51 s. The wait that devices
report counted, so the loser's first delay was 30 s. The winner dropped the event, so the log never told the loser its outcome.
Only the wait at the current leader counts now. Two guesses were wrong: a slow writer on a contended store, and a drain that
shrinks a group. The group had two voters because a destroyed node was removed while only two nodes were active.

Seed 50073512 was the only failure of the next 102,000. A link of 1.2 s answered over 80 offers in 60 s without an outcome. I first
blamed its reducer, which had failed on a queued event. But after three timeouts, the link entered the queue only while a common
delay raised the threshold. Its timeout fell with the threshold, to less than its round trip, and each miss restarted its wait.
Such a link's timeout is now at least `TimeoutFactor` times its average round trip.

Two of the next 102,000 failed. In 60059566, a device's clock jumped while it waited 0.3 s for a lagging node to reach the base of a
pending event, and it reported another history. A suspension would do the same. Both SDKs now count six intervals of 10 s instead of
one minute. Seed 60044967 looks like the first open case below: a slow device was refused as `overloaded` for over 40 s.

Three of the next 102,000 failed. In 70101048, a leader restarted within 28 ms on an empty disk, and its only fellow voter still
followed it 20 s later. A message that arrives after the connection has closed names the leader again, and the restart of a peer that
was already not live changed nothing. It now makes every follower forget that leader. One of the 102,000 after that fix failed.

## The last stalls
One to three of every 102,000 seeds still stalled. None gave a wrong answer.

| Seed | Cause | Fix |
|---|---|---|
| 70014382 at bfe5e23 | Bug 20 again. A new controller took its own start for a report of the leaderless group, and removed one of its two voters. | A removal needs a real report, which now names the members outside the map. |
| 80043184 at aea36a8 | A duplicate from a stopped node's earlier process counted as a restart. The node seemed live, so the status allowed the next restart before its exclusion. | Envelopes of a peer's earlier processes are dropped. Ignoring only their header would have brought back 70101048. |
| 60044967, 70004829, 30041326 | A slow device's whole backlog was refused as `overloaded` while other slow devices' backlogs filled the store's share of 8 KB. | After three failed chains it pushes one event, and the leader keeps headroom for such pushes. |
| 1276312, 1327639, 1329562 at 5a8947d | The operator restarts an indispensable node after 36 s, which leaves 24 s. A link of 1.5 s needed more. It entered an empty queue with a timeout of 0.25 s, three such misses restarted its wait, and that wait was 10 s. | Such a miss does not restart the wait, which is at most four round trips. |

**Memory.** Admitting refused devices in order, by keeping their sizes free, had not helped: of 5,000 seeds with that memory size, 8 had a
wait above 25 s without it and 9 with it. One backlog fills the share, so the devices still ran one after the other. Letting any new
chain use the headroom would need no change to the SDKs, but is only a larger share. Of 1,500 seeds with little memory, seven devices
and slow links, two had a wait above 45 s before the fix. After it, one of 31,500 failed, with the operator's 36 s.

**Slow links.** Of 5,000 seeds with slow links, 64 had a wait above 21 s before and 15 after. Both counts include seeds that only waited for
the operator. In 1,200 seeds with moves too and a limit of 16 s, there were 48 before, 42 with the rule for misses, 37 with a first version of the bound and 30 with
both. That version applied to every link, and raised the fast links' p99 in `bench/contention`'s depot from 1,320 to 1,400 ms (three
seeds). It now applies only beyond four thresholds, and every median of nine depots and three `hot_keys.json` is unchanged.
Each change of the leader still restarts a wait, so this kind is rarer but not impossible. The simulator's timing is unchanged.

**Biased campaigns.** A scratch build forced moves, the restart phase, slow links or little memory into every seed, and lowered the limit
to 40 or 45 s. Moves and restarts coincide in only 3% of the ordinary seeds. 124,000 seeds with both found four more:

| Cause | Fix |
|---|---|
| Two voters had excluded a dead node, and the status allowed a restart. Its successor was then promoted, and with three voters the restarted replica waited for the dead learner. | The learner is removed before the promotion. |
| A move's destination became one of two voters and lost its disk. It reported no replica and looked ready, so the other voter was restarted. | It reports that replica as catching up. |
| A reset of the metadata group applied a join from its log, and then replaced the map by one without it. Nodes that had seen the join kept it, so two maps had the same version, and one node rejected every later change. | The reset continues with the newest map in the log, and a change across a reset replaces all nodes. |
| A drain waited for its only destination, whose probation had doubled to 80 s. A rebuild would have waited too. | A node on probation takes the replicas that no other can. |

After the link's average had become a geometric mean, 5 of 49,680 seeds with slow links had a wait above 40 s. In each, a slow clone started from
a fast one's average, which then rose by at most a third in each round trip. A new connection that is eight times slower is now measured
again, and none of the five waits for 25 s.

In seed 2404076 at 764b818, all four initial nodes lost their disks in turn, three of them while the fourth was down. None remembered its first disk, so they
confirmed its empty one as original, and it exited with "created twice" at the first envelope of a joined node. A node that has lost its disk and knows of
a commit now confirms no new ID. Denying the ID instead would mark a node as lost that had only missed the cluster's first second.

Seed 103072459 was the only failure of 102,000 at 764b818. An isolated leader that was short of CPU judged itself slow and began a handover. The closing
term ignored the loss of its majority and kept its subscribers for 2 s more, so the node claimed to be current for over 4 s. I first suspected the
timeouts that grow under overload. Such a handover now ends with the contact.

| Commit | Seeds | First seed | Failures |
|---|---|---|---|
| bd5892c | 40,000 | 100,000,000 | 0 |
| c55bd5f | 102,000 | 101,000,000 | 0 |
| df44ea0 | 50,000 | 102,000,000 | 0 |
| 764b818 | 102,000 | 103,000,000 | 1, the handover above |
| 7857b9c, after the last fix | 102,000 | 104,000,000 | 0 |
| 656f910 | 102,000 | 105,000,000 | 0 |

**Open.** One of 40,141 seeds with moves, restarts and slow links at df44ea0 still exceeded the 60 s: the operator's 36 s, two handovers
4 s apart, and a link of 1.5 s that had no outcome in the 12 s after its last push.

## False alarms
These failures were the simulator's mistakes.

- **A fixed time for all outcomes.** The first limit was 120 s for all of a writer's events. With a window of
  150 bytes, a slow device committed one event in each turn, steadily, and ran out of time. The limit is now
  60 s for each outcome, which is stricter for a real stall and still catches the planted starvation.
- **Two losses at once.** Damage to the format record shows only at the next start, and the removal of a
  node that is merely down loses its replicas. Both now count as the one permitted loss.
- **A voter outside the map.** A cancelled move left four voters, and without a leader the guard against two losses knew only the
  map's three. It now also counts the newest committed membership. A separate review found no check weakened.
- **A timeout on a dropped link.** The simulated device panicked if both happened in one step.
- **Too few nodes.** After a drain and a destroyed node, groups cannot return to three replicas.
- **Unknown addresses.** A wiped node could not answer peers that had joined later. The real handshake carries
  the address, and now the simulated one does.
- **A slow HTTP writer.** It read one tiny block in each round trip and missed every turn.
- **An operator who ignored the status.** One node was destroyed, and a learner restarted during its promotion. It waited
  for the destroyed node, as documented, and `lineal status` names the assertion that ends the wait. The simulated operator
  made it only on nodes that the map assigns, and the move had been cancelled. It now also trusts the replicas' membership.
- **Damage under an unsynced write.** In seed 10078594, a store's head was damaged on node 3. The guard against two losses
  scrubbed that node 0.2 s later. The scrub's own checkpoint overwrote the head from memory, without a sync, so the scrub passed
  and node 2 lost its disk. A power loss then dropped the checkpoint. A step-by-step comparison showed that the synced value was
  damaged throughout, so two replicas had lost synced data at once. The third lagged, and the partition rightly elected nobody.

  The guard now also verifies the synced state, for the groups that both nodes hold, and damage that is there at a start counts
  as a loss again. In the 500 seeds from 10,079,000, it refused 2 of 883 faults that the old guard allowed (0.2%). In the 2,000
  seeds before them, a first version refused 4 of 3,248. It kept the whole node marked, and one of its refusals came after the
  overwrite was synced, which the fault model allows. The final version refuses only the other three. Each of the five would
  have hit a group with damaged synced data on another node.

  A later, separate check confirmed this verdict. The seed fails on the commit before b17973f and passes on b17973f and 4a471a4.
  A probe at 0.811 s, when node 2 lost its disk, verified both states of node 3: with all writes it was intact, and with only the
  synced ones the head failed its checksum. Node 3's log ended at 16 and node 1's at 11, so electing node 1 would have lost events.
  The product's share was that it said only "catching up". It now [reports the loss](lost-majority.md).

## Planted bugs
The simulator catches all ten. The first seed that does so was below 25 for nine of them, and 181 for the vote
with an old disk. Five were also run against real processes, on `smoke.json` with one kill, and each failed the run:

| Bug | Violations |
|---|---|
| `commit_under_stale_offer` | 60 of P6, but only 2 of the conflict rule |
| `ignore_conflict_key` | 10 of P6 and 10 of the conflict rule |
| `no_deduplication_after_failover` | 3 of P3 |
| `skip_event_at_live_switch` | 3 of P2, 6 of P4 |
| `omit_rollback` | 156 of P4 |

A forged acknowledgement made replicas reject each other's logs in a loop, and one seed took 100 s. A bound on the
replication traffic now ends such a run.
