# Tests that were removed after 0.3.0

The [first review](loosened-tests-0.4.0.md) read only the names of these. A model that wrote none of the changes then read each beside today's tests.

## Restored

Each behaviour still exists, and had no test as strict. All pass, so none had regressed. "Checked" means that the new test fails when the rule is deleted from the source.

| Removed test | Gap | New test |
|---|---|---|
| `TestSnapshotIncludesTheEventsOfACopy` | Its successor, `TestSnapshotSkipsNoEventThatACopyHasPushed`, passed five times of five without the rule, because the catch-up overtakes the download. So did all tests of `internal/device`. | The scenario `snapshot_conditions.txt`, in both SDKs |
| `TestWatermarksOfAnEarlierClusterHaveNoEffect` | The rule moved to the file's cluster ID, without a test. | `TestWatermarkFileOfAnEarlierClusterHasNoEffect`; checked |
| `TestJoinChecksTheClusterName` | `--cluster-id` was tested only on a directory with data. | `TestEmptyDirectoryJoinsOnlyTheClusterOfItsClusterID`; checked |
| `TestLargePushWaitsForWindowAndCommitReleasesIt` | The gateway tested the wait, but not the release. | `TestReceiptOfALargePushReleasesTheWindow`; checked |
| `TestStalledReadsDoNotStopCompactions`, `TestLaneIsNotBlockedByManyUnavailableStores` | Only one store with stalled reads was tested, and no compaction. | `TestStalledReadsOfManyStoresBlockNeitherCompactionsNorOtherStores` |
| Three tests of an outdated tab in `recovery-tabs.test.ts` | The simulated tabs mix versions and restores, but all their versions decide alike. | "an outdated tab recovers nothing beside a newer tab" |

A first attempt at the snapshot's test required the device to request no manifest. That was wrong: it may ask as soon as the log has confirmed its events.

## Replaced or withdrawn

| File | Removed tests | Verdict |
|---|---|---|
| `recovery-tabs.test.ts` | Recovery snapshots and second storages; counts of the events that a full quota deleted after their upload | Withdrawn. Such events now stay pending, which `tab-faults.test.ts` and a planted bug of the simulation test. |
| `tab-faults.test.ts` | Replacing a client ID; pending rows deleted without a checkpoint (K3); the `pong` of 0.2.0; own rows of 0.2.0 at a full quota | Withdrawn: an ID is fixed, and the new storage format excludes older tabs. The test of discarded own events now has larger events, because 128 KiB stay. |
| `loop-guard.test.ts`, `syncstate/replay_test.go` | Probing and timing reducers | Withdrawn. `TestReducerRunsOnceForEachReplayAndGetSeqWidens` and `view.test.ts` are stricter: K78 now passes. |
| `sqlite-file.test.ts` | The programs `flock` and `perl`; an overwrite after an open on a full disk | The programs are gone, and the race with a reader is tested in both locking modes. Such an open is now read-only, which is tested. |
| `pushresume_test.go` | Saved IDs of `lineal push` | Withdrawn with that state. `TestInterruptedPushResumes` has the kill, the unrelated input and the edited one; `TestRefusedPushNamesTheStoredEvents` has the refusal, whose IDs are no longer replaced. |
| `scheduler_test.go` | Shares of the lane; a late tick; the interval; names of maintenance | As strict in `admission_test.go` and `TestEpochLengthFollowsMeasuredLoad`. Maintenance has its own class, so its names cannot collide with store IDs. |
| `largepush_test.go` | Replays that wait for the window; the wait for storage; reconnect loops | A replay now never waits, and `TestLargeReplayPassesAndDelaysItsStoresNextPush` tests what pays for it. The others moved to `push_test.go`. |
| `damagedcopy_test.go` | Five tests of suspended nodes | That state is gone. `TestExhaustedNodeLagsWhileAMajorityHasSpace` and `TestFullDiskErrorNamesTheDamagedCopy` cover what remains. |
| `watermarks_test.go` | Voters that resume beside an empty or known-old disk; substitution | Reversed on purpose: they now wait, which `TestLostVoterOfTwoWaitsForTheExcludedNode` requires. The test of power losses has 1 and 3 replicas in place of an exclusion. |
| `loss_test.go` | Four tests of the inferred creation of a cluster | Withdrawn. `TestOneOfSeveralInitsSucceedsUnderCrashesAndLostMessages` and `TestInitialNodesWithoutDisksAndPeerFilesCreateNoCluster` cover `lineal init`. |
| `clustername_test.go` | A foreign seed; peer files of another cluster | `TestSeedAddressOfAnotherClusterDisturbsNoMember` and `TestDirectoryOfAPredecessorIsRefused` |
| `node/identity_test.go` | Foreign directories with `--join`; K10; an assertion on old disks | A foreign node now serves nothing instead of exiting, which is tested. K10 passes, and old disks need an accepted loss. |
| `client/identity_test.go` | Copies that got another client ID | They now use files of 0.3.0 with one event of each scope, in both orders, alone and concurrently. |
