# K360: the receipts of a resumed owner tab never settle

Status: open

**Found** by an independent tester of the clients, with a checker of three Chromium tabs that were paused and reopened at random. Release 0.2.0 has it too.

**Symptom.** A former owner resumed while its successor uploaded a backlog. 348 of its 1,500 receipts never settled, with no error. The log had every event.

**Cause.** `IndexedDatabase.runBatch` reads 128 rows in each transaction, and the successor deletes resolved commits between two of them. So the reloaded commits can have a gap. `Replica.reloadRows` keeps only the tab's earlier commits that precede the first reloaded one. Those in the gap never reach `onResolved`, so their receipts take no relayed outcome and start no timeout.

**Fix.** None was attempted.

**Test.** [`repro/sdk/resumed-owner-receipts-hang`](../repro/sdk/resumed-owner-receipts-hang/README.md).
