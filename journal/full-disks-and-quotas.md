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
