#!/usr/bin/env bash
# Measures the memory and disk use of local nodes, after make build. Needs curl and jq.
# Usage: [VARIABLE=VALUE...] scripts/bench-footprint.sh TARGET [SERVER_FLAG...]
#   TARGET       idle    memory for each idle connection on one node, 7 to a store
#                stores  disk use of many stores, then the restart of a node after SIGKILL
#                depot   the same for one store of 5 million events
#   SERVER_FLAG  an argument of lineal serve, such as --memory-budget=512MiB
# Variables, with their defaults:
#   CONNECTION_COUNT=14700                for idle
#   STORE_COUNT=200000 EVENT_COUNT=100    for stores; the events are for each store
#   SETTLE_S='20 20 20'                   the pauses between the load and the kill; each ends with a measurement
#   BINARY_DIRECTORY=bin                  where lineal and lineal-harness are
#   BASE_PORT=17500                       the first of 100 ports
set -euo pipefail
cd "$(dirname "$0")/.."
target=${1:-} server_flags=("${@:2}") base_port=${BASE_PORT:-17500} binary_directory=${BINARY_DIRECTORY:-bin}
case $target in
idle) node_count=1 ;;
stores) node_count=3 workload=small_stores store_count=${STORE_COUNT:-200000} event_count=${EVENT_COUNT:-100} ;;
depot) node_count=3 workload=depot store_count=1 event_count=5000000 ;;
*)
	sed -n '3,12s/^# //p' scripts/bench-footprint.sh >&2
	exit 2
	;;
esac
source scripts/dev-cluster.sh
temporary_directory=$(mktemp -d)
# shellcheck disable=SC2046 # one process ID per word
trap 'kill $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$temporary_directory"' EXIT

# wait_until_ready URL
wait_until_ready() {
	local deadline=$((SECONDS + 60))
	until curl -fs -o /dev/null "$1/readyz"; do
		((SECONDS < deadline)) || { echo "$1 is not ready after 60 s" >&2 && exit 1; }
		sleep 0.02
	done
}

# read_memory_kib PID FIELD
read_memory_kib() {
	awk -v field="$2:" '$1 == field { print $2 }' "/proc/$1/status"
}

print_peak_memory() {
	echo "peak memory of each node, MiB:$(for pid in "${node_pids[@]}"; do printf ' %d' $(($(read_memory_kib "$pid" VmHWM) / 1024)); done)"
}

start_dev_cluster "$binary_directory/lineal" "$temporary_directory" --nodes "$node_count" --port "$base_port" -- --log-level error "${server_flags[@]}"
mapfile -t node_urls < <(jq -r '.nodes[].url' "$temporary_directory/cluster.json")
mapfile -t node_pids < <(jq '.nodes[].pid' "$temporary_directory/cluster.json")

if [[ $target == idle ]]; then
	connection_count=${CONNECTION_COUNT:-14700} empty_kib=$(read_memory_kib "${node_pids[0]}" VmRSS)
	"$binary_directory/lineal-harness" download --urls "${node_urls[0]}" --connection-count "$connection_count" --hold 1h \
		--stores "$(seq -s , "$((connection_count / 7))")" &
	for minute in 1 2 3 4 5; do
		sleep 60
		open_count=$(curl -fsS "${node_urls[0]}/v1/admin/node" | jq .connection_count)
		((open_count > 0)) || { echo "the node has no connections" >&2 && exit 1; }
		echo "after $minute min: $open_count connections, $((($(read_memory_kib "${node_pids[0]}" VmRSS) - empty_kib) * 1024 / open_count)) B of resident memory for each"
	done
	print_peak_memory
	exit
fi

jq ".groups[0].store_count = $store_count" "workloads/$workload.json" >"$temporary_directory/workload.json"
SECONDS=0
"$binary_directory/lineal-harness" run "$temporary_directory/workload.json" --urls "$(IFS=, && echo "${node_urls[*]}")" \
	--preload-events "$event_count" --preload-only >"$temporary_directory/preload.log" 2>&1 || { tail "$temporary_directory/preload.log" >&2 && exit 1; }
echo "loaded $store_count stores of $event_count events in $SECONDS s"
SECONDS=0
for pause in 0 ${SETTLE_S-20 20 20}; do
	sleep "$pause"
	# du fails for a file that a compaction deletes meanwhile.
	echo "after $SECONDS s, B for each event on each node:$({ du -sB1 "$temporary_directory"/node? 2>/dev/null || true; } |
		awk -v count=$((store_count * event_count)) '{ printf " %.0f", $1 / count }')"
done
print_peak_memory

for index in "${!node_pids[@]}"; do
	mapfile -t command < <(jq -r ".nodes[$index].command[]" "$temporary_directory/cluster.json")
	kill -KILL "${node_pids[index]}"
	while kill -0 "${node_pids[index]}" 2>/dev/null; do sleep 0.02; done
	start_ms=$(date +%s%3N)
	"${command[@]}" &
	wait_until_ready "${node_urls[index]}"
	echo "node $((index + 1)) is ready $(($(date +%s%3N) - start_ms)) ms after its restart"
done
