# K660: a partial restore opened a store whose deletion was in a lost pack

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** Push an event, wait for its upload, and delete the store. Remove the newest pack, and run `restore --allow-partial`. The store is open with its event, and the command named only the missing pack.

**Cause.** Only the heads in a run's index recorded a deletion. Without them, the store's head of an earlier run counted.

**Fix.** The manifest has a copy of each head with which an upload deletes an open store (`Run.deletions`), and a partial restore uses it. A repack drops the copies, because its condensed run has the heads too. [K666](k666-lost-manifest-loses-deletions.md) has the losses that this does not cover.

**Rejected.** Restoring no store whose latest head may be lost brings K584 back.

**Cost.** One head in the manifest for each deletion, until its run is repacked. The field is an addition, so the format version stays.

**Test.** `TestPartialRestoreKeepsADeletionWhosePackIsLost`.
