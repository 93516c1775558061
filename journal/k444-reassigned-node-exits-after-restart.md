# K444: a node with a reassigned ID exits after an immediate restart

Status: fixed

**Fixed** by [stated identity](stated-identity.md). The join fixes the directory's epoch, so nothing depends on its first report. `TestReplacementMovesFreelyAndStopsTheEarlierDirectory` shows it. The rest of this file describes 0.3.0.

**Found** by an independent tester of the fix of [K407](k407-damaged-container-cannot-start.md). A node gets its ID at a new address on an empty disk, is killed right after that join, and restarts at another address. It exits with "the node ID belongs to another data directory", although it has the current directory (R12). No lost event was shown.

**Cause.** `reassignID` in `internal/core/placement/identity.go` lists `unreportedDiskID` until the node's first report. That matches no disk, so `isReplacedBy` also refuses the disk that has joined.

**Workaround.** By reading, start the node at the listed address, or empty its directory again.

**Test.** `repro/replication/reassigned-node-exits-after-restart` failed in 2 of 3 runs, and held in 3 of 3 with its control.
