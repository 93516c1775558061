"""Gives one of three nodes a history that conflicts with that of the other two."""

import os
import shutil
import signal
import time

from cluster import Node, PromiseViolation, Scenario, is_cluster_healthy, log_step, wait_until

STORE_ID = "crew-7"
SHARED_EVENT_COUNT, LOST_EVENT_COUNT, REUSED_EVENT_COUNT = 2, 20, 5
ACCEPT_ARGUMENTS = ("admin", "accept-data-loss", "--yes")


def create_nodes_with_volumes(scenario: Scenario) -> list[Node]:
    """The parent of each data directory stands for a volume, which holds the peer file and the watermark file too."""
    nodes = scenario.create_nodes(3, 1)
    for node in nodes:
        os.mkdir(node.data_directory)
        node.data_directory = os.path.join(node.data_directory, "data")
    return nodes


def commit_events(node: Node, prefix: str, event_count: int) -> None:
    for index in range(event_count):
        wait_until(lambda: node.push_event(STORE_ID, f"{prefix}-{index}")[0] == 200, 20, f"{prefix}-{index} is acknowledged")


def has_conflict(node: Node) -> bool:
    return any("have had events that the other replicas lack" in problem and "partitions" in problem for problem in node.list_problems())


def create_conflict(scenario: Scenario, nodes: list[Node]) -> None:
    """Nodes 1 and 2 return to old copies and accept pushes. Node 3 then starts with the newer history."""
    commit_events(nodes[0], "shared", SHARED_EVENT_COUNT)
    for node in nodes[:2]:
        node.process.send_signal(signal.SIGSTOP)
    for node in nodes[:2]:
        shutil.copytree(os.path.dirname(node.data_directory), os.path.dirname(node.data_directory) + ".snapshot")
    for node in nodes[:2]:
        node.process.send_signal(signal.SIGCONT)
    commit_events(nodes[0], "lost", LOST_EVENT_COUNT)
    wait_until(lambda: (nodes[2].get_json(f"/v1/stores/{STORE_ID}/head?local=true") or {}).get("head_seq") == SHARED_EVENT_COUNT + LOST_EVENT_COUNT,
               10, "node 3 has all events")
    time.sleep(1)
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    for node in nodes:
        node.stop_process(signal.SIGKILL)
    for node in nodes[:2]:
        volume_path = os.path.dirname(node.data_directory)
        shutil.rmtree(volume_path)
        os.rename(volume_path + ".snapshot", volume_path)
        node.start_process()
    wait_until(lambda: scenario.run_lineal(nodes[:2], "admin", "assert-disk-current")[0] == 0 and nodes[0].push_event(STORE_ID, "reused-0")[0] == 200,
               30, "the old copies accept a push")
    commit_events(nodes[0], "reused", REUSED_EVENT_COUNT)
    nodes[2].start_process()
    wait_until(lambda: has_conflict(nodes[0]), 20, "the status reports a conflicting history")
    log_step("node 3 has a conflicting history")


def accept_loss(scenario: Scenario, nodes: list[Node]) -> None:
    output = wait_until(lambda: (result := scenario.run_lineal(nodes, *ACCEPT_ARGUMENTS))[0] == 0 and result[1], 20, "accept-data-loss succeeds")
    log_step(f"accept-data-loss: {output}")
    wait_until(lambda: is_cluster_healthy(nodes), 30, "the cluster is healthy")


def check_reused_number(node: Node) -> str:
    """Reads as a client that has seen only the shared events and the first three lost ones."""
    saved_seq = SHARED_EVENT_COUNT + 3
    status, body = wait_until(lambda: (result := node.send_request("GET", f"/v1/stores/{STORE_ID}/events?after_seq={saved_seq}"))[0] not in (0, 503) and result,
                              10, "the read is answered")
    if status == 200:
        raise PromiseViolation(f"after_seq={saved_seq}, a number of the lost history, gets cursor_required",
                               f"status 200 with {[event['id'] for event in body['events']]}, so the reader skips reused-0 to reused-2")
    return f"after_seq={saved_seq} gets {body['error']['code']}"
