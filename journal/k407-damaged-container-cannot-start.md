# K407: a joined node with a lost or damaged disk cannot start at a new address

Status: fixed

**Found** by an independent tester of the fix of [K397](k397-wiped-container-takes-other-id.md). Where addresses can change at a restart, the manual advises `--node-id` or a peer file. A node with `--join` and `--node-id` then exits after a lost or damaged disk. With only the peer file, it exits after a minute if its disk is damaged. No lost event was shown. Release 0.2.0 also refuses the empty disk, and the manual says that a node does not keep its ID through both changes at once.

**Cause.** `admitNode` in `internal/core/placement/requests.go` refuses a listed ID at another address. Only an initial node joins under its listed address. For `KindRebuild`, `Request.Check` in `internal/core/startup/request.go` ignores the peer file's ID at an unlisted address.

**Fix.** A rebuild at an unlisted address is checked for the ID in the peer file. Without `--node-id`, the node then joins with a new ID, as an empty disk does. If the peer file names one member and the address another, the rebuild waits like the join; it used to be checked for the wrong node.

If `--node-id` and the peer file agree, the controller moves the ID to the new address (`reassignID`), under the conditions of a removal. The same map version lists a disk ID that matches no disk, so the earlier disk exits if it returns, although both have `--node-id`.

**Rejected.** Joining under the listed address, as an initial node does, would let the clone of a stopped machine run beside its original. Fencing the earlier disk without the conditions of a removal would lock out the last copies after a start with unmounted volumes.

**Limits.** Without the peer file, `--node-id` at a new address is still refused, because it cannot be told from a wrong flag. The node also needs its former address if a group cannot continue without it, or has fewer than three replicas. A seed or controller of 0.2.0 refuses as before, and a process of 0.2.0 does not exit on the earlier disk.

**Tests.** `TestConfiguredIDFollowsItsPeerFileToANewAddressAndDisk` and `TestDamagedNodeWithOnlyAPeerFileStartsAtANewAddress` fail without the fix. `TestIDIsReassignedOnlyOnceNoGroupNeedsTheEarlierDisk` covers the refusals. `repro/replication/damaged-container-cannot-start` holds with and without its control.

**Cost.** Each refused attempt raises the map's version, at most four times a second for a minute.
