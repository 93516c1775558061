"""The steps that return a grown node to a snapshot of its volume from before the growth."""

import glob
import os
import shutil
import signal
import time

from cluster import Node, PromiseViolation, SetupError, is_cluster_healthy, log_step, poll_until, wait_until

STORE_ID = "crew"


def push_until_acknowledged(node: Node, event_id: str, timeout: float) -> int | None:
    """Returns the sequence number of event_id, or None after timeout seconds."""

    def push_once() -> int | None:
        status, body = node.push_event(STORE_ID, event_id)
        return body["results"][0]["seq"] if status == 200 else None

    return poll_until(push_once, timeout)


def snapshot_single_node(node: Node) -> None:
    """Runs node alone, commits one event, stops it and copies its data directory."""
    node.flags = ["--partition-count", "4"]
    node.start_process()
    if not push_until_acknowledged(node, "before-growth", 20):
        raise SetupError("the single node acknowledged no event")
    node.stop_process()
    shutil.copytree(node.data_directory, node.data_directory + "-snapshot")


def grow_cluster(members: list[Node]) -> None:
    """Starts members, and waits until each holds replicas and none moves."""
    for node in members:
        node.start_process()

    def is_grown() -> bool:
        status = members[0].get_json("/v1/admin/cluster") or {"nodes": []}
        return sum(1 for node in status["nodes"] if node["assigned_replica_count"]) == len(members) and is_cluster_healthy(members)

    wait_until(is_grown, 40, "the cluster has grown")
    time.sleep(3)
    wait_until(is_grown, 20, "the moves have ended")
    log_step(f"the cluster has {len(members)} nodes")


def erase_volume(node: Node) -> None:
    shutil.rmtree(node.data_directory)
    for path in glob.glob(node.data_directory + ".peers*"):
        os.remove(path)


def check_old_disk(members: list[Node], new_nodes: list[Node]) -> str:
    """Commits an event and kills members. The first of them then starts on its snapshot beside new_nodes, and later the others."""
    first = members[0]
    if not (seq := push_until_acknowledged(first, "after-growth", 20)):
        raise SetupError("the grown cluster acknowledged no event")
    for node in members:
        node.stop_process(signal.SIGKILL)
    erase_volume(first)
    os.rename(first.data_directory + "-snapshot", first.data_directory)
    for node in [first, *new_nodes]:
        node.start_process()
    log_step("node 1 runs on its snapshot")
    second_seq = push_until_acknowledged(first, "on-old-disk", 10)
    for node in members[1:]:
        node.start_process()
    time.sleep(5)
    page = poll_until(lambda: first.get_json(f"/v1/stores/{STORE_ID}/events"), 15)
    event_ids = [event["id"] for event in page["events"]] if page else None
    if second_seq == seq or (event_ids is not None and "after-growth" not in event_ids):
        raise PromiseViolation(f"after-growth keeps seq {seq}", f"on-old-disk was acknowledged with seq {second_seq}, and the log is {event_ids}")
    if event_ids is None:
        raise SetupError("the store is unreadable after all members have returned")
    return f"the log is {event_ids}"
