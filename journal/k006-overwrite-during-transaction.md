# K6: an overwrite of a device's SQLite file during a transaction went unnoticed

Status: fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** Any transaction could copy the WAL into the main file, so both SDKs accepted whatever size and modification time the file had afterwards.

**Fix.** Automatic WAL checkpoints are off. A transaction then writes only the WAL, and a change of the main file fails it. The SDK runs a checkpoint after that check: after 32 transactions, or when the WAL grows beyond 2 MiB (Go) or 1 MiB (TypeScript).

A checkpoint changes the metadata itself, so the SDK also reads its latest position before and after one, past SQLite's cache. An independent tester overwrote the file of a device that committed in a loop, 150 times for each SDK. Without this comparison Go missed 3 and TypeScript 4; with it, 0 and 1. A second tester repeated that on a busy machine, and Go missed 3 and TypeScript 1, so the comparison narrows the gap by an unknown amount.

**Markers.** That comparison read only pages of the WAL, which the checkpoint writes over a copy that has arrived just before it. Two one-page tables now hold random values, and the first write after each checkpoint changes the older one. The other is then not in the WAL, and differs in every copy from before the last checkpoint. The comparison includes it.

After a creation, a crash or an upgrade, the WAL had every marker. So an open now writes a marker if there is none and runs a checkpoint, before it reads the state. A failed checkpoint keeps its marker.

**The WAL.** A transaction writes that file, so its metadata cannot show a second writer. After each commit, the SDK reads the WAL as SQLite's recovery would, with salts and checksums. The valid part must have the current marker, which excludes the WAL of another cycle or file, and must include the commit. Go gets the expected length from `wal_checkpoint(NOOP)`. TypeScript requires a greater length than after the previous commit, because the app chooses the version of SQLite there, and older ones lack that mode.

A second process changed the WAL of a device that committed in a loop:

| Unnoticed, of 30 | Go before | Go after | TypeScript before | TypeScript after |
|---|---|---|---|---|
| Overwritten with an earlier copy | 24 | 0 | 12 | 0 |
| Truncated | 25 | 1 | 10 | 0 |

Of 300 further truncations in Go, one went unnoticed, and that file was intact and had every commit. Right after a checkpoint, SQLite needs nothing from the WAL and writes it from the start. No run without a change failed.

**A full disk.** An open must succeed there, although its marker or checkpoint can fail. After a crash, the next write then put the second marker into the WAL too. Now an open that finds the newer marker in the WAL continues that cycle. `TestOverwriteIsDetectedAfterFailedFirstCheckpoint` and "an overwrite at the start of the first checkpoint fails a commit after an open on a full disk" failed without that.

**Open in 0.3.0.** A file of an earlier release has no marker, and only a checkpoint can put one into the main file. If the disk is full at its first open, the first successful checkpoint has only the comparison of positions, and misses an overwrite that ends just as it starts. Comparing all rows instead would read the whole database twice at each attempt, and was not built. The expected failure "… after an upgrade on a full disk" shows this in TypeScript, with an injected `SQLITE_FULL`. Go has the same logic, and no such test.

**Test.** `TestOverwriteDuringTransactionFailsIt`, and "a commit fails if the database is overwritten during its transaction" in `sqlite-file.test.ts`. Both failed before the fix. `TestOverwriteAtEndOfCheckpointFailsIt` and its counterpart cover the comparison. `TestOverwriteAtStartOfCheckpointFailsIt` and its counterpart failed without the markers. `TestOverwriteAtStartOfFirstCheckpointFailsIt`, `TestOverwriteOfWALFailsTransaction` and their counterparts failed before their fixes. The earlier expected failure truncated an empty WAL, which changes nothing; it now commits first. Each SDK also tests that the WAL stays small.

**Cost.** The first fix had none that was measurable: an offline commit in Go took 0.44 ms before and after (medians of 3 runs, AMD EPYC). The comparison, which came later, adds two reads to each checkpoint and was not timed. Neither were the markers, which add two pages to the file and one to each checkpoint.

Reading the WAL has a measurable cost. On a busy machine, a single writer's offline commit took 1.50 ms instead of 1.08 ms in Go, and 1.25 ms instead of 1.01 ms in TypeScript (medians of 5 runs). A profile in Go attributes 0.34 ms of CPU time to it for each transaction. With 64 writers, which share transactions, the difference was within the noise. A new file gets one more checkpoint, and each open store uses one more descriptor.

While checkpoints fail and the WAL can still grow, each commit reads all of it. With a file size limit of 64 MiB, a commit of 100 KB in TypeScript took 54 ms at a WAL of 60 MiB, instead of 2 to 19 ms. At the limit the store failed with `storage`, and had kept all 1,232 commits. Reading only the new frames would miss a change of earlier ones, which makes SQLite's recovery discard every later commit.

**Fix in 0.4.0.** A store whose first marker or checkpoint fails is read-only. The tests are `TestDatabaseIsReadOnlyAfterFailedFirstCheckpoint` and "a file is read-only if its first checkpoint fails on a full disk".
