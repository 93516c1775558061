# Can a view snapshot outlive its history?

This was a suspicion from reading: snapshots are files beside the database, so they survive a restore into the same directories and an accepted loss.

**The snapshot does not.** A node compares a manifest's cursor with the store's hash chain when it is published and whenever it is served, and a device checks it again before it installs the view. `TestViewSnapshotDoesNotOutliveItsHistory` keeps the files through a loss of every log, and passed without any change.

**The outcomes could.** A device that installs a snapshot asks which of its pending events it includes. Any replica whose head had reached the snapshot's sequence number answered, so one that still held the lost history could report an event that the new history lacks. A replica now compares the cursor's hash first. `TestReplicaOfAnotherHistoryReportsNoOutcomes` covers that; the case was not reproduced on a running cluster.

**Cost.** One block read for each request for outcomes.
