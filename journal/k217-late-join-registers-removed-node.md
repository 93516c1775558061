# K217: a paused node executed an abandoned join, and registered a removed node again

Status: fixed

**Found** by a developer who looked for the mistake of [K200](k200-abandoned-admin-request-executes.md) in other requests. The first address of `--join` was that of a paused node. The new node joined through the second, and was drained and removed. When the paused node resumed, the cluster had another active node at the removed one's address, in 2 of 2 runs. Without the pause, it had none.

**Cause.** The request waited in the paused node's socket, and equalled that of a new node with the same address.

**Fix.** A joining node first asks for the version of the receiver's map, and sends it as the `base_version` of K200.

**Test.** `TestLateJoinDoesNotRegisterARemovedNodeAgain` failed without the fix.

**Rerun.** No node was added in 2 of 2 runs. A node joined a cluster of 0.2.0, and the reverse.

**Cost.** One more connection for each attempt to join.
