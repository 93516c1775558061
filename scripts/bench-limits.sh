#!/usr/bin/env bash
# Runs one load at the system's limits, after make build, and prints its figures. Needs jq and taskset.
# It uses bin/ of the working directory, so it also measures the checkout of another version.
# Usage: scripts/bench-limits.sh LOAD SERVER_CORES GENERATOR_CORES [HARNESS_FLAG...]
#   overload_narrow, overload_wide[_reconnect]         that workload in key scope; for 2 and 6 cores
#   slice_keys, slice_store                            a twentieth of the fleet; for 5 or 6, and 16 cores
#   degraded_node                                      that workload in key scope; for 3 and 6 cores
set -euo pipefail
workloads=$(dirname "$0")/../workloads load=${1:-}
(($# >= 3)) || load=
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

case $load in
overload*)
	workload=$workloads/$load.json flags=(--sdk-share 0.02 --conflict-scope keys)
	# shellcheck disable=SC2016 # These are variables of jq.
	figures='$workload[0].groups[1].bursts[0] as $burst
		| [[.groups[].windows] | transpose[] | select(.[0].start_s | . >= $burst.at_s and . < $burst.at_s + $burst.for_s) | map(.acknowledged_count) | add / 5 | round] as $rates
		| "bystander worst window \(.groups.bystander.worst_window.excess_p99_ms | round) ms; events/s in the burst \($rates)"'
	;;
slice_keys | slice_store)
	workload=$workloads/fleet_slice.json
	flags=(--scale 0.05 --server-count 6 --secure --sdk-share 0.01 --conflict-scope "${load#slice_}" --report-networks "office,lte")
	# shellcheck disable=SC2016
	figures='.groups | to_entries[] | .key as $name | .value
		| "\($name): p50 \(.latency_ms.p50 | round), p99 \(.latency_ms.p99 | round) ms; excess steady \(.steady_excess_ms.p99 // 0 | round), in the storm \(.catch_up_excess_ms.p99 // 0 | round)"
		+ if .catch_up_s.count > 0 then "; catch-up p50 \(.catch_up_s.p50 | round), p99 \(.catch_up_s.p99 | round) s"
		elif $name != "branch" then "; windows from the kill \([.windows[] | select(.start_s >= $workload[0].faults[0].at_s) | .excess_ms.p99 // 0 | round])"
		else "" end'
	;;
degraded_node)
	workload=$workloads/$load.json flags=(--conflict-scope keys --report-networks "office,lte")
	# shellcheck disable=SC2016
	figures='.groups.depot.windows as $windows | [$workload[0].faults[] | . as $fault
		| "\(.action) \([$windows[] | select(.start_s | . >= $fault.at_s and . < $fault.at_s + $fault.for_s + 10) | .excess_ms.p99 // 0] | max // 0 | round)"]
		| "worst window in ms: " + join(", ")'
	;;
*)
	sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
	exit 2
	;;
esac

status=0
taskset -c "$3" bin/lineal-harness run "$workload" --server-cores "$2" "${flags[@]}" --report "$directory/report.json" "${@:4}" \
	>"$directory/log" 2>&1 || status=$?
((status == 0)) || tail -n 10 "$directory/log" >&2
jq -r --arg load "$load" --slurpfile workload "$workload" '
	"\($load): ok=\(.ok) server_cores=\(.server.cpu_cores * 100 | round / 100) generator_lag_p99_ms=\(.generator.lag_ms.p99 | round)", ('"$figures)" "$directory/report.json"
grep 'between the devices of other nodes' "$directory/log" | grep -E 'crew|depot' || true
exit $status
