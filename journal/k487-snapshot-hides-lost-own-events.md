# K487: after a first sync from a snapshot, a recovery neither pushes nor counts the client's earlier events

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** After a backup, a phone commits 20 events. The app is reinstalled with the same client ID, and syncs from a snapshot (`isViewShared`). The cluster is restored from the backup, and the phone calls `recover()`. None is in the log, and `unrecoverableCount` and `unresolvedCount` are 0.

**Script.** `connectors/snapshot-hides-lost-own-events`. Without `isViewShared`, all 20 return.

**Cause.** In both SDKs, a snapshot's installation looked up only the pending IDs. Own events in the skipped range reached neither the own log nor its discarded range.

**Options.** They were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| Keep the own events of the retained tail | That is 1 MiB of all clients' events, without topics, and counts nothing. |
| Read the skipped range with a `client_id` filter | A node would scan the whole backlog, archive included, for every device that takes a snapshot. |
| Read forward within the client's range | A backend with a fixed client ID and no storage would download all that it has ever written, at each start. |
| Count in the index, and read backward up to `recoverySize` | Chosen. |

**Fix.** `GET event-count` returns the number and the first and last `seq` of a client's events up to the snapshot's cursor. It reads that client's pages of the deduplication index. At first, the device read them backward before the installation, which caused [K662](k662-snapshot-waits-for-archive.md) and [K667](k667-snapshot-is-larger-than-log.md). It now stores the count with the snapshot, and [reads them in the background](own-event-backfill.md).

**Cost.** One more request for each snapshot, beside the parts. A reinstalled device downloads up to `recoverySize` plus one page, and a node scans the log between those events, 4 MiB for each request. A node without the endpoint makes the device read the log.

**Limits.** The index lists only IDs of the form `PREFIX.COUNTER`, which all SDKs assign, so an HTTP writer's other IDs under the device's client ID are not counted. Storages that already lack events are [K606](k606-released-storage-lacks-own-events.md).

**Tests.** `TestRecoveryAfterASnapshotPushesOrCountsTheEventsOfAnEarlierStorage`, and "recovers or counts the skipped events of its client" in `snapshots.test.ts`, found no event and a count of 0 without the fix. `TestEventsBeforeASnapshotAreReadableOffline` had asserted the fault, 50 own events of 650, and now expects all.
