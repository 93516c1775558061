#!/usr/bin/env bash
# Runs Lineal and NATS JetStream alternately and prints one row for each run, after
# make build build-nats. Needs jq and taskset.
# Usage: scripts/compare-nats.sh TARGET SERVER_CORES GENERATOR_CORES [ROUND_COUNT [FLAG...]]
#   TARGET  latency, catch-up, failover, rate or small-stores
#   FLAG    an override of the workload for both systems, such as --duration=10s
# rate and small-stores try each store's rates in LINEAL_RATES and NATS_RATES, up to the
# first run that fails or whose p99 is 100 ms or more. SYSTEMS limits the systems.
set -euo pipefail
cd "$(dirname "$0")/.."
if (($# < 3)); then
	sed -n '4,8s/^# //p' scripts/compare-nats.sh >&2
	exit 2
fi
target=$1 server_cores=$2 generator_cores=$3 round_count=${4:-3}
declare -A rates=([lineal]=2000 [nats]=2000)
case $target in
latency) arguments=(workloads/lan.json) ;;
catch-up) arguments=(workloads/catch_up.json --drain-timeout=120s) ;;
failover) arguments=(workloads/lan.json --drain-timeout=60s '--fault={"at_s":6,"for_s":10,"action":"kill","targets":["leader"]}') ;;
rate)
	arguments=(workloads/lan.json --drain-timeout=3s)
	rates=([lineal]=${LINEAL_RATES:-10000 15000 20000 25000 30000 40000} [nats]=${NATS_RATES:-2000 3000 4000 5000 6000 8000 10000})
	;;
small-stores)
	arguments=(workloads/small_stores.json --drain-timeout=3s)
	rates=([lineal]=${LINEAL_RATES:-10 20 30 40 50 60 80} [nats]=${NATS_RATES:-4 7 10 13 16 20 30})
	;;
*)
	echo "TARGET is '$target', expected latency, catch-up, failover, rate or small-stores" >&2
	exit 2
	;;
esac
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT
report_path=$TMPDIR/report.json
arguments+=(--server-cores "$server_cores" --report "$report_path" "${@:5}")

# run_system SYSTEM RATE prints a row, and fails unless the run passed with a p99 under 100 ms.
run_system() {
	local command=(bin/bench-nats)
	[[ $1 == nats ]] || command=(bin/lineal-harness run --conflict-scope keys)
	rm -rf "${TMPDIR:?}"/*
	taskset -c "$generator_cores" "${command[@]}" "${arguments[@]}" --rate "$2" >"$TMPDIR/log" 2>&1 || tail -n 3 "$TMPDIR/log" >&2
	[[ -f $report_path ]] || return
	jq -r --arg system "$1" 'first(.groups[]) as $group | [$system, .ok] + ([
		($group.scheduled_per_s | round), $group.latency_ms.p50, $group.latency_ms.p99, .server.cpu_cores, (.server.peak_rss_bytes / 1048576 | round),
		($group.bytes_per_delivery | round), .server.cpu_s * 1e6 / ([$group.delivery_count, 1] | max), ($group.longest_ack_gap_ms | round),
		$group.catch_up_s.max, .generator.cpu_cores, .generator.lag_ms.p99] | map(. * 100 | round / 100)) | @tsv' "$report_path"
	jq -e '.ok and first(.groups[]).latency_ms.p99 < 100' "$report_path" >/dev/null
}

printf '%s\t' system ok events/s p50_ms p99_ms cores rss_mib B/delivery cpu_us/delivery gap_ms catch_up_s generator_cores
echo lag_p99_ms
for ((round = 0; round < round_count; round++)); do
	for system in ${SYSTEMS:-lineal nats}; do
		for rate in ${rates[$system]}; do
			run_system "$system" "$rate" || break
		done
	done
done
