# K317: `assert-disk-current` refuses while a move's destination has no copy

Status: fixed

**Found by** an independent tester of [K267](k267-moved-group-refuses-assertion.md), by reading. The substitution of [K44](k044-assert-leaves-one-copy.md) caused it: 0.2.0 resumes these partitions. It breaks R1 with E10. No event is lost.

**Steps.** Kill node 2 of three, join node 4, and drain node 1. Kill node 3 while node 4 receives its snapshots. Start node 2, and run the command. In 3 of 3 runs it refused for all 8 moving groups, also 25 s later, and named `accept-data-loss --gone`. Earlier tests had so little data that a copy took milliseconds.

**Cause.** Every learner must substitute, and `canSubstitute` (`internal/core/outage/resume.go`) took each empty one for a lost disk, which may have forgotten a substitution.

**Fix.** An empty learner qualifies if its data counts as complete (`awaitsFirstSnapshot`). That state is only in memory. It needs a confirmed leader, or the answers of all voters, since the node's start, so the learner has forgotten no earlier substitution. It has taken part in no later one, because that commits only after its snapshot. The replicas' rules are unchanged.

**Second fix.** The command still refused if the destination had restarted, or if the voter failed before a leader confirmed the destination. Such a learner cannot be told from a wiped one. The substitution now omits it (`findOptionalLearner` in `internal/core/replication/substitution.go`) if it answers and is the newest member, beside two voters and one intact learner, and the remaining voter's log has no pending membership change.

**Why that loses no event.** Both voters hold every committed change, so the silent voter's membership is the same or one change older. In either, the excluded replica is a member that no substitution can omit while it has data. So it would know of an earlier substitution, and a returning voter asks it about this one. A substitution without the destination was already possible while its addition was not known to be committed. `spec/recovery.pml` has one learner, and does not cover this.

**Open.** With five replicas, or a third learner, the command still refuses in this case (`TestKnownBugRestartedDestinationRefusesAnAssertionWithFiveReplicas`). One of four voters can be several changes behind, so the argument does not apply.

**Tests.** `TestDestinationSubstitutesBeforeItsFirstSnapshot` fails without the first fix, and `TestSubstitutionOmitsARestartedDestinationWithoutACopy` without the second. The latter passed 400 seeds, each with a lost disk and a second assertion. `repro/replication/unfinished-copy-refuses-assertion` held in 2 of 2 runs, and with its control.

**Cost.** Such a partition resumes only when the destination has its copy. If that takes over 30 s, the command fails with a timeout while the substitution continues.

**In 0.4.0.** A promotion omits the newest learner for any number of replicas, because its source has every committed membership change (`TestPromotionOmitsARestartedDestinationAmongFiveReplicas`; see [the rule for lost disks](lost-disks-are-no-evidence.md)). It no longer waits for the destination's copy.
