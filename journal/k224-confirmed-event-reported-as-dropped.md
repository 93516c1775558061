# K224: a pending stream reports a confirmed event as dropped

Status: fixed

**Found** by an independent tester of the clients. On a device that has ever had 4,096 drops, a resumed stream got both `dropped` and `confirmed` for one event, in both SDKs. That took a restore of the device's file, or a `clientId` that replaced the random one.

**Cause.** `reportDrops` in `eventstream` took a shown event that the device did not know for a forgotten drop if the list of drops was full, and a full list stays full. A restored file does not know a later commit. After a change of the client ID, the stream did not match the log's event with the shown one, because it compared only the current ID.

**Fix.** Beyond the latest 4,096 drops, a storage keeps the last drop of each ID prefix. An unknown event counts as dropped only if a later one of its prefix was dropped, which proves that this storage had it. TypeScript copies those drops from the rows that it deletes into the new row. A stream matches a generated event ID under any client ID.

Waiting for the head before reporting the drop was rejected: the push of the file's earlier copy may still be in flight.

**Test.** `TestRestoredDeviceReportsOnlyItsForgottenDrops`, `TestEventConfirmedUnderAnotherClientIDIsNotDropped` and `sdk/client/test/stream-drops.test.ts`.

**Cost.** A storage keeps one drop for good for each open that had any. If 0.2.0 has already forgotten all drops of a prefix, a cursor that still names one gets only its rollback.
