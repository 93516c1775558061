#!/usr/bin/env bash
# Runs a workload with or without an archive on an S3 server with 30 ms of delay, and prints the nodes' CPU time and the latency.
# Usage: scripts/bench-archive.sh on|off PORT ARGUMENTS-OF-lineal-harness-run...
set -euo pipefail
cd "$(dirname "$0")/.."
mode=$1 port=$2
shift 2
directory=$(mktemp -d)
[ -x bin/s3server ] || go build -o bin/ ./bench/s3server
bin/s3server -listen "127.0.0.1:$port" &
server_pid=$!
trap 'kill $server_pid; rm -rf "$directory"' EXIT
export AWS_ENDPOINT_URL_S3=http://127.0.0.1:$port AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_EC2_METADATA_DISABLED=true
[ "$mode" = off ] || set -- "$@" --server-flag=--archive=s3://lineal/bench
bin/lineal-harness run "$@" --report "$directory/report.json" >"$directory/log" 2>&1 || tail -5 "$directory/log"
python3 - "$directory/report.json" "$mode" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
groups = [f"{name} {group['confirmed_per_s']:.0f}/s p99 {group['excess_ms']['p99']:.1f}" for name, group in report["groups"].items()]
print(f"archive {sys.argv[2]}: ok={report['ok']} cores {report['server']['cpu_cores']:.3f} MiB {report['server']['peak_rss_bytes'] >> 20};", "; ".join(groups))
PYTHON
[ "$mode" = off ] || bin/lineal verify s3://lineal/bench --parallelism 64 | sed -n 1p
