"""Clusters with an archive in a directory."""

import os
import subprocess

from cluster import Node, Scenario, log_step, require, start_cluster


def get_archive_directory(scenario: Scenario) -> str:
    return os.path.join(scenario.directory, "archive")


def start_archived_cluster(scenario: Scenario, partition_count: int = 4, interval: str = "15s", node_count: int = 3) -> list[Node]:
    url = "file://" + get_archive_directory(scenario)
    return start_cluster(scenario.create_cluster(node_count, partition_count, "--archive", url, "--archive-interval", interval))


def run_command(node: Node, *arguments: str) -> tuple[int, str]:
    """Returns the exit status and the output of a command against node."""
    process = node.scenario.start_lineal([*arguments, "--url", node.url], subprocess.PIPE)
    output = " ".join(process.communicate(timeout=90)[0].decode().split())
    log_step(f"lineal {' '.join(arguments)}: exit {process.returncode}: {output[:300]}")
    return process.returncode, output


def delete_store(node: Node, store_id: str) -> None:
    exit_status, output = run_command(node, "admin", "delete-store", store_id, "--yes")
    require(exit_status == 0 and "may lack" not in output, f"the deletion or its upload has failed: {output}")


def restore_store(node: Node, store_id: str) -> int:
    """Returns the exit status."""
    return run_command(node, "restore", "file://" + get_archive_directory(node.scenario), "--store", store_id)[0]


def get_head_seq(node: Node, store_id: str) -> int:
    return require(node.get_json(f"/v1/stores/{store_id}/head"), f"{store_id} has no readable head")["head_seq"]
