"""Runs nodes in network namespaces on a bridge, so that two of them can have one IP address."""

import json
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from http.client import HTTPException
from typing import Any

from cluster import Ledger, Node, Scenario, log_step, start_cluster, wait_until, wait_until_healthy

PEER_PORT, CLIENT_PORT = 26001, 26002
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def enter_private_network() -> None:
    """Executes the script again in a new network namespace, or exits with status 2."""
    if os.environ.get("LINEAL_REPRO_NAMESPACE_PID") == str(os.getpid()):
        run_ip("link set lo up", "link add main up type bridge", "link add split up type bridge")
        return
    command = ["unshare", "--net"] + (["--map-root-user"] if os.geteuid() else [])
    if subprocess.run(" ".join([*command, "ip link add type veth"]), shell=True).returncode:
        print("SETUP FAILED: the script needs unshare, ip and the right to create network namespaces")
        sys.exit(2)
    os.execvpe("unshare", [*command, sys.executable, *sys.argv], {**os.environ, "LINEAL_REPRO_NAMESPACE_PID": str(os.getpid())})


def run_ip(*commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Machine(Node):
    """A node whose peer IP address depends on node_id. Clients use a separate link, which index identifies."""

    def __init__(self, scenario: Scenario, node_id: int, index: int) -> None:
        super().__init__(scenario, node_id, f"machine{index}")
        self.index = index
        os.mkdir(self.data_directory)
        self.data_directory = os.path.join(self.data_directory, "data")  # Machines must not share peer files.
        pid = scenario.start_child(["unshare", "--net", "sleep", "600"], subprocess.DEVNULL).pid
        wait_until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the namespace exists", 0.02)
        self.prefix = ("nsenter", f"--net=/proc/{pid}/ns/net")
        run_ip(f"link add peer{index} type veth peer name eth0 netns {pid}", f"link set peer{index} master main up",
               f"link add client{index} up type veth peer name eth1 netns {pid}", f"address add 10.2.{index}.1/24 dev client{index}")
        run_ip("link set lo up", "link set eth0 up", "link set eth1 up", f"address add 10.1.0.{node_id}/24 dev eth0",
               f"address add 10.2.{index}.2/24 dev eth1", prefix=self.prefix)

    @property
    def peer_address(self) -> str:
        return f"10.1.0.{self.node_id}:{PEER_PORT}"

    @property
    def url(self) -> str:
        return f"http://10.2.{self.index}.2:{CLIENT_PORT}"

    def start_process(self) -> None:
        command = [*self.prefix, self.scenario.binary_path, "serve", "--data-dir", self.data_directory, "--listen", self.url.removeprefix("http://"),
                   "--peer-address", self.peer_address, "--memory-budget", "1GiB", "--allow-unauthenticated-clients", "--allow-unauthenticated-peers"]
        with open(self.log_path, "ab") as log_file:
            self.process = self.scenario.start_child(command + self.flags, log_file)

    def send_request(self, method: str, path: str, body: Any = None, timeout: float = 8) -> tuple[int, Any]:
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method)
        try:
            with OPENER.open(request, timeout=timeout) as response:
                return response.status, json.load(response) if path.startswith("/v1/") else None
        except urllib.error.HTTPError as error:
            return error.code, None
        except (OSError, HTTPException) as error:
            return 0, repr(error)

    def attach_to_bridge(self, bridge: str) -> None:
        run_ip(f"link set peer{self.index} master {bridge}")

    def pause_machine(self) -> None:
        """Also silences the kernel, as the pause of a virtual machine does."""
        self.process.send_signal(signal.SIGSTOP)
        run_ip(f"link set peer{self.index} nomaster")

    def resume_machine(self, bridge: str = "main") -> None:
        self.attach_to_bridge(bridge)
        self.process.send_signal(signal.SIGCONT)


def replace_paused_machine(scenario: Scenario) -> tuple[list[Machine], Ledger]:
    """Returns nodes 1 and 2, the paused node 3, and its replacement, which has caught up."""
    first, second, paused, replacement = machines = [Machine(scenario, node_id, index) for index, node_id in enumerate([1, 2, 3, 3], 1)]
    peers = ",".join(f"{machine.node_id}={machine.peer_address}" for machine in machines[:3])
    for machine in machines:
        machine.flags = ["--node-id", str(machine.node_id), "--peers", peers, "--partition-count", "16"]
    replacement.attach_to_bridge("split")
    start_cluster(machines[:3])
    ledger = Ledger([f"store-{index}" for index in range(30)])
    ledger.push_rounds(first, "initial", 2)
    paused.pause_machine()
    time.sleep(6)
    replacement.attach_to_bridge("main")
    replacement.start_process()
    wait_until_healthy([first, second, replacement])
    ledger.push_rounds(first, "replaced", 2)
    log_step("the replacement has caught up")
    return machines, ledger
