#!/usr/bin/env bash
# Runs the four contention policies on real processes, after make build. It updates the rows
# of docs/contention.tsv and draws docs/contention.svg. Needs jq, taskset and gnuplot.
# Usage: scripts/compare-policies.sh SERVER_CORES GENERATOR_CORES [PATTERN [FLAG...]]
#   PATTERN  a regular expression that selects cells by LOAD/WRITERS/POLICY, as in depot/300/queue
#   FLAG     an override of the workload, such as --duration=60s
# All 48 cells take about 40 minutes. Several instances may run at once on separate cores.
set -euo pipefail
cd "$(dirname "$0")/.."
if (($# < 2)); then
	sed -n '4,7s/^# //p' scripts/compare-policies.sh >&2
	exit 2
fi
server_cores=$1 generator_cores=$2 pattern=${3:-.} flags=("${@:4}")
results_path=docs/contention.tsv
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT

# write_workload LOAD WRITER_COUNT prints depot.json with other links and no preload or readers.
write_workload() {
	jq --arg load "$1" --argjson writer_count "$2" '
		.duration_s = 30 | .drain_timeout_s = 15
		| .groups[0] |= (del(.readers, .preload_events) | .device_count = $writer_count)
		| if $load == "conflicts" then
			.groups[0] |= (.job_count = 50 | .event_mix |= {job_claimed, job_status_changed, job_rescheduled})
		elif $load != "depot" then
			.networks.office = {rtt_ms: ($load | rtrimstr("ms") | tonumber), down_mbit_s: 100, up_mbit_s: 40}
			| .groups[0].network_mix = {office: 1}
		else . end' workloads/depot.json
}

# run_cell LOAD WRITER_COUNT POLICY prints a row. A policy may fail to drain, but no other check.
run_cell() {
	rm -rf "${TMPDIR:?}"/*
	write_workload "$1" "$2" >"$TMPDIR/workload.json"
	taskset -c "$generator_cores" bin/lineal-harness run "$TMPDIR/workload.json" --server-cores "$server_cores" --report-networks office,lte \
		--server-flag="--contention-policy=$3" --report "$TMPDIR/report.json" "${flags[@]}" >"$TMPDIR/log" 2>&1 || true
	if ! jq -e '.promises | del(.P7, .completeness) | all(.violation_count == 0)' "$TMPDIR/report.json" >/dev/null; then
		tail "$TMPDIR/log" >&2
		return 1
	fi
	jq -r --arg cell "$1/$2/$3" '.run as $run | .groups.depot as $group | ($cell | split("/")) + ([
		([$group.windows[] | select(.start_s >= $run.warmup_s and .start_s < $run.duration_s).acknowledged_count] | add / length / 5),
		$group.starved_writer_count, $group.scheduled_count - $group.confirmed_count - $group.dropped_count,
		($group.latency_ms, $group.networks["poor>lte"].latency_ms | .p50, .p99),
		100 * ($group.dropped_count + $group.rewritten_count) / ([$group.confirmed_count + $group.dropped_count, 1] | max)
	] | map(. // 0 | round)) + ([.server, .generator] | map(.cpu_cores * 10 | round / 10)) | @tsv' "$TMPDIR/report.json"
}

# save_row ROW replaces the cell's earlier row.
save_row() {
	{
		printf '%s\t' load writers policy resolved_per_s starved unresolved p50_ms p99_ms poor_p50_ms poor_p99_ms conflict_percent server_cores
		echo generator_cores
		tail -n +2 "$results_path" | cat <(echo "$1") - | sort --stable --unique -k1,1 -k2,2n -k3,3
	} >"$TMPDIR/results.tsv"
	cp "$TMPDIR/results.tsv" "$results_path"
}

touch "$results_path"
for cell in {0ms,60ms,depot,conflicts}/{10,300,1000}/{retry,backoff,turns,queue}; do
	if [[ $cell =~ $pattern ]]; then
		IFS=/ read -r load writer_count policy <<<"$cell"
		row=$(run_cell "$load" "$writer_count" "$policy")
		echo "$row"
		{ flock 3 && save_row "$row"; } 3<scripts/compare-policies.sh
	fi
done
gnuplot -c scripts/compare-policies.gnuplot "$results_path" docs/contention.svg
