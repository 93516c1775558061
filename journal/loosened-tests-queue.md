# Loosened tests of the rebase queue and the audit's probes

| Commit | Change | Decision |
|---|---|---|
| 399ca23 | The audit heals the cluster before each script with a probe. | The system fails the earlier test: a node that restarts within 3 s of another's failure [waits for that one](../internal/core/replication/doc.go) (K20). The earlier audit met that case by chance. `TestKnownBugProbesFailAfterACutDuringARestart` now forces it, and is expected to fail. The healing stays until K20 is fixed, so that the other probes can find other bugs. |
| 68e60cb, 9ac52d1 | All probes read their backlog before the fault, and in full pages. | Restored in every script but `delay:0-rc`; twelve scripts of `-faults network` passed. In that one, the earlier test was wrong: it timed 46 to 92 small pages over the client's own round trip of up to 0.9 s, which no server can shorten. Its probe keeps the 30 s, and still shows [K22](k022-http-writers-on-a-delayed-node.md). |
| 8883756 | A slow link could wait for 9 s in a backlog of old events, not 4 s. | Restored: `TestSlowLinkWaitsForBacklogWithinBound` expects 4 s again, and the system was changed. The earlier test also required that a slow event which is 10 s older than all others waits those 4 s. It now enters at once, so the test makes all events that old. |
| d330c49 | Eight TypeScript devices committed `last + 1` in batches of 10, and waited for each, after [a collapse](typescript-sdk.md#a-workload-that-collapses). | Restored beside it, as "devices that commit last + 1 without waiting all make progress", with the earlier workload and assertions. It passed in 5.6 s on a loaded machine. |

## Independent review

A model that wrote none of these changes compared them with 0ceb210.

| Test | Verdict |
|---|---|
| `TestSlowLinkWaitsForBacklogWithinBound` | Its bound is stricter, but it had lost a rule: every test of the package passed without `maxBacklogWait`. A fourth case, in which only the slow event is 3 s old, restores that. |
| `TestTurnIsValidAfterALongWait` | As strict. It still fails if a sweep discards the link of a waiting turn. Its request may now be passed by later ones, which is the fix of K23. |
| `queue_test.go` in 0e40542 | As strict: the literal is the whole-store scope that the removed helper returned. |
| `stalled_upload.txt`, `timers.txt` | The first is new. The second only gained the expected `wait` field. |
| The audit's `prepare` (264fafc) | Stricter, by reading: one script reads its backlog beforehand instead of all. |
| The four decisions above | Agreed. The restored counter test has the workload of before d330c49. The healing remains a loosening, and should end with K20. |

The new tests of K23, K58, K70, K71, K106, K108, K109 and K140 each failed with their fix taken out.

## Third review

Another model that wrote none of these changes judged them.

| Test | Verdict |
|---|---|
| `TestPushLimiterChargesAPushBeyondTheBurst`, for `TestPushLimiterLetsEachAdmittedRequestUseOneTurn` (6441845) | Weaker. The earlier test bounded how far pushes with tokens may run ahead, and showed that they are charged. No test did that any more, and the bound was broken ([K201](k201-concurrent-turns-exceed-rate.md)). Restored by `TestPushLimiterBoundsConcurrentWaivers`, `TestTurnHolderFarBeyondTheRateLimitIsRefused` and `TestTurnHolderIsChargedBeyondTheRateLimit`. Each fails without its rule. |
| `connectStructured` (9886f5d) | The change was needed, but then no test required structured blocks for a device of 0.2.0. Restored by `TestDeviceWithoutPartialBlocksGetsStructuredBlocks`, the only test of catch-up that fails if such a device gets none. |
| The checker's rule "G7 drop has a conflict" (f558dc1) | Too loose. The alarm can be false: a view may show a pending replay with a key that its confirmed version lacks. The first record was not kept, but a workload with more `rekey` events gave one such drop in 733, whose condition was false in the log. But the change excused any drop after a pending `rekey` event, even if its condition held in the log. Now the dropped event must have a key that a replay can add, and its condition must be false in the log. |

That rule was weak before too. In one run, an earlier own event that was not confirmed would have excused 1,093 of 1,241 drops, whatever the log held. After f558dc1, 1,181 were excused.

## Since release 0.3.0

| Test | Verdict |
|---|---|
| `TestKnownBugBacklogGrowsWhileRoundsAreSlow` (fc6f750e) | Weakened, and now restored with a [change of the system](k018-store-scope-livelock.md). |
| `TestSlowLinkWaitsForBacklogWithinBound` (fc6f750e) | Three cases are stricter, at 1.5 s instead of up to 4 s. The fourth is gone with its rule: an event that was 3 s old entered after 1 s, and now waits the same 1.5 s. Not restored. |
| `TestRejectionWithoutLiveNotification` | It hung once. Its proxy discarded frames but passed blocks. After a block, as in a leader change, the device waited for a reset that never came, which no real connection can do. An injected block reproduced the hang; 60 runs under load without one did not. The proxy now discards both, and holds a push on any connection. The assertions are the same. |
| `TestStreamBeyondItsBacklogReadsFromTheServer` | Its failure was not reproduced, but one timeout of 90 s covered 40 commits of 1 MB and the reads, and with `-race` under load the test took up to 84 s (1.4 s without either). Each commit already has its own timeout, so the stream's now starts again after them. It runs on one node. The assertions are the same. |
