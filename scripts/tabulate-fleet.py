#!/usr/bin/env python3
"""Prints where the time of a run of bench-fleet.sh went, as Markdown tables.

Usage: scripts/tabulate-fleet.py DIRECTORY
DIRECTORY holds every machine's output files, at any depth, and merged.json from "lineal-harness merge --report".
Profiles of nodes that are named cpu.LABEL.pprof add a table with one row for each LABEL.
"""
import csv
import gzip
import json
import re
import statistics
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, Iterable, Sequence

STAGE_NAMES = ("link down", "detection", "connecting", "upload", "download", "queue", "replication", "flush")
MACHINE_STATES = ("user_s", "system_s", "interrupt_s", "iowait_s", "stolen_s", "idle_s")
# A stack belongs to the first cause that matches one of its functions.
PROFILE_CAUSES = {
    "Garbage collection": r"gcBgMarkWorker|gcAssistAlloc|bgsweep|populate",
    "Disk calls": r"Fdatasync|Fsync|pwrite|pread|SyncFileRange|os\.\(\*File\)",
    "Sending": r"rawsocket\.sendVector|net\.\(\*netFD\)\.[wW]rite",
    "Receiving": r"rawsocket\.(receive|takeEvents)|net\.\(\*netFD\)\.Read|EpollCtl",
    "Scheduling": r"runtime\.(schedule|sysmon|futex|mcall)",
    "Computing": r"",
}


class Samples:
    """The cumulative counters in one TSV file."""

    def __init__(self, path: Path) -> None:
        with path.open() as file:
            self.rows = list(csv.DictReader(file, delimiter="\t"))

    def get_rate(self, column: str, start: float, end: float) -> float:
        """Skips decreases, which are restarts."""
        rows = [row for row in self.rows if row[column] and start - 2 <= float(row["unix_s"]) <= end + 2]
        increase = sum(max(0, float(new[column]) - float(old[column])) for old, new in zip(rows, rows[1:]))
        return increase / (float(rows[-1]["unix_s"]) - float(rows[0]["unix_s"])) if len(rows) > 1 else 0


@dataclass
class Generator:
    report: dict[str, Any]
    log: str
    machine: Samples

    def find_log_time(self, message: str) -> float:
        line = next(line for line in self.log.splitlines() if message in line)
        return datetime.strptime(line[:19], "%Y/%m/%d %H:%M:%S").replace(tzinfo=timezone.utc).timestamp()


@dataclass
class Phase:
    name: str
    start: float
    # Each generator that takes part, with the seconds that it needed.
    durations: list[tuple[float, Generator]]

    def get_quantile(self, share: float) -> float:
        return sorted(duration for duration, _ in self.durations)[round(share * (len(self.durations) - 1))]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(row) + " |")
    print()


def format_stages(buckets: list[dict[str, Any]], low_share: float, high_share: float) -> str:
    """Returns the mean milliseconds of each stage, for the samples between two quantiles of the latency."""
    total = sum(bucket.get("count", 0) for bucket in buckets)
    sums, lower_count = [0.0] * len(STAGE_NAMES), 0.0
    for bucket in filter(None, buckets):
        overlap = min(lower_count + bucket["count"], high_share * total) - max(lower_count, low_share * total)
        lower_count += bucket["count"]
        for side in ("writer_ms", "receiver_ms"):
            for index, milliseconds in enumerate(bucket.get(side, [])):
                sums[index] += max(0, overlap) / bucket["count"] * milliseconds / ((high_share - low_share) * total)
    stages = sorted(zip(sums, STAGE_NAMES), reverse=True)
    return ", ".join(f"{name} {mean:,.0f}" for mean, name in stages if mean >= 0.05 * sum(sums))


def print_requests(groups: dict[str, Any]) -> None:
    def format_quantiles(distribution: dict[str, float]) -> str:
        return f"{distribution['p50']:,.0f}; {distribution['p99']:,.0f}" if distribution.get("count") else ""

    print_table(["Group", "Limit: p50; p99", "Measured", "Stages of the middle 10%", "Of the slowest 1%"], [
        [name, format_quantiles(group["limit_ms"]), format_quantiles(group["latency_ms"]),
         format_stages(group["slowest"]["buckets"], 0.45, 0.55), format_stages(group["slowest"]["buckets"], 0.99, 1)]
        for name, group in groups.items()])


def list_phases(generators: list[Generator], load_start: float, load_end: float) -> list[Phase]:
    preload_start = min(generator.find_log_time("divided the stores") for generator in generators)
    catch_ups = [(group["catch_up_period"], generator) for generator in generators
                 for group in generator.report["groups"].values() if "catch_up_period" in group]
    phases = [Phase("Import", preload_start, [(generator.report["run"]["preload_s"], generator) for generator in generators])]
    if catch_ups:
        start_s = min(period["start_s"] for period, _ in catch_ups)
        phases.append(Phase("Storm", load_start + start_s, [(period["end_s"] - start_s, generator) for period, generator in catch_ups]))
    return [*phases, Phase("Drain", load_end, [(generator.report["run"]["drain_s"], generator) for generator in generators])]


def get_mean_rate(samples: Iterable[Samples], column: str, start: float, end: float) -> float:
    return statistics.mean(sample.get_rate(column, start, end) for sample in samples)


def format_machine_time(machines: list[Samples], processes: list[Samples], column: str, start: float, end: float) -> list[str]:
    user, system, interrupt, iowait, stolen, idle = (get_mean_rate(machines, state, start, end) for state in MACHINE_STATES)
    total = user + system + interrupt + iowait + stolen + idle
    cells = [f"{100 * cores / total:.0f}" for cores in (user, system + interrupt, iowait, stolen, idle)]
    return [*cells, f"{get_mean_rate(processes, column, start, end):.2f}" if processes else "", f"{user + system + interrupt:.2f}",
            *(f"{get_mean_rate(machines, name, start, end):.0f}" for name in ("sent_mib", "written_mib"))]


def format_outliers(pairs: list[tuple[float, Generator]], start: float, end: float) -> str:
    """Compares the tenth of the generators that have the highest values with the others."""
    ranked = [generator for _, generator in sorted(pairs, key=lambda pair: pair[0])]
    count = max(1, len(ranked) // 10)
    parts = ranked[-count:], ranked[:-count] or ranked
    cells = ["; ".join(f"{get_mean_rate([g.machine for g in part], state, start, end):.2f}" for part in parts) for state in ("idle_s", "stolen_s")]
    return " | ".join([*cells, "; ".join(f"{statistics.median(g.report['generator']['lag_ms']['p99'] for g in part):,.0f}" for part in parts)])


def print_profiles(directory: Path) -> None:
    rows = []
    for name in sorted({path.name for path in directory.rglob("cpu.*.pprof")}):
        paths = [str(path) for path in directory.rglob(name) if path.stat().st_size]
        traces = subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", *paths], capture_output=True, text=True, check=True).stdout
        milliseconds: Counter[str] = Counter()
        for stack in re.split(r"-+\+-+\n", traces)[1:]:
            if match := re.search(r"(\d+)ms ", stack):
                milliseconds[next(cause for cause, pattern in PROFILE_CAUSES.items() if re.search(pattern, stack))] += int(match[1])
        rows.append([f"{name.split('.')[1]}, {len(paths)} nodes", *(f"{100 * milliseconds[cause] / milliseconds.total():.0f}" for cause in PROFILE_CAUSES)])
    if rows:
        print_table(["Profile, %", *PROFILE_CAUSES], rows)


def print_tables(directory: Path) -> None:
    merged = json.loads((directory / "merged.json").read_text())
    generators = []
    for path in directory.rglob("generator.*.json.gz"):
        stem = str(path).removesuffix(".json.gz")
        generators.append(Generator(json.loads(gzip.decompress(path.read_bytes())), Path(stem + ".log").read_text(), Samples(Path(stem + ".machine.tsv"))))
    machine_paths = list(directory.rglob("node.*.machine.tsv"))
    node_machines = [Samples(path) for path in machine_paths]
    nodes = [Samples(Path(str(path).replace(".machine.tsv", ".tsv"))) for path in machine_paths]
    load_start = datetime.fromisoformat(merged["run"]["start_time"]).timestamp()
    measured_start, load_end = load_start + merged["run"]["warmup_s"], load_start + merged["run"]["duration_s"]
    phases = list_phases(generators, load_start, load_end)

    print_requests(merged["groups"])
    outlier_header = "Idle cores: last 10%; others | Stolen cores | Lag p99, ms"
    rows = [[f"{phase.name}, s", str(len(phase.durations)), *(f"{phase.get_quantile(share):.0f}" for share in (0.5, 0.9, 1)),
             format_outliers(phase.durations, phase.start, phase.start + phase.get_quantile(0.5))] for phase in phases]
    for name in merged["groups"]:
        phase = Phase(name, measured_start, [(g.report["groups"][name]["latency_ms"]["p99"], g) for g in generators if name in g.report["groups"]])
        rows.append([f"p99 of {name}, ms", str(len(phase.durations)), *(f"{phase.get_quantile(share):,.0f}" for share in (0.5, 0.9, 1)),
                     format_outliers(phase.durations, measured_start, load_end)])
    print_table(["Phase", "Generators", "Half", "90%", "Last", *outlier_header.split(" | ")], rows)

    first_fault = min((load_start + fault["at_s"] for fault in merged.get("faults", [])), default=load_end)
    periods = [(phase.name, phase.start, phase.start + phase.get_quantile(0.9), [g for _, g in phase.durations]) for phase in phases[:-1]]
    periods += [("Before the faults", measured_start, first_fault, generators), ("Whole load", measured_start, load_end, generators)]
    rows = []
    for name, start, end, members in periods:
        rows.append([f"{name}: nodes", *format_machine_time(node_machines, nodes, "node_cpu_s", start, end)])
        rows.append([f"{name}: generators", *format_machine_time([g.machine for g in members], [], "", start, end)])
    print_table(["Mean machine", "User, %", "Kernel", "Disk wait", "Stolen", "Idle", "Node's cores", "Busy cores", "Sent, MiB/s", "Written"], rows)
    print_profiles(directory)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print_tables(Path(sys.argv[1]))
