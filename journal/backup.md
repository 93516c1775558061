# Backup and restore

## The problem

A backup must run online, include everything acknowledged before it, and restore into a cluster of another shape. It must be fast for one huge store and for very many small ones. An export is not enough: it lacks tombstones and deletion markers, needs a list of stores, and costs a request for each.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Copy Pebble checkpoints, or Raft snapshots | Tied to the partition count and the storage format. A restore needs stopped nodes. |
| One stream per partition, from one storage snapshot | A node failure, a moved replica or an expired token restarts the partition. A slow client pins a snapshot. |
| **Stateless pages of about 1 MiB** | Chosen. Any fresh replica serves any page, so a retry is an ordinary request. |

Pages come from different snapshots. That is safe because a store's head is fixed at its first fragment and the events before it never change. Tombstones are read after the head. Reading them before could miss a drop that precedes the head, and then a delayed push would commit a dropped event. An extra, later tombstone only keeps a promise that was already made.

Each page starts with a read barrier at the leader, which answers with its term and applied index. With the comparison against the replica's applied entry removed, the lagging-replica test failed 3 times of 3.

A restore goes through the sequencer and the import pipeline. A Raft command of its own would save the leader's duplicate check, but would move a head behind an active sequencer, and need a new command version. Tombstones needed no new path: an append already accepts tombstone records.

## Measurements

`scripts/bench-backup.sh` (deleted in commit 0328753; the first two rows with an earlier loader): three nodes, 1,024 partitions and the command on 10 cores and one disk. Other work shared that disk, so these are single, noisy runs.

| Input | Files | Backup | Verify | Restore | Repeated restore | Peak memory of the commands |
|---|---|---|---|---|---|---|
| 10 stores of 1,000 events | 0.9 MB | 0.64 s | 0.10 s | 0.17 s | 0.06 s | 32 MiB |
| 1 store of 5,000,000 events | 432 MB | 5.2 s | 1.8 s | 25.6 s | 4.6 s | 94 MiB |
| 200,000 stores of 20 events | 565 MB | 7.5 s | 2.6 s | 32.6 s | 7.3 s | 196 MiB |

Loading the same large store with the importer took 27 s, so the restore is bounded by the import pipeline of one partition. An empty partition still costs a barrier, which probably explains the 0.64 s. A restore request holds one file at most, so small files wait for a round trip each; joining files into one request is untried.

## What went wrong

- Pages were bounded by compressed size only. A page of padded events could hold a gigabyte, and its request would outlast the client's timeout. Plain size now counts at one eighth.
- With the race detector, a repeated restore of 6,000 tombstones did not finish within a minute. The first guess was the in-memory file system, and the second the detector's page faults. Both cost time, but a stack dump showed the cause: a lookup on disk for each tombstone, 1,024 at a time on the node's loop, in a request that started again after each timeout. A cold disk would do the same. A tombstone now counts as 1 KiB, and an append holds 128.
- A store that is deleted between two of its pages would leave events in the file, and a restore would bring them back for a moment. The partition's file now starts again.
- A running download kept reading a deleted store from the block cache. Deletion now evicts it on every node; without that, the test failed 3 times of 3.

## The status page

It polls the newest 50 events instead of following the stream, because a store with thousands of events a second would flood the tab. Its policy requires Trusted Types, so the browser refuses any later use of `innerHTML`.

## Starting a cluster from a backup
A restore ran in a cluster that already served. One push before it made that store a conflict, and a device that dialed early saw an incomplete store. The manual said "keep devices away", which nobody can do with 1.5 million devices that redial.

| Option | Verdict |
|---|---|
| A maintenance mode that an operator switches on and off | Rejected. It is a state that can be forgotten, and a push can precede it. |
| A flag of `serve` | Rejected. It would stay in unit files, and needs a restart to end. |
| A marker in each partition | Rejected. A store list or a new leader would need the same check, and ending it is not atomic. |
| `init --from`: the initial map names the backup, and one later change ends the restore | Chosen. No map without the state exists before the end, so an outdated or restarted node refuses too. |

The backup's checksum is its ID, so a rerun with the same backup resumes, and any other gets `already_initialized`. The files are verified before the cluster is created, since that cannot be undone. A backup of a cluster that is still restoring is refused, because it would look complete. The cost is one load of the map for each HTTP request.

A backup cannot know later deletions, so `--deleted-stores` takes a list and restores their markers first. A line with surrounding spaces or JSON is refused: it would match no store, and the intended one would return silently.

An export has no tombstones, so after an import a cloned device can commit an event that the original dropped. Extra lines would break every program that reads exports, and a second file is a second backup format. An import therefore counts as another history, like a restore of an older backup, and the fault model says so.
