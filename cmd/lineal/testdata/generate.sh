#!/bin/bash
# Usage: generate.sh CHECKOUT PORT, where CHECKOUT is a release after `make build`. See README.md.
set -euo pipefail
checkout=$(realpath "$1") port=$2 source_directory=$(dirname "$(realpath "$0")")
release=$(git -C "$checkout" rev-parse --short=7 HEAD)
export PATH=$checkout/bin:$PATH LINEAL_URL=http://127.0.0.1:$port
work_directory=$(mktemp -d)
cd "$work_directory"
cp "$source_directory/device.go" "$checkout/go.sum" .
go mod init fixture
go mod edit -require github.com/wistera/lineal@v0.0.0 -replace "github.com/wistera/lineal=$checkout"
go build -mod=mod -o device .

# print_events FIRST LAST: IDs alternate between the two forms of the deduplication index.
print_events() {
	local scopes=('null' '[]' '["job/1","é"]') id_formats=('e.%d' 'opaque-%d-id')
	for number in $(seq "$1" "$2"); do
		printf '{"client_id":"c","id":"'"${id_formats[number % 2]}"'","type":"t","data":{"padding": "%0300d"},"conflict_keys":%s}\n' \
			"$number" "$number" "${scopes[number % 3]}"
	done
}

lineal dev --data-dir dev --port "$port" -- --partition-count 16 &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -r "$work_directory"' EXIT
until [ -e dev/cluster.json ]; do sleep 0.1; done
print_events 1 2000 | lineal push pushed >/dev/null
print_events 1 1000 | lineal import imported
print_events 1 1000 | lineal push deleted >/dev/null
print_events 1 5 | lineal push deleted-in-wal >/dev/null
lineal admin delete-store deleted --yes
./device tombstones >tombstones.dropped
if [ "$release" != 4a471a4 ]; then
	lineal admin mark-event pushed 7 --yes
	case $release in 0ceb210 | 02d9d12) worker_release=0ceb210 ;; *) worker_release=2bc2600 ;; esac
	go run -mod=mod "$source_directory/$worker_release/worker.go"
	curl --fail --silent "$LINEAL_URL/v1/stores?limit=2" >first-stores.jsonl
fi
# Maintenance writes the indexes, and the write-ahead log is flushed into tables.
sleep 75

print_events 2001 2010 | lineal push pushed >/dev/null
lineal admin delete-store deleted-in-wal --yes
./device tombstones-in-wal >tombstones-in-wal.dropped
print_events 1 5 | lineal push in-wal >/dev/null
for store in pushed imported in-wal tombstones tombstones-in-wal; do
	lineal tail "$store" --after-seq 0 --no-follow >"$store.jsonl"
done
lineal backup backup
grep -oP '"pid": \K\d+' dev/cluster.json | xargs kill -KILL
sleep 1
tar --owner=0 --group=0 --numeric-owner --exclude "dev/node?.log" -c dev/identity.json dev/node?* backup ./*.jsonl ./*.dropped | gzip -9 >"$source_directory/$release/data.tar.gz"
