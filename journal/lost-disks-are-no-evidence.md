# An empty or known-old disk is no evidence

**Problem.** Release 0.3.0 promised that two of three nodes restart "on an old or empty disk too" while the third is down. So an empty replica voted for any candidate with the best known log, and its silence counted as proof that nothing newer existed. K12, K45, K148, K331, K344 and K427 all came from that, and each fix added a rule. A restart awaited the union of five lists from four files. `repro/replication/old-disk-revives-despite-peer-files` still lost 25 to 41 events in every run.

**Decision.** The promise is withdrawn. A replica that is empty, damaged or known to be old is lost. Beside a lost voter, a majority of all replicas must answer intact (`comparison.go`, one pure type with a table test). No replica votes before it has the best log, which it copies if there is no leader (`copy.go`).

## The copy

| Option | Result |
|---|---|
| Let the lost replica vote once the majority has answered; the new leader refills it | As safe, and no new code. Rejected: "catches up before it votes" would stay false. |
| A snapshot only | It lacks the source's unapplied entries, which may be acknowledged. |
| Entries from the source's log, or a snapshot if those are truncated | Chosen. A more complete log holds every commit of a less complete one, so the source needs no term. The model fails with `IGNORE_COPY_ORDER`. |

The first version stalled in the simulator: an answer reported the newest committed entry that its sender had *heard of* as the end of its log, so two lagging replicas tried to copy from each other.

"At least half intact" looked sufficient for an even number of members, because it meets every majority. It is not, by reasoning: a learner that has missed its removal counts as one of them. The rule is a strict majority, or two intact replicas once every member has answered. Without the second clause, an empty destination of a move and one wiped voter would stop a partition for good.

## The assertion

If a voter fails before the excluded node is readmitted, a majority runs but cannot elect.

| Option | Result |
|---|---|
| Keep substitution | It forged votes and acknowledgements, and switched off Raft's validation of membership changes for all groups. |
| Reuse the reset of `accept-data-loss`, and let the missing voter return only empty | Rejected by reasoning. A reset is irrevocable on its source before anyone else has agreed. With five replicas, or an assertion on each side of a partition, the other participants can continue the old epoch with the nodes that are cut off. It also costs a snapshot of every partition, and changes the history's epoch although nothing is lost. |
| One Paxos round on the copy (`promotion.go`) | Chosen. The participants store a term, the most complete one appends the promotion, and it commits when all have copied it. Until then it is an ordinary uncommitted entry. |

The missing voter keeps its replica and catches up. Emptying it when it returns would add nothing: its disk is dangerous only while it has *not* heard of the promotion, and then nothing can empty it. It would also delete a copy.

The model found that a participant's old copy forgets the order's term, and can elect the missing voter in that same term while the learner is silent. The applied watermark lags by 0.5 s and does not cover that. So the term is stored in the watermark file before the order starts. Without that file the case remains (the model fails without `WITH_WATERMARKS`); it is two old copies of three.

The simulator missed the planted bug `forget_promotion` in 3,000 seeds: its periodic watermarks exposed the old copy anyway, or the promoted node returned too early. An old copy after an assertion now has the watermarks of that assertion, and restarts at once while that node is isolated. 3 of the first 1,333 seeds catch the bug.

A participant must be intact. The newest learner may be left out whether it answers or not, which closes K317 for five replicas too.

## Watermarks

Four indexes with four rules became the last applied entry and the promotion's term. The entry is now kept for every group, single nodes included, and sent with each answer. So one surviving file stops a partition whose disks are all old. The comment that only one of two voters has its applied entries synced was wrong: with asynchronous writes, Raft applies only stable entries.

An independent test restored one copy of all disks twice, each time with `accept-data-loss`. The second reset reused the epoch of the first, which no restored disk knew. Its log stayed below the watermarks, so the next ordinary restart stopped the partition as lost, with one node and with three. A reset now also exceeds the epochs in the watermark file and in the peer file.

## Conflicts

A diverged replica was rebuilt, which deleted the only copy of its events. It now stops (`conflict.go`). Comparing terms was not enough: in 3 of 12 variants of K148 both histories had the same term, and two of those deleted the majority's replicas. Four changes closed that:

- A sole voter skips a random number of terms at each start.
- A removed replica keeps its data while its node is still meant to hold the group, and a new ID keeps it too.
- A new ID from an index at which the replica was still a member is a conflict.
- A snapshot must continue the head of every local store.

Two histories of several voters can still share their terms. Their replicas then overwrite nothing, and the next comparison of prefix hashes stops the minority. The metadata group has no stores, so only its terms are compared.

## Cost

- One node down and another's disk lost: the partition waits for the first, or for `accept-data-loss --gone`. It used to continue.
- A partition with only two replicas needs `assert-disk-current` after a lost disk. A partition of three has two for a while if its excluded replica is removed before a successor is added. That met a lost disk in 4 of 500 seeds of `TestRandomFaults`, which changes its targets at random, and in 1 of 2,000 simulated ones.
- Restoring a data directory on purpose, also a single node's, needs `accept-data-loss`.
- A restart that coincides with a wiped voter and an unrelated node that is down needs the metadata group or an assertion (K133).
- The model's runs with old disks are larger: the exclusion takes 8.5 million states.

## Slow probes of the audit

HTTP probes of `audit -faults outage` had exceeded 30 s on three busy cores. On five shared cores, seed 3 had no violation, and the longest took 26.7 s. Every probe above 10 s was on a store under load, where it read up to 6,900 events of backlog and waited up to 15 s for one push. The probes of idle stores and those of devices took at most 9.1 s, so no partition was stalled.
