#!/usr/bin/env bash
# Starts a three-node cluster, shows two devices claiming one job, and serves the dispatch board
# until Ctrl-C. If standard input is not a terminal, it checks that the board is served and exits.
# The nodes use PORT to PORT+99, and the board PORT+100. With DEPOT=1, the board shows a busy depot.
set -euo pipefail
cd "$(dirname "$0")/.."
port=${PORT:-7400}
board_port=$((port + 100))

mkdir -p .demo
data_directory=$(mktemp -d .demo/XXXXXX)

stop_processes() {
	local exit_status=$? pid
	trap '' INT TERM HUP
	# Ctrl-C has already reached the jobs, and a SIGTERM after it would end lineal dev before its nodes.
	# A background job ignores SIGINT while it has no handler, so that signal is safe to repeat.
	for pid in $(jobs -p); do
		while kill -INT "$pid" 2>/dev/null; do sleep 0.1; done
	done
	wait
	# After a failure, the nodes' logs stay.
	((exit_status != 0)) || rm -rf "$data_directory"
}
trap stop_processes EXIT
trap 'exit 0' INT TERM HUP

bin/lineal dev --nodes 3 --data-dir "$data_directory" --port "$port" -- \
	--allowed-origins "http://127.0.0.1:$board_port,http://localhost:$board_port" &
cluster_pid=$!
until [[ -f $data_directory/cluster.json ]]; do
	kill -0 "$cluster_pid" 2>/dev/null # ends the script if the cluster failed to start
	sleep 0.1
done

go run ./examples/claim -url "http://127.0.0.1:$port"

board_flags=(--port "$board_port")
for index in 0 1 2; do
	board_flags+=(--node-url "http://127.0.0.1:$((port + index))")
done
[[ -z ${DEPOT:-} ]] || board_flags+=(--depot)
[[ -t 0 ]] || board_flags+=(--check)
# Bash defers traps during a foreground command, but not during wait.
node examples/dispatch-board/dist/server.js "${board_flags[@]}" &
wait $!
