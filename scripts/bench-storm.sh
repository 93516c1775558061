#!/usr/bin/env bash
# Runs one reconnect storm against three local nodes and prints a summary, after
# make build. Needs curl, jq and taskset. The default cores suit a machine with 32.
# Usage: [VARIABLE=VALUE...] scripts/bench-storm.sh TARGET [SERVER_FLAG...]
#   TARGET       storm     workloads/storm.json
#                short     the same for 70 s: storm at 15 s, depots preloaded with 200,000 events
#                download  as short, with READER_COUNT plain readers in place of the returning devices
#                readers   workloads/catch_up.json on cores 0-5, with and without its backlogs
#   SERVER_FLAG  an argument of lineal serve, such as --memory-budget=1GiB
# Variables, with their defaults:
#   SCALE=0.05 SCOPE=keys          the harness's --scale and --conflict-scope
#   NODE_CORES='0-3 4-7 8-11'      the cores of each node
#   DEPOT_CORES=12-15              the cores of the depots' generator
#   STORM_CORES=16-31              the cores of the other generators
#   STORM_GENERATOR_COUNT=4        their number
#   READER_COUNT=1500              for download; READER_MBIT_S=20 limits each, unless it is 0
#   KILL_TIME_S=                   when to kill the leader of depot-0; it restarts 10 s later
#   WORKLOAD_FILTER=.              a jq filter that is applied to the workload
#   BASE_PORT=17400                the nodes listen on it plus 1 to 3 and plus 11 to 13
#   OUTPUT_DIRECTORY=              a new directory that keeps the reports and logs
set -euo pipefail
cd "$(dirname "$0")/.."
shorten='.duration_s = 70 | .warmup_s = 5 | .groups[1].offline[0].until_s.uniform = [15, 16]
	| .groups[0] |= (.preload_events = 200000 | .readers[1].backlog_events = 200000)'
target=${1:-}
case $target in
storm | readers) filter=. ;;
short) filter=$shorten ;;
download) filter="$shorten"' | .groups[1] |= (.device_count = 50 | del(.offline, .readers))' ;;
*)
	sed -n '4,19s/^# //p' scripts/bench-storm.sh >&2
	exit 2
	;;
esac
server_flags=("${@:2}") base_port=${BASE_PORT:-17400}
depot_cores=${DEPOT_CORES:-12-15} storm_cores=${STORM_CORES:-16-31} generator_count=${STORM_GENERATOR_COUNT:-4}
read -ra node_cores <<<"${NODE_CORES:-0-3 4-7 8-11}"
node_urls=() node_pids=() peers=
for node_id in 1 2 3; do
	node_urls+=("http://127.0.0.1:$((base_port + node_id))")
	peers+=${peers:+,}$node_id=127.0.0.1:$((base_port + 10 + node_id))
done
url_list=$(IFS=, && echo "${node_urls[*]}")

temporary_directory=$(mktemp -d)
# shellcheck disable=SC2046 # one process ID per word
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$temporary_directory"' EXIT
output_directory=${OUTPUT_DIRECTORY:-$temporary_directory/output}
mkdir "$output_directory"

if [[ $target == readers ]]; then
	for backlog_count in 0 100000; do
		jq ".groups[0].offline[0].backlog_events = $backlog_count" workloads/catch_up.json >"$output_directory/workload.json"
		TMPDIR=$temporary_directory taskset -c "${STORM_CORES:-6-31}" bin/lineal-harness run "$output_directory/workload.json" --conflict-scope keys \
			--server-cores "${NODE_CORES:-0-5}" "${server_flags[@]/#/--server-flag=}" --report "$output_directory/report-$backlog_count.json" >>"$output_directory/readers.log" 2>&1 ||
			{ tail "$output_directory/readers.log" >&2 && exit 1; }
	done
	jq -rs 'def format: . * 100 | round / 100; .[0] as $base | .[1] | .groups.depot as $group | ($group.catch_up_s.count / 10) as $million_count
		| "ok \(.ok); per million events: \((.server.cpu_s - $base.server.cpu_s) / $million_count | format) CPU s, \(($group.link_bytes - $base.groups.depot.link_bytes) / 1e6 / $million_count | round) MB",
		"live p99 \($group.latency_ms.p99 | format) ms (\($base.groups.depot.latency_ms.p99 | format) without backlogs), worst window \($group.worst_window.excess_p99_ms | format) ms",
		"last reader done after \($group.catch_up_s.max | format) s; nodes: \(.server.cpu_s | format) CPU s; generator lag p99 \(.generator.lag_ms.p99 | format) ms"' "$output_directory"/report-{0,100000}.json
	exit
fi
jq "$filter | ${WORKLOAD_FILTER:-.}" workloads/storm.json >"$output_directory/workload.json"

# start_node NODE_ID
start_node() {
	taskset -c "${node_cores[$1 - 1]}" bin/lineal serve --node-id "$1" --peers "$peers" --listen "127.0.0.1:$((base_port + $1))" \
		--advertise-url "${node_urls[$1 - 1]}" --data-dir "$temporary_directory/node$1" "${server_flags[@]}" >>"$output_directory/node$1.log" 2>&1 &
	node_pids[$1 - 1]=$!
}

# start_generator NAME CORES FLAG...
start_generator() {
	taskset -c "$2" bin/lineal-harness run "$output_directory/workload.json" --urls "$url_list" --scale "${SCALE:-0.05}" \
		--conflict-scope "${SCOPE:-keys}" --report-networks office,lte --report "$output_directory/share-$1.json" "${@:3}" >"$output_directory/$1.log" 2>&1 &
	generator_pids[$1]=$!
}

# start_generators FLAG... gives the depots their own cores, since the work of a
# returning device would otherwise count as the depots' latency.
start_generators() {
	start_generator depot "$depot_cores" --groups depot "$@"
	for ((index = 0; index < generator_count; index++)); do
		start_generator "storm$index" "$storm_cores" --groups regional,crew --generator-count "$generator_count" --generator-index "$index" "$@"
	done
}

wait_for_generators() {
	for name in "${!generator_pids[@]}"; do
		wait "${generator_pids[$name]}" || { exit_code=1 && tail -n 3 "$output_directory/$name.log" >&2; }
	done
}

# sleep_until TIME_S takes a time of the workload.
sleep_until() {
	sleep "$(jq -n "[$start_time + $1 - now, 0] | max")"
}

# sum_metric PATTERN sums the matching series of all nodes.
sum_metric() {
	curl -fsS "${node_urls[@]/%//metrics}" | awk -v pattern="^lineal_gateway_$1" '$0 ~ pattern { sum += $2 } END { printf "%.0f", sum }'
}

declare -A generator_pids
exit_code=0
for node_id in 1 2 3; do start_node $node_id; done
bin/lineal init --url "${node_urls[0]}" >/dev/null

# Verifying a preload takes less time than sending it. Connecting takes a few seconds more.
SECONDS=0
start_generators --preload-only
wait_for_generators
((exit_code == 0)) || exit $exit_code
start_time=$(($(date +%s) + SECONDS / 2 + 8))
start_generators --start-time "$(jq -nr "$start_time | todate")"

if [[ $target == download ]]; then
	stores=$(jq -r "[range([(.groups[1].store_count * ${SCALE:-0.05} | round), 1] | max) | \"regional-\(.)\"] | join(\",\")" "$output_directory/workload.json")
	sleep_until 15
	taskset -c "$storm_cores" bin/lineal-harness download --urls "$url_list" --stores "$stores" \
		--connection-count "${READER_COUNT:-1500}" --mbit-s "${READER_MBIT_S:-20}" >"$output_directory/download.log" 2>&1 &
	generator_pids[download]=$!
fi
if [[ -n ${KILL_TIME_S:-} ]]; then
	sleep_until "$KILL_TIME_S"
	leader_id=$(curl -fsS "${node_urls[0]}/v1/admin/stores/depot-0" | jq -e .leader)
	echo "killing node $leader_id with $(sum_metric 'catch_ups ') devices catching up"
	kill -KILL "${node_pids[leader_id - 1]}"
	wait "${node_pids[leader_id - 1]}" 2>/dev/null || true
	sleep 10
	start_node "$leader_id"
fi
wait_for_generators

[[ $target != download ]] || cat "$output_directory/download.log"
bin/lineal-harness merge "$output_directory"/share-*.json --report "$output_directory/report.json" >"$output_directory/report.txt" || exit_code=1
jq -r 'def format: if . >= 10 then round else . * 100 | round / 100 end;
	def format_quantiles: "p50 \(.p50 | format), p99 \(.p99 | format), max \(.max | format)";
	"ok \(.ok), \(.run.device_count) devices, \(.run.conflict_scope) scope, scale \(.run.scale), drain \(.run.drain_s | format) s",
	(.groups.regional.catch_up_s | select(.count > 0) | "catch-up of \(.count) devices, s: \(format_quantiles)"),
	(.groups.depot | "depot latency, ms: \(.latency_ms | format_quantiles); \(.starved_writer_count) starved writers",
		"depot excess p99 of each window, ms: \([.windows[].excess_ms.p99 | round] | join(" ")); worst \(.worst_window.excess_p99_ms | round)"),
	"worst window of the crews, ms: \(.groups.crew.worst_window.excess_p99_ms | round)",
	"nodes: \(.server.cpu_s | round) CPU s; generators: \(.generator.cpu_cores | format) cores, lag p99 \(.groups.depot.lag_ms.p99 | format) ms for depots and \(.groups.regional.lag_ms.p99 | format) ms for the storm",
	(select(.generator.is_bottleneck) | "a generator was a bottleneck, so the latencies overstate those of the nodes"),
	(.notes[]? | select(test("bottleneck") | not))' "$output_directory/report.json"
echo "peak memory of each node, MiB:$(for pid in "${node_pids[@]}"; do awk '/^VmHWM/ { printf " %d", $2 / 1024 }' "/proc/$pid/status"; done)"
echo "catch-up $(($(sum_metric catch_up_bytes_total) / 1000000)) MB, $(sum_metric 'refusals_total.*overloaded') refusals for overload, $(sum_metric 'refusals_total.*redirect') moves"
exit $exit_code
