#!/usr/bin/env bash
# Runs the depot on three nodes with or without bench/depot-schema.json, and prints the nodes' CPU time for each event.
# Usage: scripts/bench-schema.sh on|off FIRST-OF-100-PORTS ARGUMENTS-OF-lineal-harness-run...
set -euo pipefail
cd "$(dirname "$0")/.."
mode=$1 port=$2
shift 2
source scripts/dev-cluster.sh
directory=$(mktemp -d) cluster_pid=''
trap 'kill $cluster_pid; wait; rm -rf "$directory"' EXIT
start_dev_cluster bin/lineal "$directory/cluster" --port "$port"
urls=http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))
[ "$mode" = off ] || bin/lineal admin set-schema --url "http://127.0.0.1:$port" --store-prefix depot bench/depot-schema.json >/dev/null
bin/lineal-harness run workloads/depot.json --urls "$urls" --preload-events 0 "$@" --report "$directory/report.json" >"$directory/log" 2>&1 || tail -5 "$directory/log"
python3 - "$directory/report.json" "$mode" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
cores, rate = report["server"]["cpu_cores"], report["groups"]["depot"]["confirmed_per_s"]
print(f"schema {sys.argv[2]}: ok={report['ok']} cores {cores:.3f}, {rate:.0f} events/s, {cores / rate * 1e6:.1f} us for each event")
PYTHON
