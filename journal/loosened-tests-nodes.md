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
