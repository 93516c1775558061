# K406: a paused machine votes after its replacement, and events are lost

Status: fixed

**Found** by an independent tester of the fix of [K391](k391-replaced-disk-never-gets-placement.md). The machine of node 3 is paused, and the operator replaces it with the same flags and IP address. Node 2 and the replacement commit while node 1 is cut off. The replacement fails, and the paused machine resumes beside node 1. These two acknowledge a second history, and 60 acknowledged events are lost. When the network recovers, node 2 can panic with `can't leave a non-joint config`.

The two processes never run at once there. If they do, `/v1/admin/cluster` lists no problem, and one network partition has the same result. Without a network partition, one run with four restarts lost none of 6,898 events.

**Cause.** The comparison at a start covers what earlier processes of the node have done, and assumed that they have stopped. Nothing enforced that. Process IDs were random, so peers accepted an earlier process again once its sequence number grew. `isReplacedBy` and `checkListedAddress` apply neither at the listed address nor to two configured IDs.

**Fix.** Processes have ordered [generations](../internal/core/replication/generation.go) (`internal/core/replication/generation.go`). Peers store and pass on the highest one of each node, and ignore lower ones. A process that learns of a higher one exceeds it, and all its replicas compare again.

**Rejected designs.**

- A comparison after every long pause misses a machine that was cut off or whose clock stopped, and adds a wait to ordinary pauses.
- A record in each peer alone misses a peer that was wiped, and two of five that never heard the replacement.
- Storing a generation before the answer to a probe would make a restart wait for a peer's stalled disk.
- Ignoring every process of 0.2.0 once its node has had a generation would prevent a downgrade on an empty disk.
- A first version sent the generations in new fields of every envelope, and raised an idle node's traffic to 4,687 bytes/s, above the limit of 4,000. The generation now replaces the random ID, and idle envelopes omit the other fields.

**Tests.** `generation_test.go` in `internal/core/replication`: without the fix, all 32 cases of `TestReplacedProcessFormsNoMajority` and all 16 seeds of `TestRandomRoutesToTwoProcessesOfOneNode` fail. With it, 1,500 seeds pass. `spec/generation.pml` fails without any one of the rules. `repro/replication/paused-machine-outlives-replacement` and `repro/replication/paused-machine-resumes-beside-replacement` hold. A first script had held without the fix, because its network partition of 15 s ended before node 1's ARP entry expired.

**Limits.** Peers of 0.2.0 ignore no process. The model also fails if both peers restart without the replacement's generation, which takes two crashes before one sync ends, or two lost disks.

**Cost.** Each start of a node causes one synced write on every node. A start on an empty or old disk takes one more round trip if its clock is behind the node's last generation.

**In 0.4.0.** A peer's answer counts only once it has stored the generation, unless its disk has stalled for 0.5 s. The model then holds for two restarts. Requiring that of one peer only was not enough: the model still failed. What remains needs a stalled disk and two crashes during one comparison, or a lost disk beside the replaced one. A restart takes one more sync and about 10 ms.

## After 0.4.0: stalled disks

**Found** by an independent tester of durability. `durability/replaced-machine-forms-second-history` stalls the syncs of both peers while the replacement compares, and cuts their power. They forget the replacement, both processes vote, and 20 events are lost.

| Option | Result |
|---|---|
| Always wait for the peer's sync | Safe and simplest. Rejected: one stalled disk and one restart would stop a partition, and a node that answers pings is never excluded. `TestStartWithEarlierClockDoesNotWaitForDiskOfPeer` forbids that. |
| Wait for the sync of one peer | The earlier model failed. |
| An unstored answer counts only while the process that gave it runs | Chosen. |

The replacement can do nothing without a peer's synced vote or entry, which stores its generation. If a peer forgets it instead, that peer has restarted. Its new generation reaches the replacement before any message that could count, and the replacement compares again. Envelopes say whether the generation is stored, so a peer that has synced since restarts without that effect.

**Model.** The old assertion, that no peer counts a lower generation after a comparison, is false by design now. `spec/generation.pml` asserts what recovery needs instead: no process acts on an answer that the other has outdated. It holds for stalled disks, any number of restarts and one lost disk at a time (2.8 million states with generations up to 4; the test uses 8), and fails without any of its rules; discarding answers matters only for a disk that is lost during the comparison. A first version counted restarts, and did not finish in ten minutes with three. Two counterexamples of later versions lost a second disk before the other peer had synced what it knew, which the fault model excludes; `WITH_CONCURRENT_LOSSES` keeps them.

**Test.** `TestAnswersFromStalledDisksEndWithTheirProcesses` fails without the fix.

**Cost.** One more comparison on a node if a peer restarts whose disk has been stalled since that node's start. A field of the peer protocol has moved.
