#!/usr/bin/env python3
"""Random permitted changes of addresses and disks under pushes. No node may exit or change its ID, and no event may be lost.

Usage: SEED=1 check_identity.py CHECKOUT
"""

import itertools
import os
import random
import shutil
import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster import (Ledger, Node, PromiseViolation, Scenario, build_store_ids, count_unreadable, is_cluster_healthy, log_step, poll_until, run_scenario,
                     start_cluster)
from joining import join_cluster

DURATION_SECONDS = 180


def apply_change(scenario: Scenario, change: str, node: Node, other: Node, copy_paths: dict[Node, str]) -> None:
    """node must be stopped, and other is stopped by a swap."""
    if change == "move":
        node.peer_port = scenario.allocate_port()
    elif change == "swap":
        other.kill_process()
        node.peer_port, other.peer_port = other.peer_port, node.peer_port
    elif change == "wipe":
        node.wipe_disk()
    elif node in copy_paths:
        node.restore_disk(copy_paths[node])
        shutil.rmtree(copy_paths.pop(node))
    else:
        copy_paths[node] = node.copy_disk()


def require_unchanged_ids(nodes: list[Node]) -> None:
    def is_settled() -> bool:
        placement = nodes[0].get_json("/v1/admin/placement") or {"nodes": []}
        return [listed["peer_address"] for listed in placement["nodes"]] == [node.peer_address for node in nodes] and is_cluster_healthy(nodes)

    has_ended = poll_until(lambda: not all(node.is_running() for node in nodes) or is_settled(), 50)
    for node in nodes:
        if (node.get_node_status() or {}).get("node_id") != node.node_id:
            raise PromiseViolation(f"{node.name} runs with its ID", node.read_log().splitlines()[-1])
    if not has_ended:
        raise PromiseViolation("the cluster is healthy within 50 s", nodes[0].list_problems())


def check_identity(scenario: Scenario) -> str:
    generator, nodes = random.Random(os.environ["SEED"]), start_cluster(scenario.create_cluster(3, 16))
    for node_id in 4, 5:
        join_cluster(scenario.create_node(node_id), nodes, 8)
    ledger, end_time = Ledger(build_store_ids(20)), time.monotonic() + DURATION_SECONDS

    def push_events() -> None:
        for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
            ledger.try_push_round(nodes[index % len(nodes)], f"event-{index}")
            time.sleep(0.3)

    writer = threading.Thread(target=push_events, daemon=True)
    writer.start()
    copy_paths: dict[Node, str] = {}
    change_count = 0
    while time.monotonic() < end_time:
        change, (node, other) = generator.choice(["move", "swap", "wipe", "copy or restore", "copy or restore"]), generator.sample(nodes, 2)
        log_step(f"{change}: {node.name}, {other.name}")
        generator.choice([node.kill_process, node.terminate_process])()
        apply_change(scenario, change, node, other, copy_paths)
        for stopped in itertools.filterfalse(Node.is_running, (node, other)):
            stopped.start_process()
        require_unchanged_ids(nodes)
        time.sleep(2)  # All nodes get the placement that lists the disk.
        change_count += 1
    writer.join()
    logs = ledger.read_logs(nodes[0], 20)
    if (lost_events := ledger.list_lost_events(logs)) or count_unreadable(logs):
        raise PromiseViolation("all acknowledged events are readable", f"{len(lost_events)} are lost, and {count_unreadable(logs)} stores are unreadable")
    return f"{change_count} changes kept all IDs and {len(ledger.acknowledgements)} events"


if __name__ == "__main__":
    run_scenario(check_identity)
