#!/usr/bin/env bash
# Runs one workload with SDK devices and with lean devices, alternately, and prints one
# row for each run, after make build. Needs jq and taskset.
# Usage: [RUN_COUNT=3] scripts/compare-generators.sh SERVER_CORES GENERATOR_CORES WORKLOAD [RUN_FLAG...]
# The figures per event cover the windows after the warm-up, so make that a multiple of 5 s.
set -euo pipefail
if (($# < 3)); then
	sed -n '4s/^# //p' "$0" >&2
	exit 2
fi
harness=${HARNESS:-$(dirname "$0")/../bin/lineal-harness}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

echo "sdk_share generator_cores generator_mib node_us/event writes/event sent_bytes/event connections catch_ups catch_up_mb excess_p50_ms catch_up_p50_s"
for ((run = 0; run < ${RUN_COUNT:-3}; run++)); do
	for share in 1 0; do
		taskset -c "$2" "$harness" run "${@:3}" --server-cores "$1" --sdk-share $share --report "$directory/report.json" >"$directory/log" 2>&1 ||
			{ tail "$directory/log" >&2 && exit 1; }
		jq -r '.run as $run | [.server.windows[] | select(.start_s >= $run.warmup_s)] as $windows | ($windows | map(.start_s) | unique | length) as $window_count
			| ([.groups[].scheduled_per_s] | add) as $event_rate | ($event_rate * $window_count * 5) as $event_count
			| def sum_metric($name): $windows | map(.metrics["lineal_gateway_" + $name] // 0) | add;
			def format: . * 100 | round / 100;
			[$run.sdk_share, (.generator.cpu_cores | format), ([.generator.shares[].peak_rss_bytes] | add / 1048576 | round), (.server.cpu_cores / $event_rate * 1e6 | round),
				(sum_metric("sent_envelopes_total") / $event_count | format), (sum_metric("sent_bytes_total") / $event_count | round),
				(sum_metric("connections") / $window_count | round), sum_metric("catch_up_seconds_count"), (sum_metric("catch_up_bytes_total") / 1e6 | format),
				([.groups[].excess_ms.p50] | max), ([.groups[].catch_up_s.p50] | max)] | join(" ")' "$directory/report.json"
	done
done
