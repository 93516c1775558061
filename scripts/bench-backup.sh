#!/usr/bin/env bash
# Times lineal backup and lineal restore between three-node clusters, after make build.
# Usage: scripts/bench-backup.sh STORE_COUNT EVENTS_PER_STORE [RUN_COUNT]. Needs jq and GNU time.
set -euo pipefail
cd "$(dirname "$0")/.."
store_count=$1 event_count=$2 run_count=${3:-3}
port=${PORT:-7400}
work_directory=$(mktemp -d)
cluster_pid=
export LINEAL_URL=http://127.0.0.1:$port

stop_cluster() {
	[[ -z $cluster_pid ]] || kill "$cluster_pid"
	wait
	cluster_pid=
	rm -rf "$work_directory/cluster"
}
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

start_cluster() {
	stop_cluster
	bin/lineal dev --nodes 3 --data-dir "$work_directory/cluster" --port "$port" >/dev/null &
	cluster_pid=$!
	until [[ -f $work_directory/cluster/cluster.json ]]; do
		kill -0 "$cluster_pid" # ends the script if the cluster failed to start
		sleep 0.1
	done
}

measure_command() {
	command time -f "$1: %e s, %M KiB" bin/lineal "${@:2}" >/dev/null
}

start_cluster
go run ./bench/backupdata -url "$LINEAL_URL" -stores "$store_count" -events "$event_count"
for ((run = 0; run < run_count; run++)); do
	# From the second run on, the source is the cluster that the previous run restored.
	measure_command backup backup "$work_directory/backup$run"
	measure_command verify restore "$work_directory/backup$run" --dry-run
	start_cluster
	measure_command restore restore "$work_directory/backup$run"
	measure_command "repeated restore" restore "$work_directory/backup$run"
	bin/lineal backup "$work_directory/unused" --dry-run --json |
		jq -ce "select(.event_count == $store_count * $event_count) | {store_count, event_count, size_bytes}"
	rm -r "$work_directory/backup$run"
done
