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

## The audit on starved cores

With three audits on three cores, the test with TLS reported that large pushes had no outcome 2 min after the overload had ended. It had not ended: all 48 connections kept sending their 3 MiB, at most 30 ms after each refusal, until each had got its own 200. A record of a milder run shows about two answers a second beside ten refusals, so the node made progress throughout. The connections of a batch now make their last push one at a time. Each must still be accepted within the same 2 min.

In the same run, the longest probe took 13 s and the longest `heal` 6 s, of the 2 min that the tests allow.

With `-race` on three cores the test still failed, after probes of up to 43 s and waits for healing of 22 s. A profile showed why: the audit's own processes took 70% of the cores, its Node.js devices 22%, and all three nodes 7%. So the audit was at fault, and not the nodes. In runs with an overload, the Go devices now have a lower priority, and the race detector skips the audit's loops over payload bytes. No limit changed, and the longest probe then took 12 s. A lower priority for the Node.js devices too left them without any outcome in the shorter test.

## Cursors of a storage that has never had topics

`audit -seed 305 -nodes 6 -secure` restored a device to a copy from before its first subscription, and kept the stream's cursor. The stream then failed with `history_mismatch` instead of a `reset`, because only a storage that has had topics takes a foreign cursor for one of an earlier subscription. By reading, Go does the same, and so does a crash before the first switch is stored. No answer was wrong, so this became a limit in the manual, and the audit's new storages now start with topics. They still switch to the whole store and back.
