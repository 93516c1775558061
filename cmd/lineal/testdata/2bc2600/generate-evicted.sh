#!/bin/bash
# Usage: generate-evicted.sh CHECKOUT PORT, where CHECKOUT is a release after `make build`. See ../README.md.
set -euo pipefail
checkout=$(realpath "$1") port=$2 output_directory=$(dirname "$(realpath "$0")")
export PATH=$checkout/bin:$PATH LINEAL_URL=http://127.0.0.1:$port
work_directory=$(mktemp -d)
cd "$work_directory"
mkdir archive
archive_url=file://$work_directory/archive

# print_events PREFIX COUNT PADDING_BYTES
print_events() {
	for number in $(seq "$2"); do
		printf '{"client_id":"c","id":"%s.%d","type":"t","data":"%0*d","conflict_keys":["job/%d"],"topics":["crew/%d"]}\n' \
			"$1" "$number" "$3" "$number" $((number % 5)) $((number % 3))
	done
}

# The grace period outlasts the fixture, so that the deleted store stays restorable.
lineal dev --data-dir dev --port "$port" -- --partition-count 16 --archive "$archive_url" \
	--archive-interval 1s --archive-grace-period 876000h --local-history-size 1MiB &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -r "$work_directory"' EXIT
until [ -e dev/cluster.json ]; do sleep 0.1; done
print_events e 2000 2000 | lineal push evicted >/dev/null
print_events e 20 10 | lineal push deleted >/dev/null
lineal tail deleted --after-seq 0 --no-follow >deleted.jsonl
lineal admin delete-store deleted --yes

print_events kept 10 10 | lineal push revived >/dev/null
sleep 2
until_time=$(date -u +%FT%TZ)
sleep 1
print_events removed 10 10 | lineal push revived >/dev/null
lineal tail revived --after-seq 0 --no-follow >revived-before.jsonl
lineal admin delete-store revived --yes
lineal restore "$archive_url" --store revived --until "$until_time"
print_events added 5 10 | lineal push revived >/dev/null

for url in $(grep -oP '"url": "\K[^"]+' dev/cluster.json); do
	until curl --fail --silent "$url/metrics" | grep -E '^lineal_evicted_bytes_total [1-9]'; do sleep 1; done
done
for store in evicted revived; do
	lineal tail "$store" --after-seq 0 --no-follow >"$store.jsonl"
done
lineal tail evicted --after-seq 0 --no-follow --topic crew/1 >evicted-topic.jsonl
# Maintenance flushes the write-ahead log, which still has the evicted events.
sleep 75
grep -oP '"pid": \K\d+' dev/cluster.json | xargs kill -KILL
sleep 1
tar --owner=0 --group=0 --numeric-owner --exclude "dev/node?.log" -c dev/identity.json dev/node?* archive ./*.jsonl | gzip -9 >"$output_directory/evicted.tar.gz"
