# K595: `admin add` with a member's address moves that member to another failure domain

Status: fixed

**Found** by an independent tester of the core. After `lineal admin add ADDRESS --failure-domain d` with the address of a running node, partitions moved to two nodes of one real domain. Without that domain, 24 of 40 stores refused pushes.

**Script.** `core/add-changes-failure-domain`.

**Cause.** `admitNode` took a request without a node ID for a repetition if the join IDs were equal, and both are 0 for an operator and an initial node. The node did not correct the map, because it ignored its own domain in `--peers`.

**Fix.** A request without either ID is a repetition only if it changes nothing, and is otherwise refused. A node reports its domain from `--peers`, as the help of `--failure-domain` says.

**Cost.** To correct the domain of a registered node, `admin add` needs `--node-id`. A node that once ran with another `--failure-domain`, and runs without it, returns to the domain in `--peers`.

**Tests.** `TestAdditionWithoutAnIDChangesNoMember` and `TestNodeTakesItsFailureDomainFromPeers` fail without the fix. The script holds with and without its control.
