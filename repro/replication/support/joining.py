"""Adds nodes with `--join`, and changes their peer addresses."""

from cluster import Node, wait_until, wait_until_healthy


def join_cluster(node: Node, members: list[Node], min_replica_count: int = 1) -> None:
    """Starts node with members[0] as its only seed, and appends it to members."""
    node.flags += ["--join", members[0].peer_address]
    node.start_process()
    wait_until(lambda: (status := node.get_node_status()) and status["replicas"]["total"] >= min_replica_count,
               60, f"{node.name} has {min_replica_count} replicas")
    members.append(node)
    wait_until_healthy(members)
