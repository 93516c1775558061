# K224: a pending stream reports a confirmed event as dropped

Status: open

**Found** by an independent tester of the clients. On a device that has ever had 4,096 drops, a resumed stream got both `dropped` and `confirmed` for one event, in both SDKs. That took a restore of the device's file, or a `clientId` that replaced the random one.

**Cause.** `reportDrops` in `eventstream` takes a shown event that the device does not know for a forgotten drop if the list of drops is full, and a full list stays full. A restored file does not know a later commit. After a change of the client ID, the stream does not match the log's event with the shown one, because it compares only the current ID.

**Test.** [`repro/sdk/confirmed-event-reported-as-dropped`](../repro/sdk/confirmed-event-reported-as-dropped/README.md).
