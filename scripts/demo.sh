#!/usr/bin/env bash
# Starts a three-node cluster and shows two devices claiming one job.
set -euo pipefail
cd "$(dirname "$0")/.."
port=${PORT:-7400}
data_directory=.demo

rm -rf "$data_directory"
bin/lineal dev --nodes 3 --data-dir "$data_directory" --port "$port" &
cluster_pid=$!
trap 'kill "$cluster_pid" 2>/dev/null; wait' EXIT
until [[ -f $data_directory/cluster.json ]]; do
	kill -0 "$cluster_pid" # ends the script if the cluster failed to start
	sleep 0.1
done

go run ./examples/claim -url "http://127.0.0.1:$port"
