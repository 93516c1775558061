# K149: `assert-disk-current` did not end the wait of disks that are older than their peer files
Status: fixed

**Found by** an independent tester of replication. Three nodes were restored to copies from before a fourth had joined, which was gone. The status named neither the cause nor a remedy, and the command failed after 30 s. With a node ID it worked until the next restart.

**Cause.** The plan recognized a wait for a newer map only by a sole voter that awaits no node. The assertion also left the peer file's map version in force.

**Fix.** A replica reports that it awaits a map, and the status says so. An assertion that releases a replica removes the version from the file.

**Test.** `TestAssertionReleasesDisksThatAreOlderThanTheirPeerFiles` fails without the fix. The script holds with and without its control.
