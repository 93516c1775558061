# Review of the tests that changed after 0.3.0

A model that wrote none of these changes compared them with 02d9d12f. It read the tests below, and only the names of the other removed ones.

| Test | Change | Verdict |
|---|---|---|
| `scenario.test.ts` | The runner moved to `scenario.ts`. | As strict; a file without steps now fails too. |
| `recovery.test.ts`, `recovery_storage_test.go` | Recovery snapshots, the waits of a recovery and the replacement of a client ID are withdrawn. | One promise had lost its test: a drop whose `onOutcome` is unfinished stays a drop after a restore. Restored with `recover()`; it passes. |
| `view-log.test.ts` (78bce6e6) | It no longer bounded each checkpoint, and expected one completed copy instead of six. | Looser. Takeovers and commits may now force a large checkpoint, so both assertions are restored for an undisturbed owner; they pass. |
| `address_test.go` | An address no longer confers an ID. | Withdrawn. `identity_test.go` has the cases that remain: a replaced directory, a moved copy, a foreign seed and a removed node's peer file. |
| `foreign_test.go` | Clusters have random IDs. | Replaced by `TestDirectoryOfAPredecessorIsRefused` and `TestHandshakeTellsUpgradedClustersWithOneIDApart`. |
| `TestAnyDamageNamesItsFile` | A byte after the end of a pack is no longer an error. | Accepted: no reader reaches that byte, so no restore changes. Every flipped bit and truncation is still named. |
| `TestLaneIsNotBlockedBy…UnavailableStores` | The lane became the admission queue. | `TestGrantsThatNeverEndBlockNothingForLong` covers one store. On real nodes, 200 reads that hung in the archive delayed no other page by over 50 ms. |

A second model, which also wrote none of them, reviewed the later changes against their commits.

| Test | Change | Verdict |
|---|---|---|
| The audit's overload (420e9394, f6905269) | The last pushes are serial, and the Go devices have a lower priority. | Accepted. The overload itself, its required refusal and the 2 min for all 48 last pushes are unchanged, and its HTTP writers keep their priority. It no longer requires that each of 48 concurrent retries wins while the others continue, which nothing promises. |
| `TestLongEpochsDoNotLimitThroughput` (3829aea1) | Its leader got a wait for the epoch and a varying sync, and the limit fell from 0.7 to 0.5. | **Looser, and it hid a fault.** The wait is right, but with it and the former steady sync, a backlogged leader was used 6 to 14% of the time at an epoch of 32 ms and syncs of 21 to 30 ms. Epochs of 40 to 128 ms reached 0.84 to 0.95. The window is fixed (f5f93e8a), and `TestSteadySyncsBesideEpochsDoNotCloseTheWindow` has the former limit. |
| `TestImportsKeepASlowLeaderBusy` (157559e5) | On a stalling disk, the limits fell from 0.8 to 0.45 for one store, and from 0.3 to 0.25 for four. | Accepted. In 60 runs with `-race`, one store had 0.69 to 1.0 and four had 0.33 to 0.74, with equal seeds. The faulty window had at most 0.38 and 0.18, so it still fails. The other six cases keep 0.8, and had at least 0.91. |
| `TestClientOfASaturatedStorePassesItsBacklogs` (712e4dac) | A shorter warm-up | Stricter. |
| `TestGeneratorsOfSeparateMachinesMergeIntoOneReport` (7a7ba913) | It uses `--fleet`, lasts 12 s instead of 20, and declares no fault. | That fault was never injected, but it tested that a merge lists an external fault once. Restored as `TestMergeListsAnExternalFaultOnce`. |
| `TestStreamBeyondItsBacklogReadsFromTheServer` (f12335fc) | One node instead of three, and a timeout for each commit instead of one for all | As strict. It tests the device's backlog, and no assertion changed. |
| `TestRejectionWithoutLiveNotification` (f12335fc) | The proxy also discards blocks, and holds a repeated push. | As strict: the device gets fewer notifications than before. |
| `TestReturningDevicesShareEncodings` (a54dcd7f) | Larger blocks, to stay within its timeout | As strict; the devices, events and assertions are unchanged. |
| The simulator (192f65fa) | One fault skips a node with a foreign disk. A removed node with a damaged disk may be refused its rebuild. | Accepted. The first would return a disk that the operator has removed, and a node with its own disk still gets the fault. The second passes only the errors of a refused start, and only if the newest map has removed the node. |
| `TestNodeWithEvictedEventsRefusesAnotherArchive` (96cbde5c) | After the archive is lost, backups resume in a new location instead of the old one. | Stricter. The former expectation was K467, and the test now also requires that no second archive appears. Its rare failure was fixed in the node (f69df4c3). |
| The harness's final read (7a50cadf) | It requires no log from a listed node that answers `no_replica`. | Accepted. That needs `replica_count` other nodes with the whole log, and a short or different log still fails. It no longer requires a move to end, which nothing promises by a deadline. With `--urls`, the workload's `replica_count` must be the cluster's. |

## The audit on starved cores

With three audits on three cores, the test with TLS reported that large pushes had no outcome 2 min after the overload had ended. It had not ended: all 48 connections kept sending their 3 MiB, at most 30 ms after each refusal, until each had got its own 200. A record of a milder run shows about two answers a second beside ten refusals, so the node made progress throughout. The connections of a batch now make their last push one at a time. Each must still be accepted within the same 2 min.

In the same run, the longest probe took 13 s and the longest `heal` 6 s, of the 2 min that the tests allow.

With `-race` on three cores the test still failed, after probes of up to 43 s and waits for healing of 22 s. A profile showed why: the audit's own processes took 70% of the cores, its Node.js devices 22%, and all three nodes 7%. So the audit was at fault, and not the nodes. In runs with an overload, the Go devices now have a lower priority, and the race detector skips the audit's loops over payload bytes. No limit changed, and the longest probe then took 12 s. A lower priority for the Node.js devices too left them without any outcome in the shorter test.

With six nodes and TLS on three cores, `-seed 305` had an HTTP probe of 30.2 s during an overload, and so did a rerun of that script alone. The record of the rerun shows no stalled write. The probe belongs to the flooded store, and got its turn after 2.4 s. It then paged to the head, through six events of 1 MiB at 2.3 to 5.9 s for each page, while the log grew by 6,500 events. So reads lagged, as an overload permits, and the run had less than half of the cores that the audit needs. The limit stays.

## Cursors of a storage that has never had topics

`audit -seed 305 -nodes 6 -secure` restored a device to a copy from before its first subscription, and kept the stream's cursor. The stream then failed with `history_mismatch` instead of a `reset`, because only a storage that has had topics takes a foreign cursor for one of an earlier subscription. By reading, Go does the same, and so does a crash before the first switch is stored. No answer was wrong, so this became a limit in the manual, and the audit's new storages now start with topics. They still switch to the whole store and back.

[K505](k505-topic-cursor-gets-history-mismatch.md) has since fixed this, and the audit's change is undone.
