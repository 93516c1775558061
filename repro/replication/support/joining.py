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


def change_peer_port(node: Node, peer_port: int, members: list[Node]) -> None:
    """Restarts node, and waits until the placement lists its address."""
    node.terminate_process()
    node.peer_port = peer_port
    node.start_process()

    def is_listed() -> bool:
        placement = members[0].get_json("/v1/admin/placement") or {"nodes": []}
        return any(member["id"] == node.node_id and member["peer_address"] == node.peer_address for member in placement["nodes"])

    wait_until(is_listed, 30, f"the placement lists {node.name} at {node.peer_address}")
    wait_until(node.is_ready, 30, f"{node.name} is ready")


def get_listed_disk_id(member: Node, node_id: int) -> str | None:
    placement = member.get_json("/v1/admin/placement") or {"nodes": []}
    return next((listed.get("disk_id") for listed in placement["nodes"] if listed["id"] == node_id), None)
