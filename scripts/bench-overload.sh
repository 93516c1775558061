#!/usr/bin/env bash
# Runs workloads/overload.json against three local nodes, after make build, and prints each 5 s window.
# The usual load is half of CAPACITY. For 20 s, a tenth of the stores raise it to FACTOR times CAPACITY.
# A FACTOR of 1 or less runs that share of CAPACITY without a burst, to find the capacity: the highest
# rate with a p99 under 100 ms. Needs jq and taskset.
# Usage: scripts/bench-overload.sh SERVER_CORES GENERATOR_CORES CAPACITY FACTOR [HARNESS_FLAG...]
#   HARNESS_FLAG  such as --secure, --conflict-scope=keys, --lineal=OTHER_BINARY or
#                 --fault='{"at_s":20,"for_s":30,"action":"kill","targets":["leader"]}'
set -euo pipefail
if [[ $# -lt 4 ]]; then
	sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
	exit 2
fi
root=$(dirname "$0")/..
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

jq --argjson capacity "$3" --argjson factor "$4" '
	(.groups | map(.store_count) | add) as $stores | (.groups[1].store_count / $stores) as $share
	| if $factor > 1
	then .groups[].events_per_s = $capacity / 2 / $stores | .groups[1].bursts[0].factor = (2 * $factor - 1 + $share) / $share
	else .groups[].events_per_s = $capacity * $factor / $stores | .groups[1].bursts = [] | .duration_s = 20
	end' "$root/workloads/overload.json" >"$directory/workload.json"
status=0
taskset -c "$2" "$root/bin/lineal-harness" run "$directory/workload.json" --server-cores "$1" --sdk-share 0.02 \
	--report "$directory/report.json" "${@:5}" >"$directory/log" 2>&1 || status=$?
if [[ $status -ne 0 ]]; then tail -n 20 "$directory/log" >&2; fi

jq -r '
	"ok=\(.ok) drain_s=\(.run.drain_s | round) server_cores=\(.server.cpu_cores * 100 | round / 100) max_node_mib=\(.server.max_node_rss_bytes / 1048576 | round) generator_cores=\(.generator.cpu_cores * 100 | round / 100)",
	([.groups.bystander.windows, .groups.rush.windows] | transpose | map(select(.[0].excess_ms.count > 0)) as $windows
	| (["start_s", ($windows[][0].start_s)],
		["events/s", ($windows[] | (.[0].acknowledged_count + .[1].acknowledged_count) / 5 | round)],
		["bystander_p50", ($windows[][0].excess_ms.p50 | round)],
		["bystander_p99", ($windows[][0].excess_ms.p99 | round)],
		["bystander_lag", ($windows[][0].max_lag_ms | round)],
		["rush_p99", ($windows[][1].excess_ms.p99 // 0 | round)])
	| @tsv)' "$directory/report.json"
exit $status
