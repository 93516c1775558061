# K317: `assert-disk-current` refuses while a move's destination has no copy

Status: partly fixed

**Found by** an independent tester of [K267](k267-moved-group-refuses-assertion.md), by reading. The substitution of [K44](k044-assert-leaves-one-copy.md) caused it: 0.2.0 resumes these partitions. It breaks R1 with E10. No event is lost.

**Steps.** Kill node 2 of three, join node 4, and drain node 1. Kill node 3 while node 4 receives its snapshots. Start node 2, and run the command. In 3 of 3 runs it refused for all 8 moving groups, also 25 s later, and named `accept-data-loss --gone`. Earlier tests had so little data that a copy took milliseconds.

**Cause.** Every learner must substitute, and `canSubstitute` (`internal/core/outage/resume.go`) took each empty one for a lost disk, which may have forgotten a substitution.

**Fix.** An empty learner qualifies if its data counts as complete (`awaitsFirstSnapshot`). That state is only in memory. It needs a confirmed leader, or the answers of all voters, since the node's start, so the learner has forgotten no earlier substitution. It has taken part in no later one, because that commits only after its snapshot. The replicas' rules are unchanged.

**Open.** The command still refuses if the destination has restarted since, or if the voter failed in the few round trips before a leader confirmed the destination. The latter hit 2 groups in 1 of about 30 random runs. Such a learner cannot be told from a wiped one. Start the missing node, or use `accept-data-loss --gone`, which continues from the remaining voter. An intact learner could vouch for the empty one, because each substitution includes all learners. That needs a new way to end a comparison, and a model with two learners; it was not tried.

**Tests.** `TestDestinationSubstitutesBeforeItsFirstSnapshot` fails without the fix. The steps above held on real processes, with and without the drain. `repro/replication/unfinished-copy-refuses-assertion` shows the open case.

**Cost.** Such a partition resumes only when the destination has its copy. If that takes over 30 s, the command fails with a timeout while the substitution continues.
