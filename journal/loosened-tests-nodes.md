# Loosened tests of the nodes

| Commit | Change | Decision |
|---|---|---|
| ddec5ec | Two tests that acknowledged events survive turned exclusion off. | Replaced. Each runs twice with the default settings, once at any stage of the exclusion and once after it, and a third time without exclusion. No event was lost. After an exclusion, the assertion for a single node does not resume a partition, so the default runs also take the step that the status names: the assertion for the cluster. The wait for it is [K20](k020-running-majority-waits.md). |
| 525254c | `testcluster` set `MinOutlierDelay` to 1 min. | Restored to the default of 50 ms. The packages that use it pass, and `node`, `httpapi` and `client` also with `-race` on two cores. |
| 2943c83 | The lagging follower's test ran without checkpoints. | Replaced. The earlier test was wrong: it expected an empty log 45 s after the last event, although a checkpoint may append one more entry. It now counts the same 45 s from that entry, and runs with the default interval and with checkpoints during the catch-up and the idle period. |
| 4f93987 | A detour no longer had to end within 400 ms of a brief cut. | Restored; a2d57ae had removed the assertion. The system failed it by design, and now ends a single detour of under 1 s at once. The check that a link keeps its detour for 2 s now follows a second cut, as it did at 4f93987. |

## Independent review

A tester of replication, who wrote none of these tests, compared each with its form before the commit.

| Commit | Verdict |
|---|---|
| ddec5ec | As strict. Every earlier assertion remains, with the default settings. Those runs take one more operator step, but the run without exclusion still requires that the single assertion suffices. |
| 525254c | As strict. `testcluster` overrides no threshold. Only the slow disk's test, which that commit added, sets 300 ms. |
| 2943c83 | As strict, and it covers more intervals. The idle period restarts at most once. That commit also deleted `TestTwoEmptyDisksDoNotStartSecondHistory`. `TestGroupStopsUntilTheDisksOfItsMajorityReturn` has the same safety assertions, and expects the stop that R6 promises instead of a refill. |
| 4f93987 | One assertion was still missing: a cut soon after a brief one gets its detour within 900 ms. It is restored, and passes. |

## Tests on a starved machine

Two tests failed in one run with `-race`, at a load of about 80 on 32 cores.

**`TestPushDuplicates`** got a 503 from a cluster without faults. It failed again in one of four runs of its package that shared four cores. There a write to an in-memory disk took 1.9 s, and the nodes lost contact with each other, so the 503 was the documented answer. The threshold for a slow node was not the cause. Pushes without retries got no 503 in 12 runs of 8 s with a handover attempted every 40 ms, nor in 12 runs with repeated pauses of the whole process for 1.5 s.

`testcluster.Options.IsFaultFree` now adds 1 min to the timeouts between nodes and sets the threshold for a slow node to 1 min. A test that sets it fails if it stops a node or disturbs a link. Seven tests of `httpapi` use it, and the same four runs then passed. Their assertions are unchanged: `TestPushDuplicates`, `TestPushWithTurnsStarvesNoWriter`, `TestReadRangesAndFilters`, `TestFilteredStreamResumesFromEveryCursor`, `TestImportResumes`, `TestConcurrentEqualImportsSucceed` and `TestEveryNodeServesABlockThatOneReplicaHasSealed`.

**`TestAssertionResumesBesideAnExcludedNodeAndLasts`** failed in its setup, before any assertion of a disk. One group had excluded node 2, whose log did not hold that change yet. The test then stopped node 3, one of the two voters, which is the wait of [K20](k020-running-majority-waits.md). A stall of node 2 is the likely reason for the exclusion; that run was not reproduced. `TestWatermarkFilesStopAMajorityOfOldDisks` failed in the same way under load, after the exclusion of a node that had just restarted. `WaitUntilReady` asked each replica only about itself, and each node only until it had once been ready. It now needs one pass in which all nodes are ready, and no running node is a learner or lags in any leader's view. No limit changed.

## Tests that stalled beside others

Under `-race` on a saturated machine, a turn of 1 s expired in two tests of the rate limit, a slow link's push got 503, and late heartbeats caused extra dials in `TestAnsweredPushKeepsIdleConnection`. Those tests now run serially, and `.ci/run` tests one package for each four cores. Their limits, workloads and assertions are unchanged.

An independent tester found them as strict as before. Planted bugs still fail them: a reply that does not end the push's timer, a turn that does not pass the rate limit (three tests), and a partial message that renews no timeout (the direct link's test). `-p` omits no package and keeps `-race` and the timeout. Only the incidental load of other tests is lower, which no test specified.
