"""Checks that the replicas of a faulty node are rebuilt after --rebuild-delay (R10)."""

import subprocess
import time
from collections.abc import Callable

from cluster import Ledger, Node, PromiseViolation, Scenario, build_store_ids, start_cluster

REBUILD_DELAY_SECONDS = 15
FAULT_SECONDS = 3 * REBUILD_DELAY_SECONDS


def start_rebuilding_cluster(scenario: Scenario) -> list[Node]:
    nodes = scenario.create_cluster(4, 16)
    for node in nodes:
        node.flags += ["--rebuild-delay", f"{REBUILD_DELAY_SECONDS}s"]
    return start_cluster(nodes)


def stall_disk(node: Node) -> subprocess.Popen[bytes]:
    """Returns the process that holds the syncs of node until it is killed."""
    command = ["strace", "-f", "-p", str(node.process.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=100s"]
    return node.scenario.start_child(command, subprocess.DEVNULL)


def check_rebuild(scenario: Scenario, inject_fault: Callable[[Node], None]) -> str:
    """inject_fault gets a member of the metadata group, and must return after FAULT_SECONDS."""
    nodes, ledger = start_rebuilding_cluster(scenario), Ledger(build_store_ids(48))
    ledger.push_rounds(nodes[1], "before", 1)
    inject_fault(nodes[0])
    nodes[0].kill_process()
    time.sleep(4)  # Groups exclude a silent node after 3 s.
    nodes[2].kill_process()
    failure_count = len(ledger.store_ids) - ledger.try_push_round(nodes[1], "after", timeout=5)
    if failure_count > 0:
        raise PromiseViolation("after three rebuild delays, every store survives another failure", f"{failure_count} of {len(ledger.store_ids)} stopped")
    return "every store survived another failure"
