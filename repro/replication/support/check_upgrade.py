#!/usr/bin/env python3
"""Joined nodes move and lose their disks during a rolling upgrade.

Usage: PREVIOUS_BINARY=path/to/lineal check_upgrade.py CHECKOUT
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from cluster import Node, PromiseViolation, Scenario, run_scenario, start_cluster, wait_until, wait_until_healthy
from joining import change_peer_port, join_cluster


def move_and_wipe_node(scenario: Scenario, node: Node, nodes: list[Node]) -> None:
    change_peer_port(node, scenario.allocate_port(), nodes)
    wait_until_healthy(nodes)
    node.kill_process()
    node.wipe_disk()
    node.start_process()
    node_id = wait_until(node.get_node_status, 30, f"{node.name} answers")["node_id"]
    if node_id != node.node_id:
        raise PromiseViolation(f"{node.name} keeps its ID", f"it has the ID {node_id}")
    wait_until_healthy(nodes)
    time.sleep(2)  # The node stores the placement.


def check_upgrade(scenario: Scenario) -> str:
    current_binary, previous_binary = scenario.binary_path, os.environ["PREVIOUS_BINARY"]
    scenario.binary_path = previous_binary
    nodes = start_cluster(scenario.create_cluster(3, 8))
    binaries = {scenario.create_node(4): previous_binary, scenario.create_node(5): current_binary}
    for node, scenario.binary_path in binaries.items():
        join_cluster(node, nodes)
        move_and_wipe_node(scenario, node, nodes)
    for node in nodes[:3]:
        node.terminate_process()
        node.start_process()
        wait_until_healthy(nodes)
    for scenario.binary_path in previous_binary, current_binary, current_binary:
        move_and_wipe_node(scenario, nodes[3], nodes)
    return "all nodes kept their IDs"


if __name__ == "__main__":
    run_scenario(check_upgrade)
