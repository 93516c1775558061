# K406: a paused machine votes after its replacement, and events are lost

Status: open

**Found** by an independent tester of the fix of [K391](k391-replaced-disk-never-gets-placement.md). The machine of node 3 is paused, and the operator replaces it with the same flags and IP address. Node 2 and the replacement commit while node 1 is cut off. The replacement fails, and the paused machine resumes beside node 1. These two acknowledge a second history, and 60 acknowledged events are lost. When the network recovers, node 2 can panic with `can't leave a non-joint config`.

The two processes never run at once there. If they do, `/v1/admin/cluster` lists no problem, and one network partition has the same result. Without a network partition, one run with four restarts lost none of 6,898 events.

**Cause.** A replica compares its state with its peers' at a start, but a resumed one of three voters votes with the log that it had. Peers accept an earlier process again once its sequence number grows (`isObsolete` in `internal/core/replication/incarnation.go`), although they have heard its successor. `isReplacedBy` and `checkListedAddress` apply neither at the listed address nor to two configured IDs.

**Workaround.** Destroy a silent machine before you replace it.

**Tests.** `repro/replication/paused-machine-outlives-replacement` and `repro/replication/paused-machine-resumes-beside-replacement` fail, and hold with their controls. A first attempt held, because its network partition of 15 s ended before node 1's ARP entry expired.
