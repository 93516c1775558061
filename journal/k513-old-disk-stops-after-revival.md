# K513: an old disk never caught up after a revival

Status: partly fixed

**Found** by an independent tester of the archive.

**Symptom.** The replica stopped as a conflicting history, and the status asked for `accept-data-loss`. Script: `archive/old-disk-stops-after-revival`.

**Cause.** A snapshot had to continue each local store, or have it deleted.

**Fix.** It may also have revived the store after the replica's applied index, which the head now records. A revival that 0.4.0 has applied has no index, so a disk from before one still stops.

**Test.** `TestReplicaFromBeforeARevivalTakesTheWholeNewLog` in `internal/storage`.

**Expected failure.** `TestKnownBugReplicaFromBeforeARevivalOfVersion2Stops`.
