#!/usr/bin/env bash
# Fills an archive on an S3 server with 30 ms of delay, and times its takeover by three new nodes, first with --local-history-size and then without.
# Usage: scripts/bench-takeover.sh PORT FLAGS-OF-bench/fillstores...
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/dev-cluster.sh
port=$1 directory=$(mktemp -d) cluster_pid=''
shift
go build -o bin/ ./bench/s3server ./bench/fillstores
bin/s3server -listen "127.0.0.1:$port" &
server_pid=$!
trap 'kill $server_pid $cluster_pid; wait; rm -rf "$directory"' EXIT
export AWS_ENDPOINT_URL_S3=http://127.0.0.1:$port AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench AWS_EC2_METADATA_DISABLED=true
export LINEAL_URL=http://127.0.0.1:$((port + 1))
archive=s3://lineal/bench

# start_cluster FLAGS-OF-dev... -- FLAGS-OF-serve...
start_cluster() {
	start_dev_cluster bin/lineal "$directory/cluster" --port $((port + 1)) "$@" --archive $archive --archive-interval 2s --partition-count 96
}

stop_cluster() {
	du -sm "$directory/cluster" | awk '{ print "disks: " $1 " MiB" }'
	kill $cluster_pid && wait $cluster_pid
	cluster_pid=''
	rm -r "$directory/cluster"
}

start_cluster --
bin/fillstores -url "$LINEAL_URL" "$@"
sleep 20 # for the last uploads and repacks
stop_cluster
for size in 100GiB ''; do
	start_seconds=$SECONDS
	start_cluster --from $archive --take-over -- ${size:+--local-history-size "$size"}
	bin/lineal push crew-0 --type noted --data 1 >/dev/null
	echo "local history ${size:-unlimited}: first push after $((SECONDS - start_seconds)) s"
	stop_cluster
done
