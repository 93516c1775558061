#!/usr/bin/env bash
# Runs one step of a workload on many machines, after make build. See docs/harness.md.
# Usage: [VARIABLE=VALUE...] scripts/bench-fleet.sh STEP [ARGUMENT...]
#   credentials                 writes CREDENTIALS; copy that directory to every machine
#   node INDEX [FLAG...]        starts or restarts that node in the background
#   kill INDEX                  sends it SIGKILL, and waits until its ports are free
#   init                        creates the cluster, once all nodes run
#   placement                   records the replicas; every generator must print the same digest
#   preload INDEX [FLAG...]     imports the stores of that generator
#   run INDEX TIME [FLAG...]    runs that generator, with time 0 at TIME in RFC 3339
#   leader STORE                prints the index of the node that leads STORE, such as depot-0
#   metrics INDEX               prints the metrics of that node
#   profile INDEX [SECONDS]     prints a CPU profile of that node, of 10 s by default
#   status                      prints the state of the cluster
# Variables, with their defaults:
#   NODE_HOSTS                  the host of each node, separated by spaces; nodes on one host share a failure domain
#   GENERATORS='depot:50 regional:40 branch,crew:72'   the groups and the number of generators of each kind, by INDEX
#   WORKLOAD=workloads/fleet.json SCALE=1 SCOPE=keys SDK_SHARE=0.05
#   CREDENTIALS=bin/credentials DATA_DIRECTORY=lineal-data OUTPUT_DIRECTORY=.
#   LISTEN_HOST=0.0.0.0 BASE_PORT=7400   node INDEX listens on BASE_PORT plus twice INDEX, and on the next port
set -euo pipefail
cd "$(dirname "$0")/.."
step=${1:-} index=${2:-} scope=${SCOPE:-keys} base_port=${BASE_PORT:-7400}
credentials=${CREDENTIALS:-bin/credentials} data_directory=${DATA_DIRECTORY:-lineal-data} output_directory=${OUTPUT_DIRECTORY:-.}
read -ra hosts <<<"${NODE_HOSTS:-}"
((${#hosts[@]} > 0)) || step=
urls=() peers=()
for node_index in "${!hosts[@]}"; do
	host=${hosts[node_index]} port=$((base_port + 2 * node_index))
	urls+=("https://$host:$port") peers+=("$((node_index + 1))=$host:$((port + 1))@$host")
done

join_with_commas() {
	local IFS=,
	echo "$*"
}

# run_lineal COMMAND [ARGUMENT...] acts as the cluster's administrator.
run_lineal() {
	LINEAL_TOKEN=$(bin/lineal token --jwt-secret-file "$credentials/jwt-secret" --right admin --all-stores) \
		bin/lineal "$@" --url "$(join_with_commas "${urls[@]}")" --ca-file "$credentials/certificate.pem"
}

# run_harness COMMAND [ARGUMENT...]
run_harness() {
	LINEAL_JWT_SECRET=$(<"$credentials/jwt-secret") exec bin/lineal-harness "$@" --urls "$(join_with_commas "${urls[@]}")" --tls-ca "$credentials/certificate.pem"
}

# run_generator FLAG...
run_generator() {
	local kind groups='' generator_count generator_index=$index
	for kind in ${GENERATORS:-depot:50 regional:40 branch,crew:72}; do
		generator_count=${kind#*:}
		if ((generator_index < generator_count)); then
			groups=${kind%:*}
			break
		fi
		generator_index=$((generator_index - generator_count))
	done
	[[ -n $groups ]] || { echo "GENERATORS has no generator $index" >&2 && exit 2; }
	run_harness run "${WORKLOAD:-workloads/fleet.json}" --scale "${SCALE:-1}" --conflict-scope "$scope" --store-prefix "$scope-" --secure \
		--sdk-share "${SDK_SHARE:-0.05}" --report-networks office,lte --placement "$output_directory/placement.json" \
		--groups "$groups" --generator-count "$generator_count" --generator-index "$generator_index" "$@"
}

case $step in
credentials) bin/lineal-harness credentials "$credentials" --hosts "$(join_with_commas "${hosts[@]}")" >/dev/null ;;
node)
	port=$((base_port + 2 * index))
	mkdir -p "$data_directory"
	bin/lineal serve --node-id $((index + 1)) --peers "$(join_with_commas "${peers[@]}")" --data-dir "$data_directory/$index" \
		--listen "${LISTEN_HOST:-0.0.0.0}:$port" --peer-listen "${LISTEN_HOST:-0.0.0.0}:$((port + 1))" --advertise-url "${urls[index]}" \
		--tls-cert "$credentials/certificate.pem" --tls-key "$credentials/key.pem" --jwt-secret-file "$credentials/jwt-secret" \
		--peer-tls-cert "$credentials/peer-certificate.pem" --peer-tls-key "$credentials/peer-key.pem" --peer-tls-ca "$credentials/peer-certificate.pem" \
		"${@:3}" >>"$output_directory/node.$index.log" 2>&1 &
	echo $! >"$output_directory/node.$index.pid"
	;;
kill)
	pid=$(<"$output_directory/node.$index.pid")
	rm "$output_directory/node.$index.pid"
	kill -KILL "$pid"
	while [[ $(ps -o state= -p "$pid") == [^Z]* ]]; do sleep 0.1; done
	;;
init) run_lineal init --retry-timeout 2m ;;
placement) run_harness placement "$output_directory/placement.json" ;;
preload) run_generator --preload-only "${@:3}" ;;
run) run_generator --start-time "$3" --report "$output_directory/$scope.$index.json.gz" "${@:4}" ;;
leader) (run_harness get "/v1/admin/stores/$scope-$2") | grep -o '"leader": *[1-9][0-9]*' | awk -F : 'NR == 1 { print $2 - 1 }' ;;
metrics) urls=("${urls[index]}") && run_harness get /metrics ;;
profile) urls=("${urls[index]}") && run_harness get "/debug/pprof/profile?seconds=${3:-10}" ;;
status) run_lineal status ;;
*)
	sed -n '3,20s/^# //p' scripts/bench-fleet.sh >&2
	exit 2
	;;
esac
