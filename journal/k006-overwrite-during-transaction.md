# K6: an overwrite of a device's SQLite file during a transaction went unnoticed

Status: partly fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** Any transaction could copy the WAL into the main file, so both SDKs accepted whatever size and modification time the file had afterwards.

**Fix.** Automatic WAL checkpoints are off. A transaction then writes only the WAL, and a change of the main file fails it. The SDK runs a checkpoint after that check: after 32 transactions, or when the WAL grows beyond 2 MiB (Go) or 1 MiB (TypeScript).

A checkpoint changes the metadata itself, so the SDK also reads its latest position before and after one, past SQLite's cache. An independent tester overwrote the file of a device that committed in a loop, 150 times for each SDK. Without this comparison Go missed 3 and TypeScript 4; with it, 0 and 1. A second tester repeated that on a busy machine, and Go missed 3 and TypeScript 1, so the comparison narrows the gap by an unknown amount.

**Markers.** That comparison read only pages of the WAL, which the checkpoint writes over a copy that has arrived just before it. Two one-page tables now hold random values, and the first write after each checkpoint changes the older one. The other is then not in the WAL, and differs in every copy from before the last checkpoint. The comparison includes it.

**Open.** An overwrite goes unnoticed if it changes only the WAL during a transaction. SQLite writes that file then, and file metadata cannot tell two writers apart. Reading the whole WAL again after each commit would detect it; that was not built. At the first checkpoint after an upgrade or a crash, the WAL can have every marker, so the earlier gap remains there.

**Test.** `TestOverwriteDuringTransactionFailsIt`, and "a commit fails if the database is overwritten during its transaction" in `sqlite-file.test.ts`. Both failed before the fix. `TestOverwriteAtEndOfCheckpointFailsIt` and its counterpart cover the comparison. `TestOverwriteAtStartOfCheckpointFailsIt` and its counterpart failed without the markers. The change of the WAL alone is an expected failure in `sqlite-file.test.ts`. Each SDK also tests that the WAL stays small.

**Cost.** None that was measurable: an offline commit in Go took 0.44 ms before and after (medians of 3 runs, AMD EPYC). The comparison, which came later, adds two reads to each checkpoint and was not timed. Neither were the markers, which add two pages to the file and one to each checkpoint.
