# Full disks, quotas and placement by size

**Problem.** Replicas hold the same data, so equal disks filled together: two of three nodes exited within 2 s, no push had been refused, and `delete-store` found no leader. Nothing limited a store, and placement knew only counts and load.

## One refusal

`Leader.findRefusal` decides for devices, HTTP pushes, imports and restores. Gateways would each need every replica's free space and every store's size. An append meets the refusal only after its duplicates were found, or the retry of the push that crossed a quota would never learn its result. The status is 503, which released clients retry, and not 507.

## Whose disk counts

| Option | Result |
|---|---|
| The leader's | A smaller follower dies first. |
| A majority's | The most available, but the first full node silently stops being a replica, and then cannot receive the deletion that would free it. |
| Any voter's | Chosen. One full disk refuses pushes for its partitions, with an error that names it. |

A disk that another program has filled, or one that is being rebuilt, should count as one failed node. So there is a second level, at which a follower discards events and its leader ignores it while the others are a majority. That replaced the suspended state of a repair (K348, K386, K388, K400), since such a node still votes and answers.

**Wrong at first.** An exhausted follower discarded all events. If a majority was exhausted with an entry in flight, nothing could commit behind it, not even a new leader's first entry. It now stores 4 MiB more.

**Measured,** on volumes with 512 MiB free and 12 MB/s of pushes, in two runs: 411 MB were acknowledged, and the nodes kept 62 to 80 MiB. In the second, all nodes were killed and served reads 0.4 s after their restart. After three deletions, a push succeeded at the first try, 6 s later.

## Quotas

They count bytes before compression, which are the same on every replica and known to the leader before it commits. They live in the map, which every node has. A store's size is exact at its leader. A prefix spans all partitions: storage keeps a sum for each prefix and group, nodes report those that they lead, and the controller returns the prefixes that are full. Reporting each partition's sums would be exact during a leader change, but takes up to one number for each store and second. Dividing a quota among the partitions fails for uneven stores.

With a quota of 50 MB and 36 MB/s offered, a store got 50.0 MB in three runs, and a prefix of eight stores 88, 113 and 122 MB.

## Placement

Size is a third goal beside count and load, as a share of each node's capacity, so disks may differ. Moves for count or load may not take a node beyond its share, or they would undo the moves for size. No move helps a store that is too large for any disk, so from 75% on the other partitions leave its nodes. In one run with six nodes of 800 MiB and 64 partitions, one store grew at 10 MB/s. The other partitions left its three nodes within 12 s. Once it was refused, at about 700 MB, so was 1 of 100 other stores; the others were served, and no node exited.

## Found by an independent test

**A deletion freed nothing.** Three volumes of 500 MiB were filled at 40 MB/s, one store of 16 was deleted, and that was repeated. After the third deletion, no node had regained space 80 s later. Each had about 300 MB in level 0 and 35 to 66 MiB free. A compaction of level 0 rewrites it with the base level, so it was abandoned each time, and the tombstones stayed above their data. One node on 1 GiB did the same. The levels were sized for the largest reserve.

| Change | Result, in one or two runs of four such cycles |
|---|---|
| A smaller base level, and pushes leave room for level 0 | 1 GiB: resumed after up to 76 s. 500 MiB: too little was freed in 80 s. The base level exceeded its nominal size, and single compactions of lower levels were too large. |
| Also smaller tables, and room for the actual base level | Chosen. Resumed within 8 s in all eight cycles. 1 GiB took 808 MB at first, where it had taken 715. |

Volumes from 8 GiB keep their levels.

**A returning node filled its volume and exited.** The manual says to stop a node whose disk alone is full. With 400 MiB, and 120 MB written meanwhile, it exited with `no space left on device` 0.7 s after its restart: the log catch-up took up to four times its size, faster than the measurements every 100 ms. Within the reserve, a follower now stores an eighth of it in events that are already committed. That alone failed in one of two runs: a node that started just above its reserve had accepted too much into memory before its disk showed it. So in the last 2 GiB, each measurement allows a sixteenth of the headroom, less the entries that await their application; without that deduction, one of three runs failed. Events in flight have no such limit, since a majority needs them. The space that remains lets the snapshot after a deletion in: in four of four runs the node kept running, and was intact within 20 s of the deletions. A catch-up of 130 MB on an empty volume of 600 MiB took 2.5 s, and 1.2 s without the limit (one run each).

**Open.** A snapshot that does not fit carries the deletions that would make room. Applying them ahead of the snapshot would leave a state that matches no log position, so the manual names the remedy instead.
