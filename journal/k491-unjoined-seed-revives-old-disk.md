# K491: a node that has yet to join lets one old disk start a second history

Status: fixed

**Found** by an independent tester of replication, from reading `SearchCluster`.

**How it showed.** A single node grew to three, with a fourth planned node in its `--join`, as the manual says. Its volume then returned to a snapshot from before the growth, which has no peer file. While nodes 2 and 3 were down, the fourth node started for the first time. Node 1 served the old log and acknowledged a sequence number again. When nodes 2 and 3 returned, node 1 kept serving its own history, and `lineal status` asked for `accept-data-loss`.

**Script.** `membership/unjoined-seed-revives-old-disk`.

**Cause.** `SearchResult.ApplyTo` calls `ConfirmNewSeeds` if any seed waits to join and none answers as a member. That says nothing of the silent seeds. [K46](k046-grown-node-old-disk.md) names this limit only for a wiped seed, which is a second lost disk. A seed that has never joined needs no second fault, and the fault model does not exclude it.

**Why no single answer can do.** The old disk beside one new seed sees exactly what a growth sees that starts with that seed. So any two sets of seeds that suffice must share a seed, and that seed must remember the growth.

**Fix** (`internal/core/startup/search.go`). A quorum is most of the seeds, or half of them with the first.

1. No group spreads to a second node before a quorum has stored its membership. An answer alone is not enough: a seed that answers and then fails to join would be new again for the old disk.
2. While the map shows no group on another node, a started node serves nothing before a quorum has answered, as new or as a listed member without a newer map. Before, any second node in the map ended this wait, although that node may never have run.

| Option | Why it was rejected |
|---|---|
| Wait for all seeds | A planned node that is not installed yet would stop the cluster. |
| A strict majority | A growth to three nodes could not add one at a time. |
| The first seed alone | An operator who later puts a planned node first brings the bug back, with any number of seeds. |
| Seeds store that they have answered | A crash of the single node before the join then needs an operator. With a token on its disk, a copy has the token too. |

These are arguments. The Spin models have no seeds.

**Cost.** With two future nodes, the first named must start before the single node serves again; with three or four, two must. Before, any one sufficed. `lineal status` says so. `assert-disk-current` ends the wait, but replicas are copied only after rule 1, of which the log warns every minute.

**Limit.** The quorums share a seed only while `--join` names the same nodes, and those keep their disk or peer file. A list that is changed to a quorum of new nodes still revives an old disk while all members are down. The fault model now says so.

**Tests.** `TestUnjoinedSeedDoesNotReviveADiskFromBeforeTheGrowth` and `TestSingleNodeKeepsItsGroupsUntilItsSeedsHaveJoined` fail without rule 2 and rule 1. The script holds with and without its control.
