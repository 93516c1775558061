# K407: a joined node with a lost or damaged disk cannot start at a new address

Status: open

**Found** by an independent tester of the fix of [K397](k397-wiped-container-takes-other-id.md). Where addresses can change at a restart, the manual advises `--node-id` or a peer file. A node with `--join` and `--node-id` then exits after a lost or damaged disk. With only the peer file, it exits after a minute if its disk is damaged. No lost event was shown. Release 0.2.0 also refuses the empty disk, and the manual says that a node does not keep its ID through both changes at once.

**Cause.** `admitNode` in `internal/core/placement/requests.go` refuses a listed ID at another address. Only an initial node joins under its listed address. For `KindRebuild`, `Request.Check` in `internal/core/startup/request.go` ignores the peer file's ID at an unlisted address.

**Tests.** `repro/replication/damaged-container-cannot-start` fails, and holds with its control.
