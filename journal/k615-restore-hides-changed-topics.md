# K615: a restore hides an import with other topics from a device

Status: fixed

**Found** by an independent tester of the changes to devices and the rebase queue.

**Symptom.** A device with a topic syncs and closes. Export its store, give an event that topic, and import the file into a new cluster. Restore a backup of that into a third cluster, and open the device there. The device is `live` without the event, and its new receipt prevents any later check. 3 of 3 runs. The Go SDK behaves alike. 0.4.0 has no check.

**Cause** (commit e93f1b4f). The check of fdd23af2 is skipped for a cursor within the store's cut, at `internal/server/gateway/selection.go:56`. A cut describes only the latest change of generation, and the device's receipt may be of any earlier one.

**Script.** `app-patterns/restore-hides-changed-topics`

**Fix.** The node scans for every receipt of another generation. A sound shortcut would need the chain of all generations, in backups too.

**Cost.** After a restore or an accepted loss, each device with topics causes one scan beside its delivery, which may read evicted blocks.

**Test.** `TestDeviceNoticesAnImportWithOtherTopicsAfterARestore`. With a scan forced at every connection, the Go SDK's and the gateway's tests showed no false mismatch.
