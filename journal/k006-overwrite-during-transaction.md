# K6: an overwrite of a device's SQLite file during a transaction went unnoticed

Status: partly fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** Any transaction could copy the WAL into the main file, so both SDKs accepted whatever size and modification time the file had afterwards.

**Fix.** Automatic WAL checkpoints are off. A transaction then writes only the WAL, and a change of the main file fails it. The SDK runs a checkpoint after that check: after 32 transactions, or when the WAL grows beyond 2 MiB (Go) or 1 MiB (TypeScript).

A checkpoint changes the metadata itself, so the SDK also reads its latest position before and after one, past SQLite's cache. An independent tester overwrote the file of a device that committed in a loop, 150 times for each SDK. Without this comparison Go missed 3 and TypeScript 4; with it, 0 and 1. A second tester repeated that on a busy machine, and Go missed 3 and TypeScript 1, so the comparison narrows the gap by an unknown amount.

**Open.** File metadata cannot tell two writers apart. An overwrite goes unnoticed if it falls between the last check and the checkpoint's writes, or if it changes only the WAL during a transaction. Detecting those would need a checksum of the whole file after each write.

**Test.** `TestOverwriteDuringTransactionFailsIt`, and "a commit fails if the database is overwritten during its transaction" in `sqlite-file.test.ts`. Both failed before the fix. `TestOverwriteAtEndOfCheckpointFailsIt` and its counterpart cover the comparison. The overwrite at the start of a checkpoint is an expected failure in `sqlite-file.test.ts`. Each SDK also tests that the WAL stays small.

**Cost.** None that was measurable: an offline commit in Go took 0.44 ms before and after (medians of 3 runs, AMD EPYC). The comparison, which came later, adds two reads to each checkpoint and was not timed.
