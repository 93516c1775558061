"""Starts a cluster on release 0.2.0, and upgrades it. PREVIOUS_BINARY may name a build of that release."""

import os
import subprocess
import time

from cluster import Node, Scenario, start_cluster, wait_until_healthy
from joining import change_peer_port, join_cluster

RELEASED_COMMIT = "0ceb210"


def build_released_binary(scenario: Scenario) -> str:
    if binary_path := os.environ.get("PREVIOUS_BINARY"):
        return binary_path
    source_directory = os.path.join(scenario.directory, RELEASED_COMMIT)
    os.mkdir(source_directory)
    archive = subprocess.run(["git", "-C", scenario.checkout, "archive", RELEASED_COMMIT], check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
    subprocess.run(["go", "build", "-trimpath", "-o", "lineal", "./cmd/lineal"], cwd=source_directory, env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    return os.path.join(source_directory, "lineal")


def upgrade_cluster_with_moved_seed(scenario: Scenario) -> tuple[list[Node], int]:
    """Returns four nodes and the former peer port of node 1, the seed of node 4. It moves before the upgrade, or in a control after it."""
    current_binary, scenario.binary_path = scenario.binary_path, build_released_binary(scenario)
    nodes = start_cluster(scenario.create_cluster(3, 8))
    join_cluster(scenario.create_node(4), nodes)
    former_port = nodes[0].peer_port
    if not scenario.is_control:
        change_peer_port(nodes[0], scenario.allocate_port(), nodes)
    scenario.binary_path = current_binary
    for node in nodes:
        node.terminate_process()
        node.start_process()
        wait_until_healthy(nodes)
    if scenario.is_control:
        change_peer_port(nodes[0], scenario.allocate_port(), nodes)
    time.sleep(3)  # All nodes store the placement.
    return nodes, former_port
