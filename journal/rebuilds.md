# Rebuilds that converge

**Problem.** A wiped replica of a 600 MB store, written at 70 MB/s, received the whole store again and again and never caught up, while `/readyz` was 200. The leader retained 1 GiB of log during a transfer, and 256 MiB from its end, which truncated what the replica needed next.

## Convergence

| Option | Result |
|---|---|
| Retain 2 GiB | Held in 9 s, but only moves the threshold. |
| Incremental snapshots alone | Each round is shorter than the last, down to the time for the indexes, which grow with the store. |
| Retain the log until the replica has caught up | Chosen, with incremental snapshots as the fallback. The leader gives the log up if the backlog grows by 1 GiB over its minimum, so a replica that is too slow cannot fill its disk. |

Raft asks for another snapshot if a heartbeat is answered before the first is installed. So the next one waits for 1 s, and ends once the follower has answered.

## Sending only the missing blocks

The acknowledgement of the first chunk lists the cursor at the end of each store's sealed blocks. The question was how the receiver keeps them, since a snapshot is staged in the next generation and installed by one write. Only the last option was built.

| Option | Objection |
|---|---|
| Copy them locally | Rewrites the partition, and needs room for it twice. |
| Append in place | Until the end, the replica's state matches no log position, and a crash leaves it so. |
| Move sealed blocks out of the generations | The cleanest, and what an archive's packs will do. It changes every read and the sealing, and needs a migration. |
| Leave them in their generation, and list them as extents | Chosen. One more read for each scan of a log, on replicas that have installed a snapshot. |

## Readiness

A replica counted as caught up once it could vote. Now every message of a leader has its commit index, and a follower that is over 1 s behind it is catching up. Sending that index in every heartbeat added 60 B/s to an idle node and failed the test of that traffic, so it is sent only when it says something.

## Measured

Three nodes on five shared cores.

| Case | Result |
|---|---|
| 600 MB, 70 MB/s of writes | Caught up after 11, 10 and 12 s |
| 2.9 GiB, 66 MB/s; one run | After 51 s: 21 s for the snapshot, then a backlog of 1.2 GB. `/readyz` was 503 meanwhile |
| 3,000 simulator seeds | 130 had an incremental snapshot |

**Limits.** Indexes and unsealed tails are always sent whole. An interrupted snapshot starts again, without the blocks that it had staged. The inventory holds about 10,000 stores of a partition. The log catch-up gained only about 20 to 60 MB/s on the writes in the second run.
