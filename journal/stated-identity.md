# Stated identity

**Problem.** A node inferred whether its cluster was new from gossiped disk IDs and 1 s of silence, which cluster it was in from a digest of its flags, and which node it was from its address. Identity gave 17 of the last 100 bugs. Seven were open, and K10, K363 and K373 lost events.

## Creation
| Option | Verdict |
|---|---|
| `serve --init` | It would stay in unit files, and create a second cluster on unmounted volumes. |
| The client draws the cluster ID, so a retry is idempotent | A script with a fixed ID would recreate K373. The map stores a request ID instead. |
| The initial map lists each node's disk ID | A node that starts late needs the initial placement, which a later map lacks. |
| A token for each attempt, which replaces the last | A late copy of an abandoned attempt would void the live one, and the cluster would start with a lost majority. |
| **Two-phase commit at the lowest node; each node stores the initial map under the attempt's ID** | Chosen. Attempts do not disturb each other, and an emptied directory lacks the map. |

`init` does not refuse a node whose peer file names an earlier cluster. The command is the operator's statement, the ID is new, and a restore onto the same machines would otherwise need one more step.

## An empty directory's cluster
"A majority of its listed peers" alone would never let two wiped nodes of three join for `accept-data-loss`. The rule is: the stated ID (`--cluster-id`, the peer file); else a cluster with a controller, a majority of the seeds, or the only cluster among seeds that all answer. A provisional binding that a later majority overrides was rejected, because it must delete a database.

A node that exits because a seed is foreign caused K364. Now only its own flags and files can refuse a directory.

## Node IDs
`HasAssignedID`, `HasReassignedID`, `AddressVersion`, `FormerAddresses` and the disk IDs became two fields. `JoinID` makes a join idempotent. `DiskEpoch` orders the directories that have had an ID, so that an earlier one exits. Safety rests on generations, so a replacement needs no commit. The peer file confers the ID too: it is a record and no inference, and without it a wiped node that had joined would need new flags.

## Upgraded clusters
| Option | Verdict |
|---|---|
| Keep the digest, and nothing else | It loses the protection that the original disks gave in 0.3.0. |
| Replace the ID before the engines start | One dead node or changed address would block the upgrade, after the format has changed. |
| Replace it while the cluster runs | Peer files, watermarks and running backups are keyed by it. |
| **Keep it, and let the controller add a random upgrade ID to the handshake** | Chosen. A database that lacks it afterwards takes the path of a damaged one. |

## Checks
- 500 seeded interleavings of two `init` runs, restarts and lost messages: one run succeeds, and every node gets its replicas.
- `repro/replication/support/check_identity.py`, two seeds of 180 s: 152 moves, swaps, wipes and restores kept all IDs and 21,104 events.
- The audit, from 0.3.0 with its devices and a rollback to a copy from before the upgrade: no violation in two runs. On 4 cores, the longest write probe took 30 s with the default stores and 4.8 s with one; the cause of the first was not traced.
- 25 runs on real processes, each with two concurrent `init` commands and two SIGKILLs: exactly one command succeeded each time.
- The simulator found that a cluster is gone if the coordinator loses its disk before any node has asked it. Nothing was acknowledged, all nodes are empty, and `init` runs again.
- With the fault "other files" added three times to 4,000 seeds, one failed: an empty node with a predecessor's peer file joined a node on that predecessor's disk. That is the rule, it loses nothing, and the node must be emptied again. The simulator now gives one node at a time a foreign file.

## Cost
- One command for each cluster. A wiped node serves only 503 until a node of its cluster runs. If all directories are lost, `accept-data-loss` no longer applies.
- `lineal dev` with three nodes is ready after 341 to 392 ms instead of 1,169 to 1,216 ms (three alternating runs each, 4 cores), because the second of silence is gone.
- The server's source shrank by only about 200 lines, against an estimate of 850, although that includes the code for old peers. The commit protocol, the reasons for each wait and the upgrade ID took the rest. The wait of a single node for its `--join` seeds also stays: without it, a copy from before its growth would elect itself.

## Independent test
On real processes, 164 upgrades from 0.1.0, 0.2.0 and 0.3.0 ran to their end, and lost no acknowledged event: 1 to 7 replicas; joined, removed, moved, dead, refilled and draining nodes; substitutions; kills under load; wipes and kills in the first seconds. Twelve more ended in a documented wait or refusal, mostly two replicas with one lost disk, or a dead node of 0.1.0. If two of three disks return to copies from before the upgrade, both nodes refuse to run until their directories are moved aside.

| Find | Cause | Fix |
|---|---|---|
| A node was moved by copying its directory, and the original started again. Neither process served, for as long as both ran, and the status blamed the network. In 0.3.0 the original exited. | A copy has the same `DiskEpoch`, and the original's own map lists its own address. | When a newer map lists another address, the search asks that address. The answer has the process's own address, so a node under two host names does not stop itself. |
| A removed node, emptied and started with `--join` for another cluster, joined its former one (K365 again; its test had been deleted). | The peer file gave up its node ID, but not its cluster ID. | A file whose node is removed counts as missing. |
| The `command` of `dev --nodes 1 --from` waited for ever on an empty directory. | It had `--peers`. | Only the restoring start has the flag. |
| `dev` printed nothing for 2 minutes if most directories were empty. | It discarded the answer of `/readyz`. | It prints the reason every 5 s. |
| With one of two disks wiped, the status named a wait "for first contact". | No node is awaited then. | It names the lost data. |
