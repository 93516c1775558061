"""A cluster with failure domains, two of whose nodes share one."""

import time

from cluster import Ledger, Node, Scenario, SetupError, start_cluster, wait_until_excluded

# The controller plans every second, and no earlier than 4 s after its election.
PLANNING_SECONDS = 8


def create_domain_cluster(scenario: Scenario, partition_count: int) -> list[Node]:
    """Returns the nodes 1 to 4 in the domains a, b, c and a, not started."""
    nodes = [scenario.create_node(node_id) for node_id in range(1, 5)]
    peers = ",".join(f"{node.node_id}={node.peer_address}@{domain}" for node, domain in zip(nodes, "abca"))
    for node in nodes:
        node.flags = ["--node-id", str(node.node_id), "--peers", peers, "--partition-count", str(partition_count)]
    return nodes


def start_drain_during_outage(scenario: Scenario, ledger: Ledger, flags: list[str]) -> list[Node]:
    """Starts a cluster, kills node 2, and drains node 1 unless this is the control."""
    nodes = create_domain_cluster(scenario, 16)
    for node in nodes:
        node.flags += flags
    start_cluster(nodes)
    ledger.push_rounds(nodes[0], "first", 1)
    nodes[1].kill_process()
    wait_until_excluded(nodes[1], [nodes[0]])
    drain = None if scenario.is_control else nodes[2].start_admin_command("drain", "1")
    time.sleep(PLANNING_SECONDS)
    if drain and drain.poll():
        raise SetupError(f"admin drain failed: {drain.communicate()[0].decode()}")
    return nodes
