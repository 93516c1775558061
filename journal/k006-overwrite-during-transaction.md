# K6: an overwrite of a device's SQLite file during a transaction went unnoticed

Status: partly fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** Any transaction could copy the WAL into the main file, so both SDKs accepted whatever size and modification time the file had afterwards.

**Fix.** Automatic WAL checkpoints are off. A transaction then writes only the WAL, and a change of the main file fails it. The SDK runs a checkpoint after that check: after 32 transactions, or when the WAL grows beyond 2 MiB (Go) or 1 MiB (TypeScript).

**Open.** File metadata cannot tell two writers apart. An overwrite goes unnoticed if it starts and ends during such a checkpoint, or if it changes only the WAL during a transaction. Detecting those would need a checksum of the whole file after each write.

**Test.** `TestOverwriteDuringTransactionFailsIt`, and "a commit fails if the database is overwritten during its transaction" in `sqlite-file.test.ts`. Both failed before the fix. The overwrite during a checkpoint is an expected failure there. Each SDK also tests that the WAL stays small.

**Cost.** None that was measurable: an offline commit in Go took 0.44 ms before and after (medians of 3 runs, AMD EPYC).
