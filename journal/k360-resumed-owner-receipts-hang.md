# K360: the receipts of a resumed owner tab never settle

Status: fixed

**Found** by an independent tester of the clients, with a checker of three Chromium tabs that were paused and reopened at random. Release 0.2.0 has it too.

**Symptom.** A former owner resumed while its successor uploaded a backlog. 348 of its 1,500 receipts never settled, with no error. The log had every event.

**Cause.** `IndexedDatabase.runBatch` reads 128 rows in each transaction, and the successor deletes resolved commits between two of them. So the reloaded commits can have a gap. `Replica.reloadRows` keeps only the tab's earlier commits that precede the first reloaded one. Those in the gap never reach `onResolved`, so their receipts take no relayed outcome and start no timeout.

**Fix.** The reload keeps every earlier commit that the reloaded rows lack, in the order of their keys.

**Test.** "a reload resolves the commits that the successor has deleted between two pages" in `replica.test.ts` failed without the fix. `repro/sdk/resumed-owner-receipts-hang` (in commit 0f65a294) holds in 7 of 7 rounds, and so does its control.
