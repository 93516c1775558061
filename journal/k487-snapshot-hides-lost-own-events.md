# K487: after a first sync from a snapshot, a recovery neither pushes nor counts the client's earlier events

Status: open

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** After a backup, a phone commits 20 events. The app is reinstalled with the same client ID, and syncs from a snapshot (`isViewShared`). The cluster is restored from the backup, and the phone calls `recover()`. None is in the log, and `unrecoverableCount` and `unresolvedCount` are 0.

**Script.** `repro/connectors/snapshot-hides-lost-own-events`. Without `isViewShared`, all 20 return.

**Cause.** A snapshot's installation looks up only the pending IDs (`sdk/client/src/store/snapshot-loader.ts:276`; in Go, by reading, `client/snapshotdownload.go:104`). Own events in the skipped range reach neither the own log nor its discarded range. Those in the retained tail are ignored as well (`replica.ts:309`), and the recovery then deletes that last copy.
