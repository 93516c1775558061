# Black-box audit of the promises

The harness and the simulator share their checker, and drive mostly in-memory SDK devices. Nothing checked HTTP writers, SSE, SQLite devices or the commands against one history under faults. [`audit/`](../audit/main.go) does, written from the documents alone, without the product's internal packages.

## What is promised, and how it is checked

| Promise | Source | Check |
|---|---|---|
| An acknowledged event keeps its position and bytes | P1, P5 | Every HTTP 200 and confirmed outcome equals the final log. No record names a position beyond it. Three replicas hold it (`local=true`). |
| One order, no gap or repeat | P2, P4 | Pages, long polls, SSE with `Last-Event-ID` (also filtered), `Reader` streams and `OnConfirmed` equal the log, event by event, and reach its end. |
| A retry applies once | P3, http.md | No identity is in the log twice or new twice. A repeat is a duplicate; changed content is `event_id_conflict` with the right `seq`. |
| A push commits as a whole; a 4xx commits nothing | http.md | A batch is consecutive. Each logged version was sent in an accepted or unanswered push. |
| A read has everything acknowledged before it began, or fails with 503 | http.md, go-sdk.md | Each page and each stream's `caught_up` covers all that any client had seen before. One probe per node keeps a read waiting at paused nodes. |
| No blind write, no edit | P6 | A payload carries a digest of its scope's earlier events as its author saw them. The checker recomputes it from the log. Each drop needs a recorded replay on a prefix of the log, in commit order. |
| One outcome, in commit order | P7 | Along each chain of device processes that inherit one file, through kills, restores and clones. Writers finish within 2 minutes of the last fault. |
| A crash loses no commit and skips no callback; the view matches the cursor | go-sdk.md | A process starts at or before the last delivery, with the log's view at that position. |
| Pending streams roll back exactly, and resume from any cursor | P4, streams.md | One consumer state runs through streams, pages and processes. Each shown event ends once. |
| A killed export resumes exactly | cli.md | The file equals the log. |
| A backup has all that was acknowledged before it began | backup.md | It is taken under faults, restored into a new cluster and judged as a read. |
| One replica at a time may lose its disk | replication.md, operations.md | Wipes, rollbacks and damage, also while the only other current replica is away, and during a drain. A node that exits by itself fails the run. |
| An atomic commit is in the log as a whole or not at all, with one outcome, and no view has a part of it | atomic-commits.md | A device records the payloads before it commits, so a kill hides nothing. A drop needs the proof of P6 for one event. Every device records its confirmed view before each commit. |
| Uploads during catch-up, lost acknowledgements and second connections keep P3, P6 and P7 | protocol.md | The same checks, on a device that downloads slowly and on one that stays online. The summary counts `upload_during_catch_up` and `status/moved`. |
| Lazy publication and kept positions keep P6 and P7 | architecture.md, contention.md | The same checks, in a store whose four devices and their clones have delayed links and few whole-store events. |
| After a snapshot, the view is that of a prefix, included events are confirmed, and `OnConfirmed` and streams skip nothing | snapshots.md | A worker publishes under the faults, and a slow device is often restored to an empty storage. The summary counts `status/skipped`. |
| An identity never expires, with a UUID too | P3 | Writers repeat batches of any age, also across an upgrade. |
| A majority in contact accepts pushes; a third node forwards for a cut link; devices leave a silent or degraded node | guarantees.md, health.md | Probes during the fault, through each end of a cut link too |
| With one node down, the others restart without an operator, on an old or empty disk too | replication.md | Probes after each restart. Two nodes with old disks run for over 3 s without the only current one. |
| A cluster upgrades one node at a time; old SDKs keep working, and their storage migrates | CHANGELOG.md | `-upgrade-from`, with probes after each step |
| Status codes, fields, limits, `cluster.json` | http.md, limits.md, operations.md | `TestDocumentedInterface` |

Checked once with curl and scripts, and found as documented: `serve` without flags, pushes without a `Content-Type`, about 50 malformed requests, files with a byte order mark, CRLF or UTF-16, export and import byte for byte, store deletion, `stale` on SSE (2.6 s after the majority paused), `assert-disk-current`, and two or three wiped disks.

Not covered: packet loss, power loss and slow disks (the harness and the simulator have them), authentication, rights and marks, the feed of stores, overload, the TypeScript SDK, and starvation on slow links.

## Runs

On a machine that was shared with other tests, at load averages of 70 to 210.

| Seed | Nodes | Stores | Duration | Events | Device processes | Reads | Result |
|---|---|---|---|---|---|---|---|
| 2 | 3 | 3 | 100 s | 35,557 | 488 | 47,384 | No violation |
| 5 | 5 | 3 | 100 s | 37,175 | 442 | 77,281 | No violation |
| 6 | 5 | 3 | 130 s | 56,889 | 694 | 121,845 | No violation. From here on with inverted bytes, and with drains above 3 nodes |
| 7 | 3 | 2 | 40 s | 12,906 | 174 | 17,589 | No violation |
| 9 | 4 | 2 | 200 s | 51,144 | 656 | 88,083 | No violation |
| 8 | 3 | 4 | 200 s | | | | Failed: a damaged node did not start within 2 minutes (finding 1) |
| 8 | 3 | 4 | 200 s | 85,723 | 1,344 | 94,914 | No violation, after the fix |
| 10 | 3 | 3 | 90 s | 26,776 | 506 | 31,875 | No violation, after the fix |
| 11 | 5 | 3 | 90 s | 25,957 | 462 | 49,761 | No violation, after the fix |

## The checks can fail

- `-roll-back-all-disks` leaves the fault model: 260 violations in a 6 s run, P1 first.
- The Go test changes its own passing history in twelve ways and requires the matching promise to fail.
- Six [planted bugs](../docs/testing.md#planted-bugs), one run each: `commit_under_stale_offer` (P6, P7), `ignore_conflict_key` (P6) and `omit_rollback` (P4) gave violations. With `no_deduplication_after_failover` the backup failed, and with `vote_with_old_disk` the cluster never recovered from a rollback. **`vote_with_wiped_disk` passed.** It needs a running replica that lags, and a paused one probably catches up from its socket buffers. The audit has no network faults, so only the simulator and the node tests cover this.

## Findings

1. **One damaged byte in a large value kept a node from starting for minutes.** A goroutine dump showed Pebble's search for a flipped bit: after a checksum mismatch it computes the block's checksum up to 327,680 times, on every read. For a block with a 1 MiB event, that took 46 to 60 s each time on the loaded machine, and the start read the block repeatedly. Remembering damaged blocks would still cost one search for each. `checksumFS` now verifies blocks from 16 KiB before Pebble does, at the cost of a second CRC for each such read from a file. The same directory now starts in under a second and marks the replica for a rebuild. Test: `TestDamagedLargeBlockFailsBeforePebbleSearchesIt`.
2. **`lineal dev` left `cluster.json` behind.** A script that started `dev` again on the same directory read the old ports and process IDs before the new `dev` had removed the file. It now removes the file when it stops; `TestDocumentedInterface` failed before that.
3. **A drop's `Reason` can come from a later replay than the one that committed**, without any crash: the server's answer is lost with the connection, the device replays again, and the server confirms the first tombstone. The first check took the replay's state from the reason, and flagged 5 of 494 dropped outcomes. The drops themselves were right. The server stores no reason, so the device cannot know which attempt won; go-sdk.md now says so. The new check records every replay that drops. It also covers drops with a general reason, and their order among the device's events.
4. **limits.md promised a wait of 5 s for a leader.** A request fails 3 s after the node lost the leader, so a later one in the same outage fails at once. The page now says so.
5. **One node vanished without a log line**, around a SIGSTOP, in the first run of seed 2. The cause is unknown, because `dev` discarded the exit status. Every exit path of `serve` prints something, so a signal from outside is the likely cause: process IDs on that machine wrapped every few minutes. `dev` and the audit now print the status, and the audit signals through process handles. It did not recur.

A mistake of the audit itself: the new drop check at first applied to confirmed events too, which failed three runs.

## Review of changed fault tests

`TestShutdownHandsOverEveryLeadership` and `TestLeadershipTransfersFailNoAppend` got longer peer and disk timeouts, and `TestDeletionEndsADownloadOfCachedBlocks` a smaller log. Their assertions are unchanged, and each still fails when the code that it guards is removed:

| Removed | Result |
|---|---|
| The wait for a closing term's last entries | Both handover tests fail, 2 of 2 runs |
| The handover at shutdown | The shutdown test fails, 3 of 3 |
| The eviction of a deleted store's blocks | The deletion test fails, 3 of 3 |

The two handover tests no longer run with the default timeouts, so they would miss a default that causes needless elections.

## A repeat on later code

Seed 1 found a wrong answer. A deposed leader, one event behind, answered the retry of a committed event with `server_ahead`, so an HTTP writer could have taken the event for uncommitted. The first fix compared each HTTP rejection with a fresh read of the head. It missed imports, and tombstones, which do not move the head. On a busy store the head had always moved, so the push was submitted twice.

Now the leader holds `server_ahead`, a duplicate and an unknown base until a majority has confirmed its term after the request arrived. An applied entry that was proposed after the request proves that for free; otherwise the answer joins the partition's next read. If the term ends by a handover first, the relay repeats the request. The SDK's pushes pay one assignment for each Raft entry, since no rejection is final for them. A leader lease would save the read, but would rest safety on clocks. The audit and the simulator now check every rejection like a read; without the fix, 3,000 seeds still pass, so `TestDeposedLeaderRejectsNothing` is the test that guards it.

Seed 2 on five nodes failed in the tool: the balancer moved a replica while the tool was reading that node's own copy, and the 404 `no_replica` counted as a violation. That answer is now excused only once the placement no longer lists the node. What was read until then is still checked, and the pass is repeated until three replicas have been read whole. Seed 2 on five nodes then passed (2 stores, 60 s, 18,304 events).

## Second reading of changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestStreamSurvivesFaults` | Faults go to the node that serves the stream | Stricter: the second fault could miss the stream before. |
| `TestLostAcknowledgement` | A connection that lost a message delivers no later one | Same assertions. `TestRejectionWithoutLiveNotification` still loses frames within a connection. |
| The dispatch board's claim test | Ignored a rollback row after the last reload | **Weaker**: any number, anywhere, on either device. Now one row, on the author of event 8, directly before event 7. It appeared in 6 of 10 runs, always there. |
| The audit's drop check (finding 3) | Uses recorded replays, not the reason | **Weaker**: nothing checked the reason any more. It must now be the general one or come from a replay of that event. |
| `TestHeartbeatsKeepAnnouncedInterval` | Follows the 5 s interval and the rarer pings | As strict: each new wait has a bound. |
| `TestDelayMeter` | More samples | As strict: it still fixes the window's size from both sides. |

## After the write-ahead log, joint consensus and staging

A second reader, who wrote none of these changes, read them and every changed test, and repeated the runs. No lost event and no wrong answer was found.

### Findings

1. **`starved_writer_count` could not count a returning writer.** Its wait began at the end of its catch-up, and a catch-up ends only when the offline events have outcomes. It now begins when the device has received what it missed. Test: `TestWriterIsStarvedOnlyAfterItsDownload`.
2. **No test of `kv` or `wal` failed if a segment was released before its flush** (the bit-flip and idle tests were not run). The code was right, but the model test loses power only between calls. `TestPowerLossBeforeAnyFileOperation` does so within recoveries, flushes, rotations and compactions, with three writers. It failed in 6 of 6 runs with that mutation, and also without the log's sync before a table or without the directory's sync.
3. **The swap of two voters, which every move uses, had no directed test** and is not in the model. `TestSwapOfVotersSurvivesCutLinksAndALostDisk` cuts links within one change and then rolls back a disk. 5,000 seeds passed, and 256 are kept. Of 600 seeds, a single-step demotion fails 3 and a missing log floor 1. Ignoring the log of a learner that lags in applying fails none.
4. **`TestControllerFindsSpareCapacity` had lost its 2 GiB/s case and ran four times as long.** The new controller passes the old values, so they are back.
5. Left as it is: `gatedScheduler` wraps a constructor that Pebble names `...ForTest`, so an upgrade of Pebble may remove it.

### Changed tests

| Test | Verdict |
|---|---|
| Bug 12's seed, replaced by `reconfigure_test.go` | Stricter. All three cases fail with single-step changes. The seed still passes. |
| The HTTP rejection test, replaced by `TestDeposedLeaderRejectsNothing` | Stricter. All five cases fail if the leader holds no answer. |
| The audit's replica check | As strict. A 404 is excused only for an unassigned node, and three whole reads are still required. |
| Spin's "removal without DEMOTION", now with 4 nodes | As strict. The same bounds with the rule have no error in 10.5 million states; that control is not in the test suite. |
| Steering, redirects, pacing, `slow_links` | They follow documented changes of behavior: devices on all replicas, two redirects in a row, a longer cadence, no aging during silence. Each keeps a bound. |
| Storage: model, disk errors, bit flips | Stricter. They add transient keys, releases and a comparison of values. |
| Shared decoding in the harness | It hides no wrong delivery. A key covers all received bytes and the stream before them, and a cached transition applies only to an equal queue. It would hide a device that modifies shared records after their first digest; `--private-decoders` covers that. |

### Other checks

| Check | Result |
|---|---|
| One node without peers to repair it, under HTTP pushes of up to 160 KB: 95 kills and 12 failed table writes (a limit on the file size), in two runs | All 103,381 acknowledged events kept their position and bytes. |
| A directory of format 1 | Refused with its version. The old binary still reads it afterwards. |
| The simulator with `StagingSize` also 100 and 500 B, 5,000 seeds from 7,000,000 | No violation. With a stale staged record planted, 4 of 48 seeds fail. |
| The view log, tab takeover, direct socket writes | Read, with no finding. They got no new test. |

### Runs

On eight cores that were shared with other tests. The harness ran `power_loss` as a kill, so only the tests on an in-memory file system discard unsynced writes.

| Commit | Run | Size | Result |
|---|---|---|---|
| `37adda5` | Audit, seed 101, 3 nodes, 90 s | 47,449 events, 478 device processes | No violation |
| `37adda5` | Audit, seed 102, 5 nodes, 90 s | 39,275 events, 448 device processes | No violation |
| `37adda5` | `chaos.json`, store and key scope | 13.7 million checks each | No violation |
| `f25949e` | `chaos.json --secure --private-decoders --seed 77` | 13.7 million checks | No violation |
| `cd43fa7` | Audit, seed 201, 3 nodes | | No violation |
| `cd43fa7` | `chaos.json`, store scope | | No violation |

## After generated codecs, held pushes and stream backlogs

A second reader, who wrote none of the changes from `942918a` to `2fa4399`, read them and every changed test, and repeated the runs. No lost event and no wrong answer was found.

### What could have broken

| Change | Promise at risk | Why it holds |
|---|---|---|
| Reused buffers between nodes | P1, P2 | The outer envelope's decoder copies. Raft's decoder shares only that copy, until its entries are evicted. |
| Decoders that accept invalid UTF-8 | Bad input is refused | The gateway validates each name and conflict key itself. |
| Records shared by a commit and its update | P2, P6 | The shared slice is clipped, and a feed merges updates into new memory. |
| Held pushes | P3, P6, P7 | Any other device input to the partition releases them first, in order. They are discarded with their subscription or term, and the devices push again. |
| `pendingLimit` in the index | P3 | A counter has at most 19 digits, so the limit cannot overflow. |
| The flush queue, the limiter, paced maintenance | P5, bounded memory | A flush never waits for a socket. The limiter has two bounded generations. Pacing ends when its work is behind. |
| The view's hash table | The view matches the cursor | Loading copies each entry out of SQLite's row. Old and new builds compute equal views. |
| Stream backlogs | P4 | A backlog is consecutive, and each read still verifies the consumer's cursor. |
| Grouped payload decoding | Payloads arrive byte for byte | The separator is a zero byte, which the server refuses in a payload. |

### Findings

1. **No unit test of the leader failed if a replay overtook a held push.** The code was right. `TestReplayDoesNotOvertakeHeldPush` fails without the release.
2. **The rewritten batching test no longer had two stores in one batch.** `TestStoresOfAPartitionShareABatch` restores that.
3. Left as it is: the 32 MiB of a stream's backlog count encoded records. In TypeScript, that many decoded records took 137 MiB on Node.js at 296 B each, and 207 MiB at 107 B. Only a stalled consumer reaches it, and its streams share the records.

### Changed tests

| Test | Verdict |
|---|---|
| `TestCongestedLeaderCollectsPushesUntilBatchIsFullOrDue`, replaced by four tests | **Weaker** in one case (finding 2), otherwise stricter: they check proposed commits. `TestHeldPushDoesNotOutliveItsSender` fails without the release at a disconnect, and without the check of the subscription. |
| `TestSlowMessageIsNotSilence` | As strict. The longer heartbeat interval keeps the timeout at 2.1 s, against a message of 4 s. |
| `TestAnsweredPushKeepsIdleConnection`, `TestHeartbeatsKeepAnnouncedInterval` | As strict. They follow the new reply timeout and heartbeat interval. |
| `TestViewLogMatchesModelAndStaysBounded` | As strict, together with `TestUnsavedViewChangesStayBounded`, which now covers the merge of unsaved changes. |
| The transport's tests, `FuzzReadFrame`, `FuzzDecodeViewRow`, the view's scan, the scenarios, the simulator's disk | As strict. Only types and signatures changed. |
| The tests of `dev`, the demo's test, the clusters of the audit and the SDKs | As strict. They reserve their ports. The demo checks 101 ports instead of 7, and LiveStore's cluster no longer retries its start. |
| The history's shared log entries | As strict. A replica shares an entry only if the event's hash is equal. |

### Runs

At `2fa4399`, on 16 cores, with the first three audits beside the first two harness runs. `power_loss` ran as a kill.

| Run | Size | Result |
|---|---|---|
| Audit, seed 301, 3 nodes, 90 s | 51,001 events, 506 device processes | No violation |
| Audit, seed 302, 5 nodes, 90 s | 50,822 events, 432 device processes | No violation |
| Audit, seed 303, 4 nodes, 4 stores, 90 s | 71,766 events, 634 device processes | No violation |
| `chaos.json`, store and key scope | 13.7 and 13.8 million checks | No violation |
| `chaos.json --secure --private-decoders --seed 78` | 13.1 million checks | No violation |
| `small_stores.json --rate 30 --duration 60s`, all nodes on three cores, in both scopes: kill, pause, both kinds of partition, power loss | 18.0 million checks each | No violation. The overload was deliberate, and the p99 was 52 s and 28 s. |
| Nodes with the race detector: audit seed 304 for 60 s, and 300 small stores with three faults | 31,936 events; 1.3 million checks | No violation, no race |
| The simulator, 20,000 seeds from 9,000,000 | 1.6 million events | No violation |

Only a congested leader holds pushes, hence the overloaded runs. A temporary counter showed that they held over 1.3 million pushes, and discarded over 14,000 of them with their subscription or term.

### Data of `942918a`

| Data | Result in the new build |
|---|---|
| Three node directories after SIGKILL: 202 stores, 1,230,875 events | Equal exports, and equal copies of the 200 small stores on each node. Retried pushes added nothing. |
| Go and TypeScript SQLite files after SIGKILL, each with 42,000 keys and 300 pending events | Equal views. The pending events committed once. |
| A backup | Restored with equal exports. |

One old node also ran beside two new ones. The old build then read the directories, client files and backup that the new one had written.

Not checked: IndexedDB data of the old build, discarded unsynced writes outside the tests on an in-memory file system, and needless reconnects from the shorter timeouts on real links.

## After retried turns and cancelled moves

A review of `1e5a6c7`, `4d85835` and `e34085c`, by a model that did not write them. It found no wrong answer and no lost event, and three faults of progress. The findings describe `e34085c`.

### Findings

1. **A long wait invalidated a turn (P7; older than these commits).** `sweepIdleState` dropped the link of a request that had waited for 30 to 60 s, and turns compare links by pointer. With curl and 68 requests ahead, the token that arrived after 67 s was ignored, and a retry at 62 s did not replace its request. The sweep must keep the links of waiting turns.
2. **`4d85835` added a cancel loop.** A node that only the controller cannot reach is lost, but its groups are not degraded. If its failure domain has no other node, the balancer starts moves that keep it, and the next plan cancels them. The controller with modelled reports started 788 moves and finished none in 200 s; `96625a7` finished all 32. The balancer must skip a group with a lost replica, which ended the loop in the model.
3. **With two lost replicas in one group, a move keeps one of them and is never cancelled.** The model shows that. By reading, the move cannot finish if an earlier cancelled move had already taken the kept node out of the group. The partition then works, but stays with two voters.

The first two are fixed as proposed, with the tests `TestTurnIsValidAfterALongWait` and `TestBalancerStartsNoMoveThatWouldBeCancelled`.

The third reproduced with real Raft groups in `TestTwoLostNodesAreReplacedAfterACancelledMove`. Of the six ordered pairs of lost nodes, the three in which the move kept the former voter stalled, with or without the removal of the nodes. The leader had three live voters by then, but also a dead learner for ever, for which a restarted replica would wait. The cause was the rule of one replacement for each move, which assumed that every kept node is a voter. The same rule left a lost replica alone if the other one, which the planner picked, had no successor.

Now a rebuild replaces every lost node that has a successor, and changes the target of a running move to do so. The leader already reaches any target one voter at a time, so no message or format changed. A target does not shrink to one node meanwhile, because the leader would demote its other live voter. A move that keeps a lost former voter without a successor stays open until a successor joins or that node is removed.

Two options were rejected by reading. Planning from the reported voters needs a new report field, and rules for stale reports and joint configurations. Accepting a partial arrival would let the map drop a node that still votes.

Within 30 s, a retry behaved as documented on three nodes. It kept its position from another node and during a penalty, and the old request got no token. Another client or event ID replaced nothing, a retry that disconnected freed the position, and two concurrent callers with the same event both finished with one commit.

### The changed test

The simulator is **as strict** as before. Its checks, timeouts and seeds are the same, and the operator still asserts only for a replica that waits for a destroyed node. The new condition applied in 1 of 15,000 seeds.

Seeds 8011231 and 8055254 showed documented behavior. Each ends with four voters: one destroyed, and one restarted that waits for it with `CanAssert`. By reading, `lineal status` names the assertion for every such replica, assigned or not. Both seeds pass on the old code with the new operator, and fail on the new code with the old one. Seeds 8011425 and 8030131 do the opposite, so the new operator hides neither bug.

### Runs

At `e34085c`, on 12 cores, with the first four runs side by side. `power_loss` ran as a kill.

| Run | Size | Result |
|---|---|---|
| Audit, seed 401, 3 nodes, 60 s | 19,563 events, 324 device processes | No violation |
| Audit, seed 402, 5 nodes, 60 s | 23,548 events, 324 device processes | No violation |
| `chaos.json`, store and key scope | 13.6 and 13.7 million checks | No violation |
| The simulator, 15,000 seeds from 8,400,000 | 1.2 million events | No violation |

## After shared feed tails, the paced scrubber and rebuilds during moves

A review of the code from `72bed94` to `c8b9312`, by a model that did not write it. It found no wrong answer, no lost event and no data race. The findings describe `c8b9312`.

### Findings

1. **The paced scrubber delays the release of disk space (`7d27f0a`).** It holds one snapshot of the node's database for a whole partition. On one node with one partition, a store of 5 million events was deleted 10 s into the scrub. Its 567 MiB were still there after 13 minutes. Before that commit, or without a scrub, they were gone within 30 s. With a pause factor of 2, the scrub took 56 s and the space was free 15 s later, so the default takes about 16 minutes. Reopening the snapshot every few seconds, and resuming at the verified cursor, would bound the delay.
2. By reading, that snapshot has two more effects. A stall of the process during a slice keeps it open for 50 times the stall. Damage that it finds after the replica was rebuilt starts a needless second rebuild.
3. Left as it is: the changes that share the buffer of `ChangeList.Reserve` are not clipped, so an append to one would overwrite the next. The only consumer encodes them at once.
4. Left as it is: if late and punctual ticks alternate, the lane loses the late ones' credit and stays below its assured rate. One of any two ticks adds credit, so it cannot starve.

`b28b2ad` fixed the first finding and the stall in the second. By reading, a needless rebuild now requires that the first one ends within the snapshot's 6 s, or during the second pass over the damaged store. The next section has the checks.

The tail never overwrites a byte, its blocks are clipped, and the recent cache holds only compressed copies. Resizing the block cache takes no lock under the cache's own.

A report from before a change of target cannot end the move; `TestArrivalAtAnEarlierTargetDoesNotEndAMove` now guards that. A temporary test ran 900 random schedules of drains, cut links and lost nodes on real Raft groups, with rebuild delays of 1, 5 and 30 s. All settled with the assigned voters. They changed the target of a running move 721 times, 681 of them for a lost destination.

### Changed tests

| Test | Verdict |
|---|---|
| The two tests of message order between peers | As strict. The test of direct writes fails if the rest of a partial write is dropped. Both tests of silent peers fail without the default ping timeout. |
| The simulator's guard against two losses | As strict. The checks are unchanged, and it refuses only a second loss of synced data in one group. Its test fails without the new condition, and seed 10078594 passes. |
| `TestControllerLeavesProcessorsIdleAboveAssuredRate` | As strict. It keeps its three cases and its tolerance. It fails without the limit, with a limit of 0.55, and with the old threshold. |

### Runs

At `c8b9312`, on 24 cores of a shared machine. `power_loss` ran as a kill.

| Run | Size | Result |
|---|---|---|
| Audit, seeds 601, 602 and 603, on 3, 5 and 4 nodes | 115,860 events, 1,206 device processes | No violation |
| `chaos.json`, store scope with seed 601 and key scope with seed 602 | 13.5 and 13.6 million checks | No violation |
| `KILL_TIME_S=25 SCALE=0.03 scripts/bench-storm.sh short`, in both scopes | 3,150 devices, about 160 of them catching up at the kill; 192 million checks each | No violation, no starved depot writer |
| Nodes with the race detector: `chaos.json --rate 300 --seed 604`, and audit seed 605 | 7.3 million checks; 34,051 events | No violation, no race |
| The simulator, 15,000 seeds from 11,000,000 | 1.2 million events | No violation |

## After the resuming scrubber

A review of `b28b2ad`, by a model that did not write it. It found no false report of damage, but two kinds of damage that the scrubber no longer finds. The findings describe `b28b2ad`.

The deletion of the previous section now freed its 567 MiB within 30 s.

### Findings

A temporary test compared the old and the new code on 15,334 flipped, missing and stale values. They agreed on every flipped bit and missing key, and on all cases without a new snapshot. With steps of 700 bytes and a new snapshot after each, they differed on 33 stale values with valid checksums. Those need an engine that loses part of an atomic write.

1. **A head behind its log passes once the scrubber reopens within that store (30 cases).** Later snapshots ignore events after the head, so a large store always passes. It also reproduces with the real step size and 10,000 events. One read after `head.Seq` in the first snapshot, which must return no block, found all 30. That is now the fix, with `TestPacedVerifyFindsHeadBehindLog`.
2. Left as it is: a stale segment that overlaps its successor passes if a step in a later snapshot ends between them (3 cases). The scrubber takes the overlap for a moved block boundary. It did not occur with the real step size, and a read across both segments still reports it.

Another temporary test changed the database in the pauses of 3,000 verifications: appends, maintenance, 962 store deletions, 1,683 snapshot installations and 704 removals of the group. None reported damage or leaked a view, and none wrote after a removal. Appends and maintenance alone never caused a second pass.

### The changed test

`TestVerifyPausesWithinAStore` is **as strict**. Its data and its bound are the same, and it fails without the pause. The new tests fail without the second pass, without its result, without the slicing, and with a leaked snapshot.

### Runs

At `b28b2ad`, on 24 cores of a shared machine. `power_loss` ran as a kill. The continuous scrubber is a temporary build that starts after 2 s, repeats after 1 s, has a pause factor of 1 and reopens after 1 ms.

| Run | Size | Result |
|---|---|---|
| Audit, seeds 611 and 612, on 3 and 5 nodes | 86,598 events, 864 device processes | No violation |
| `chaos.json`, store scope with seed 611 and key scope with seed 612 | 13.5 and 13.6 million checks | No violation |
| `depot.json --conflict-scope keys --duration 160s --seed 613` | 5 million preloaded events, 103 million checks | No violation. `lineal_damaged_reads_total` stayed 0. |
| Continuous scrubber: `chaos.json` with seed 614, and a depot of 300,000 events with seed 615 | 472 scrubs of a node; 13.6 and 77 million checks | No violation, no reported damage, no second pass |
| Continuous scrubber with the race detector: audit seed 616 on 5 nodes | 33,536 events | No violation, no race |

## After the head check and the heartbeat threshold

A review of `a195c7e` and `e1222fb`, by a model that did not write them. It found no defect. The scrubber reads the head and the blocks after it in one snapshot, so a concurrent append cannot look like damage. The threshold only selects between two existing heartbeat intervals, and each heartbeat announces its interval. Neither commit weakens a test, and each commit's test fails without its new condition.

The runs are at `e1222fb`, on 32 cores, several at a time. `power_loss` ran as a kill. No node had 2,000 connections for each core, so only unit tests cover the interval of 15 s.

| Run | Size | Result |
|---|---|---|
| Audit, seeds 621 and 622, on 3 and 5 nodes | 64,786 events, 646 device processes | No violation |
| `chaos.json`, store scope with seed 621 and key scope with seed 622 | 13.4 and 13.5 million checks | No violation |
| `KILL_TIME_S=25 SCALE=0.03 scripts/bench-storm.sh short`, in key and store scope | 3,150 devices, 176 and 195 of them catching up at the kill; 192 million checks each | No violation, no starved writer |
| The previous section's continuous scrubber: `chaos.json`, key scope with seed 623 | 324 scrubs of a node; 13.5 million checks | No violation, no reported damage |

## After the fixes of lost events, access and stalls

A check by a model that wrote none of the fixes, from `d022049` to `f9c77e6`, on a shared machine. It used temporary programs that follow the user docs, against `lineal dev` clusters of 1, 3 and 5 nodes with 16 partitions: HTTP, the commands, the Go SDK from another module, and the TypeScript SDK on Node.js and in tabs of Chromium and Firefox. Each input ran once or twice, without background load. The same model wrote the three fixes below, so nobody else has checked them.

### Findings

1. **A commit after the first recovery snapshot was lost, in both SDKs.** Tab 1 recovered. Tab 2 committed to the old storage and then ran the same documented code. It was `live` with nothing pending and without its event, because an existing storage ignored `start`. A restart that opens the old storage does the same. An open now adds the snapshot's events after the last one that the storage has. Refusing the open would have left that tab without a store, and refusing commits on the old storage breaks released programs. Two tabs that added events simultaneously stored each once, in both browsers. What remains: nothing is added if the new storage has discarded every event of the snapshot (`recoverySize`), or if the app takes no later snapshot.
2. **Conflict keys exceeded the memory budget.** 1,000 stores received pushes of 32 events with 64 new keys each, on one node with 256 MiB. The peak RSS stayed at 205 MiB up to 18 million keys, and reached 405 MiB at 31 million. The heap profile showed 250 MiB in the conflict index's open spans: sealing fills them, and has priority over releasing stores. Keys are now collected only while active stores use less than half their share. The peak was then 202 MiB at 37 million keys. A shorter run would have passed.
3. **An ordinary restore blocked a device's uploads for 24 hours, in the state `live`.** See [device recovery](device-recovery.md#limiting-the-wait).

### Inputs that gave the expected result

| Subject | Inputs |
|---|---|
| Empty disks | Two of three nodes, with the third killed, paused or started late; emptied one after the other; only `db` deleted; two and three of five with a rebuild delay of 5 s. Each with a restart of all nodes, and the disks' return. Also `assert-disk-current`, and old disks after `accept-data-loss`. |
| Membership | A wiped joined node beside one or two restarted nodes; a restart directly after a removal |
| Reducer versions | A pending atomic claim of a cancelled order; a new version during a partial first sync, a failing callback, a recovery and a history mismatch |
| Recovery | `[]` events and atomic commits behind 1.5 MB of other events; the dependent device first; a token that has lost an event type; an exceeded `recoverySize` |
| Callbacks | Throwing `undefined`, rejecting, never settling, panicking; then another tab or process takes over |
| Tabs | An owner that is blocked for 11 s with a commit in progress, while another tab commits |
| First sync | SIGKILL at 88,445 of 300,000 events in Go, and a closed tab at about 96,800 |
| Views and files | Fourteen unusual keys and values across a restart, in TypeScript; a change in place; a deleted WAL file; an open after a copy and through a symbolic link |
| HTTP | Half-closed pushes; 400 stalled streams and 1,500 stalled downloads at 256 MiB; forty large pushes that wait for turns |
| Access | Other and several audiences, empty and blank secrets, a UTF-16 secret, file modes; a slow JWKS with malformed keys, no keys and a rotation |
| `lineal push` | A bad line in a file and a pipe; SIGKILL, then a closed output, then the reversed file |

Not tried: frozen owner tabs, a full quota, `EIO`, a slow upload, proxies, LiveStore, a token that binds another client ID, two wiped joined nodes, and Windows paths.

`lineal push` reads a pipe to its end. The released manual said that lines are collected until a push is full, and the released command had sent 24,576 events of an open pipe after 1.5 s; the new one sends none. So a fast endless producer breaks, and fills `TMPDIR`. A slow one hardly worked before: the released command sent none of 2,000 short lines. The changelog's `split` step works.

### Changed tests

The verdicts come from the diffs, except for the counts of refusals.

| Test | Verdict |
|---|---|
| The browser's quota test | As strict. Its store starts offline, the comparison is still exact, and cleared data must still stop it. |
| `TestGroupStopsUntilTheDisksOfItsMajorityReturn` | Stricter. It keeps both assertions, the survivor now lacks events, and the stop must outlast restarts. |
| `TestLaggingFollowerCatchesUpInBoundedMemory` | The same assertions and limits, in a narrower configuration: it no longer runs with periodic checkpoint entries. |
| `MaxUnappliedSize` replaced by a memory account | Stricter. A temporary counter showed 422 refusals instead of 2 in the relay tests, and 474 instead of 3 in 300 simulator seeds. |
| `TestOnlyCompleteResultsConfirmWrites` | As strict. The timeout only ends a retry that is new. |
| `TestLeaderWithDamagedIndexIsRepaired` | As strict. It damages the structure that now holds the ID, and still requires the failure and then the duplicate. |
| The status page's contender | As strict. Only the clients that fill the queue changed. |

## With network faults, outages and an upgrade

A check by a model that wrote none of the system, on a shared machine at load averages of 50 to 100. Each run had one contended store, one with a bulk writer of UUIDs, and 32 idle ones. No run lost, repeated or reordered an event. The same model wrote the fix of finding 1 and the correction in finding 3, so nobody else has checked them.

### Findings

1. **Steering redirected devices to a paused node.** On five nodes, one device waited 8 s for a commit. By reading, a redirect named any replica, and both connection attempts could hang on the same node; the planner's model reproduced that. Nodes now skip silent peers, and both SDKs decline a redirect to a URL in use.
2. **HTTP writers that keep using a delayed node wait over 30 s on a contended store** ([traced later](#http-writers-on-a-delayed-node)). They choose a node for each request and ignore `/readyz`. The script `delay:0-rc` therefore sometimes fails, and was left as it is. In one run each, 4 of 8 consecutive probes timed out, and 2 of 8 with commit 4a471a4. Devices waited up to 7.6 s. The first guess was the penalty after a missed turn, but ending it at a late push gave 3 of 8. The likely cause is that five slow writers queue for exclusive turns of up to 8 s.
3. **The audit demanded too much (seed 709).** Eight stores had no leader for 30 s, because one script cut a node off about 55 ms before the previous script's node had restarted. That is a documented exception. Scripts with probes now start on a healthy cluster, with the same faults and timeout.
4. Left as it is: after a restart or a pause, nodes use detours around healthy links for 3 s. The forwarding node can change every 100 ms, with a warning each time.
5. Most probes that take 5 s follow an abandoned request: 1 s of an unused turn and 4 s of penalty, on an idle store too. The manual now mentions the penalty.

### The new checks can fail

| Planted bug | Result |
|---|---|
| `split_atomic_group` | 47 violations of atomicity, in the log and in views |
| `trust_log_replay` | 5 violations of P6, four of them on the lagging device |
| `skip_voter_before_exclusion` | Missed at first, when the two old disks ran alone for about 3 s. With 3 s more, the cluster never heals and the run fails. |

The lagging device first made at most 3 uploads during catch-up in a run, because a third of its store's events conflict with every key. Beside the bulk writer it makes 7 to 192.

### Changed tests

The verdicts come from the diffs, unless a run is named.

| Test | Verdict |
|---|---|
| `CheckConvergence` | Exclusion needs it to accept a stopped learner, but `waitForTargets` then missed a dead voter that is never removed. That condition is restored, and passes. |
| The tombstone test | As strict. It still damages the group's only key. |
| The status text in `failure_test.go` | It had lost the node's ID, which it now requires again. |
| `IGNORE_DEMOTION` | As strict. The same start without the macro has no error in 1,073,254 states, so the missing rule causes the failure. |
| The sequencer's `keys` | As strict. The expected conflict was a false one, and `old_bases` has real ones after a failover. |
| `slow_links`, `group_deadline`, `urgent_group`, `common_delay` | They follow the new queue, and the bounded wait and silence are still covered. In `common_delay`, a device that was late only through the common delay now loses its position once. |
| The three failover tests with health monitors | As strict. The limits are the same. |
| `testcluster` with a `MinOutlierDelay` of one minute | A narrower configuration: no node is evicted, and a stalled disk causes no handover. The audit runs with the default. |
| `TestUnansweredPushReplacesConnection`, `TestSlowMessageIsNotSilence` | Stricter on the result. They no longer check the error's text. |
| `TestAnsweredPushKeepsIdleConnection` | As strict. 7 s exceeds two margins of at most 3 s. |
| `TestQuietStoreGetsHeartbeatsOnlyAfterSilence` | As strict. `feed_test.go` has the bound on pings. |
| The simulator's guard against two losses | As strict. No check is weaker, and a voter outside the map must now settle too. |
| The simulator's restart phase | Narrower. It skips removed nodes, and clusters with an incomplete or joint membership. |
| `TestSnapshotsSurviveKills` | A smaller workload: 7 rounds instead of 10, each with half the events. |
| `TestGateSpreadsCrowdWithoutJitter` | Looser: 4,800 to 4,900 refusals instead of exactly 4,900. |
| The bundle size | Looser: 64 KB instead of 50. |

### Runs

At `0925d1e`, side by side. A fault is one kill, SIGTERM, pause, lost or damaged disk, or change to a set of links. Eight earlier runs, three of them upgrades on 3 and 5 nodes, had no violation either; findings 2 and 3 describe the others.

| Run | Faults | Events | Device processes | Probes | Longest probe: device, HTTP | Result |
|---|---|---|---|---|---|---|
| `-faults network`, seed 721, 3 nodes, 150 s | 25 | 74,594 | 506 | 816 | 2.7 s, 11.8 s | No violation |
| All faults, seed 709, 5 nodes, 150 s | 58 | 77,445 | 510 | 1,088 | 4.1 s, 6.0 s | No violation |
| `-faults outage`, seed 723, 3 nodes, 110 s | 38 | 54,530 | 410 | 1,020 | 2.1 s, 5.5 s | No violation |
| Upgrade from 4a471a4, then all faults, seed 724, 3 nodes, 120 s | 36 | 83,970 | 682 | 1,088 | 2.1 s, 6.0 s | No violation |

## HTTP writers on a delayed node

A trace of each request explains the probes that timed out in the script `delay:0-rc`. The guess above, five writers that queue for turns, was the smallest part.

1. **The probe measured its own backlog.** It read everything since its last probe, in pages of 250 events on average, a third of them through the delayed node: 46 to 92 pages in 26 to 30 s, in all six timeouts of twelve probes. No server can help, since the client's own round trip is up to 0.9 s. Such a reader is even slower than the store grows. The probe now reads its backlog before the fault, and uses the default page size. It still ignores `/readyz`, and has the same 30 s.
2. **A lost answer cost up to 40 s, on an idle store too.** The retry waited behind the turn of its own abandoned request, and then for a penalty of four times that turn's timeout. It now gets that turn's token, the penalty depends only on the misses, and a late push ends it.
3. **A request timeout of 15 s sent a writer to the end of the queue.** A retry now keeps its position.
4. **The evicted node held requests for 5 to 10 s before it failed them.** The audit's proxy has a window of 256 KiB, so a long delay also fills the link. Such a node now refuses at once.

With the corrected probe, the longest delay (450 ms each way) and twelve probes in a row, on a machine at a load average of 50:

| Server | Timeouts | On idle stores, requests that waited 15 s |
|---|---|---|
| Before | 4 of 24 | 3 in the first 16 probes |
| With 2 and 3 | 1 of 24 | 0 in the first 20 |
| And 4 | 2 of 34 | 0 |

So five writers that all keep using such a node can still wait 30 s, because their turns are exclusive and last seconds. The script as it is passed with 40 of 40 seeds, and the longest probe took 13.7 s.

## After lazy publication, the scheduler and sealing from memory

A check of the changes since `bd5892c`, by a model that wrote none of them, on a shared machine at load averages of 10 to 110. The same model wrote the three fixes, so nobody else has checked those.

### Findings

1. **Lazy publication broke P6.** A chain holds a conflicting event, a lazy one with the key x, and a whole-store event. Another device's event on x then publishes the lazy one after the whole-store event, and is replayed on that order. The leader required another replay only if the whole-store event was still unproposed, but a chain's events are proposed in one pass. `lazy.pml` has the right rule, because it invalidates at each proposal. Comparing the two found it; the simulator and four audit runs had passed with it. Test: `testdata/lazy_order`.
2. **Stalled reads could stop compactions and maintenance.** Both now pause in the lane, whose 128 slots the reads of 16 unavailable stores can hold. They test their urgency only between pauses, so writes could have stalled behind reads. Only a unit test showed the wait. A pause now ends after 500 ms.
3. **A busy node kept out a device that reaches no replica.** It repeated nine redirects in ten, while the device's dial timeout grew. In the planner's model, with 1,000 seeds, the wait was 25 s at the median and 6 minutes at p99 if the dials hang, and 6 s and 2.5 minutes if they are refused. Both SDKs now clear `accepts_move` after three redirects that opened no socket, and connect within 10 s in that model. Counting every failure would have brought back the relaying for overloaded replicas.
4. No test of `internal/storage` failed if `discardIdleSources` dropped unindexed events, which would break P3. The code was right, and now has one. None fails without the check for a removed store in `writeRuns` either; by reading, that would only leave keys in an old generation. Removing the check for an obsolete rewrite, or the checkpoint before a truncation, does fail a test.

### Random interleavings

`TestRandomInterleavingsKeepPromises` connects the real sequencer to two to four real state machines and an HTTP writer, with about ten events, and checks each proposal against the exact order that its replay saw. A seed takes under a millisecond. It finds bug 1 within 400 to 13,000 seeds, and five of six planted bugs of the queue within 250. It missed `ignore_speculative_member` in 3,000, which the simulator catches. It has no clones, failing reducers or leader changes.

With the fix, 2 million seeds passed. So did 500,000 of an earlier version without catch-ups, in which two thirds of the devices ran the state machine of commit 4a471a4 through a temporary adapter.

The audit's new store and device found `trust_lazy_order` in 2 of 2 runs of 30 s, `keep_dependency_unpublished` in 1 of 2, and `ignore_skipped_outcomes` in 1 of 1.

### Changed tests

The verdicts come from the diffs, unless a run is named.

| Test | Verdict |
|---|---|
| The history on disk | As strict. Every field is encoded, the checker reads all steps, and a failed read or write aborts the run. |
| Shared effects of queued events, and shared snapshot parts | As strict. An effect is reused only for the same event object and payload, and a part only for the same bytes and ID. Each device still records its own order. |
| The simulator's snapshots | Stricter, since devices now push during the download. The minute between two snapshots follows the SDK. |
| The simulator's load, 250 fixed seeds, five planted bugs | Stricter |
| The audit's HTTP probes | Looser, with the same 30 s: they no longer read an old backlog, or small pages, through a faulty link. No promise covers that time, and no safety check changed. Other readers keep the random page sizes. |
| `TestFaultyNetworkCausesNoGapAndNoRepeatedAppend` | The same assertions, on IDs without counters. Independent appends have no promised order, and this keeps the check of the relay's order. |
| `TestDetourFollowsACutLink` | "A brief cut leaves no detour" became its opposite, with the rule. So a brief cut's detour has no bound of 400 ms any more; the later one must still end within 4 s. |
| `demotion`, `slow_links`, `turn_timeouts` | They follow the new rules. A stale replay still proves nothing, and the bounds on waits are shorter. `slow_links` no longer reaches the limit after 32 s. `TestFaultyDeviceGetsBoundedShare` fails without it (run), and a new test fixes its time. |
| `TestRaftRepeatsATransfer` | As strict. It tested a call that is gone, and two contract tests cover the new one. Without the campaign request, `TestHandoverCrossesASlowLinkOnce` fails (run). |
| `IGNORE_PASSING` | As strict. `queue.pml` keeps the rule, and `lazy.pml` fails without it (run). |
| `keys`, `atomic_group` | As strict. A widened event moves to the end of the queue, and still needs its second replay. The rest are revisions and higher values of `min_seq`. |
| `disconnect no-grace-period`, and a fixed `TimeoutMargin` | The same assertions in a narrower configuration. `adoption` covers the grace period. |
| `TestSlowLinkWaitsForBacklogWithinBound` | It follows a looser rule: 4 s plus 1.5 times the others' wait, instead of a constant. It still fixes the wait from both sides. |
| Removal after a cancelled move | Stricter |
| The tests of the lane and its controller | They moved to `scheduler` and `pacing`. Those of held pushes and the flush budget went with their mechanisms. |
| `TestIntervalStaysShortWhereBatchingCannotHelp` | Looser: 2 ms instead of 1, with the constant. It is no fault test. |

### Runs

`power_loss` ran as a kill. The audit's released devices in the keyed store were patched to name keys.

| Commit | Run | Size | Result |
|---|---|---|---|
| `0df6480` | Audit, seeds 801 to 804: an upgrade with released devices, network faults, all faults on 5 nodes, outages | 306,190 events | No violation |
| `0df6480` | `chaos.json`, key scope with snapshots (805) and store scope (806) | 12.6 and 13.4 million checks | No violation |
| `df44ea0` | Extended audit with released devices, seeds 811, 814 and 815 | 173,303 events | No violation |
| `df44ea0`, `7fa786a` | `chaos.json` with the released SDK, key scope (812) and store scope (823) | 13.6 and 13.3 million checks | No violation |
| `7fa786a` | `chaos.json` against released nodes, key scope (822) | 13.3 million checks | No violation |
| `7fa786a` | `degraded_node.json`, key scope (821), 100,000 preloaded events | 204 million checks | No violation |
| `7fa786a` | Extended audit, upgrade of 5 nodes with released devices (824) | 243,566 events | No violation |
| `656f910`, the final code | Extended audit, seeds 851 to 854: an upgrade with released devices, network faults, all faults on 5 nodes, outages | 491,754 events, 4,316 device processes, 35 snapshots | No violation; the longest probe took 9.1 s |
| `656f910` | Another upgrade (859). Those before took no snapshot, because an old node had ended the worker; the audit now restarts it. | 103,516 events, 6 snapshots | No violation |
| `656f910` | `chaos.json`: key scope with snapshots (855), store scope (856), and both with the released SDK (857, 858) | 12.7 to 13.8 million checks each | No violation |
| `656f910` | Random interleavings | 400,000 new seeds | No violation |

Not checked: real power loss, packet loss, separate machines, memory under overload, and the TypeScript SDK under faults, whose changes were only read in part. The split of `Node`, the heap's tuning and the harness's statistics were not read.
