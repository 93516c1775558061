#!/usr/bin/env python3
"""Grows a history to many times --local-history-size on three nodes, with an S3 server that has 30 ms of delay.

Prints the disks and the memory after each step, and then the cost of cold reads, of a retry and of replacing a node.
Needs bin/lineal (make) and bin/s3server (go build -o bin/ ./bench/s3server).
"""

import argparse
import concurrent.futures
import json
import os
import pathlib
import random
import re
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from typing import Any

BIN_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent / "bin"
DEVICE_COUNT = 200

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--port", type=int, default=17400, help="first of 100 ports")
parser.add_argument("--local-history-size", default="96MiB", help="empty to keep all history")
parser.add_argument("--store-count", type=int, default=1)
parser.add_argument("--step-count", type=int, default=10)
parser.add_argument("--step-events", type=int, default=400_000, help="events of all stores in each step")
arguments = parser.parse_args()


def get_url(node_index: int) -> str:
    return f"http://127.0.0.1:{arguments.port + node_index}"


def read_metric(node_index: int, name: str) -> float:
    match = re.search(rf"\n{name} (\S+)", urllib.request.urlopen(get_url(node_index) + "/metrics").read().decode())
    return float(match.group(1)) if match else 0


def read_written_bytes(pid: int) -> int:
    return int(re.findall(r"^write_bytes: (\d+)", pathlib.Path(f"/proc/{pid}/io").read_text(), re.MULTILINE)[0])


def run_lineal(*words: str, input_text: str = "") -> str:
    return subprocess.run([BIN_DIRECTORY / "lineal", *words], input=input_text, text=True, check=True, capture_output=True).stdout


def print_sizes(label: str) -> None:
    names = {"disk": "lineal_disk_used_bytes", "local history": "lineal_local_history_bytes", "memory": "process_resident_memory_bytes"}
    print(label, *(f"{text} {[int(read_metric(index, name)) >> 20 for index in range(3)]}" for text, name in names.items()), "MiB", flush=True)


def import_step(store_index: int, counters: list[int]) -> None:
    after_seq, lines = sum(counters), []
    for _ in range(arguments.step_events // arguments.store_count):
        device = random.randrange(len(counters))
        counters[device] += 1
        data = f'{{"reading":"{os.urandom(100).hex()}","note":"the usual text of an event"}}'
        lines.append(f'{{"client_id":"device-{device}","id":"e.{counters[device]}","type":"t","data":{data},"conflict_keys":["job/{random.randrange(100 * len(counters))}"]}}\n')
    run_lineal("import", f"store-{store_index}", "--after-seq", str(after_seq), input_text="".join(lines))


def time_request(path: str, body: dict[str, object] | None = None) -> tuple[float, int]:
    """Returns the duration in ms and the HTTP status."""
    request = urllib.request.Request(get_url(0) + path, json.dumps(body).encode() if body else None, {"Content-Type": "application/json"})
    start = time.monotonic()
    try:
        with urllib.request.urlopen(request) as response:
            response.read()
            status = response.status
    except urllib.error.HTTPError as error:
        status = error.code
    return 1000 * (time.monotonic() - start), status


def measure_reads(head_seq: int) -> None:
    count = head_seq // (2 * arguments.step_count)
    for node_index in range(3):
        for label, after_seq in ("cold", 3 * node_index * count), ("warm", head_seq - count):
            start = time.monotonic()
            command = [str(BIN_DIRECTORY / "lineal"), "export", "store-0", f"--after-seq={after_seq}", f"--until-seq={after_seq + count}", "--url", get_url(node_index)]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            print(f"{label} export of {count} events: {time.monotonic() - start:.2f} s")


def measure_outage(server: subprocess.Popen[bytes], head_seq: int) -> None:
    """Times pushes and warm reads of a store while 64 cold reads and retries of it wait for an archive that hangs."""
    path = "/v1/stores/store-0/events"

    def push_event(client_id: str, event_id: str) -> tuple[float, int]:
        return time_request(path, {"client_id": client_id, "base_seq": 0, "events": [{"id": event_id, "type": "t", "data": 1, "conflict_keys": []}]})

    def print_warm_requests(label: str) -> None:
        pushes = [push_event("backend", os.urandom(8).hex()) for _ in range(100)]
        reads = [time_request(f"{path}?after_seq={head_seq - random.randrange(100, 2000)}&limit=50") for _ in range(100)]
        for name, results in ("pushes", pushes), ("warm reads", reads):
            durations = [duration for duration, _ in results]
            print(f"{label}: {name} median {statistics.median(durations):.1f} ms, max {max(durations):.1f} ms, statuses {sorted({status for _, status in results})}")

    print("retry of an old ID with other data: %.0f ms, status %d" % push_event("device-1", "e.2"))
    print_warm_requests("healthy archive")
    server.send_signal(signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor(64) as threads:
        cold = [threads.submit(time_request, f"{path}?after_seq={random.randrange(head_seq // 2, head_seq * 3 // 4)}&limit=50") for _ in range(48)]
        cold += [threads.submit(push_event, "device-2", f"e.{head_seq * 2 // 3 // DEVICE_COUNT + index}") for index in range(16)]
        time.sleep(0.5)
        print_warm_requests("hanging archive")
    server.send_signal(signal.SIGCONT)
    print(f"cold requests: at most {max(task.result()[0] for task in cold):.0f} ms, statuses {sorted({task.result()[1] for task in cold})}")


def replace_node(node: dict[str, Any]) -> subprocess.Popen[bytes]:
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(node["data_dir"])
    start, process = time.monotonic(), subprocess.Popen(node["command"], stderr=subprocess.DEVNULL)
    time.sleep(1)
    while json.load(urllib.request.urlopen(get_url(0) + "/v1/admin/cluster")).get("problems"):
        time.sleep(0.1)
    print(f"an empty node is healthy after {time.monotonic() - start:.1f} s, and has written {read_written_bytes(process.pid) >> 20} MiB")
    return process


def run_benchmark(directory: pathlib.Path, processes: list[subprocess.Popen[bytes]]) -> None:
    address = f"127.0.0.1:{arguments.port + 99}"
    os.environ.update(AWS_ENDPOINT_URL_S3=f"http://{address}", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY="bench")
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", LINEAL_URL=get_url(0))
    processes.append(subprocess.Popen([BIN_DIRECTORY / "s3server", "-listen", address], stderr=subprocess.DEVNULL))
    flags = ["--partition-count=16", "--archive=s3://lineal/bench", "--archive-interval=2s", "--memory-budget=1GiB"]
    if arguments.local_history_size:
        flags.append(f"--local-history-size={arguments.local_history_size}")
    processes.append(subprocess.Popen([BIN_DIRECTORY / "lineal", "dev", "--data-dir", directory, f"--port={arguments.port}", "--", *flags], stdout=subprocess.DEVNULL))
    while not (directory / "cluster.json").exists():
        if processes[-1].poll() is not None:
            raise SystemExit("lineal dev has exited")
        time.sleep(0.1)
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    counters = [[0] * max(DEVICE_COUNT // arguments.store_count, 5) for _ in range(arguments.store_count)]
    for step in range(arguments.step_count):
        with concurrent.futures.ThreadPoolExecutor(4) as threads:
            list(threads.map(import_step, range(arguments.store_count), counters))
        time.sleep(2)
        print_sizes(f"step {step + 1}:")
    time.sleep(40)
    print_sizes("idle:")
    print(run_lineal("verify", "s3://lineal/bench").splitlines()[0])
    print("written to each disk:", [read_written_bytes(node["pid"]) >> 20 for node in nodes], "MiB")
    head_seq = sum(counters[0])
    if arguments.store_count == 1:
        measure_reads(head_seq)
        measure_outage(processes[0], head_seq)
    processes.append(replace_node(nodes[2]))
    time.sleep(3)
    print_sizes("after the replacement:")
    command = [str(BIN_DIRECTORY / "lineal"), "export", "store-0", f"--until-seq={head_seq}", "--url", get_url(2)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as export:
        event_count = sum(1 for _ in export.stdout or ())
    if event_count != head_seq:
        raise SystemExit(f"the export has {event_count} events, expected {head_seq}")


with tempfile.TemporaryDirectory() as temporary_directory:
    started: list[subprocess.Popen[bytes]] = []
    try:
        run_benchmark(pathlib.Path(temporary_directory), started)
    finally:
        for process in reversed(started):
            process.send_signal(signal.SIGCONT)
            process.terminate()
            process.wait()
