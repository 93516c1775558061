#!/usr/bin/env bash
# Runs a workload on many machines, after make build. See docs/harness.md.
# Usage: [VARIABLE=VALUE...] scripts/bench-fleet.sh STEP [ARGUMENT...]
#   credentials                 writes CREDENTIALS; copy that directory to every machine
#   node INDEX [FLAG...]        starts that node in the background, also after a power loss; node 0 creates the cluster
#   generator INDEX [FLAG...]   starts that generator in the background
#   status [FLAG...]            prints the progress or the verdict; --until 190s and --until-end wait
#   stop NAME                   ends a process of this machine, such as node.0 or generator.3
#   lineal COMMAND...           runs lineal as the administrator, such as lineal status
#   metrics INDEX               prints the metrics of that node
#   profile INDEX [SECONDS]     prints a CPU profile of that node, of 10 s by default
# Variables, with their defaults:
#   NODE_HOSTS                  the host of each node, separated by spaces; nodes on one host share a failure domain
#   GENERATORS='depot:50 regional:40 branch,crew:58'   the groups and the number of generators of each kind, by INDEX
#   WORKLOAD=workloads/fleet.json SCALE=1 SCOPE=keys SDK_SHARE=0.05 STORE_PREFIX=SCOPE-
#   CREDENTIALS=bin/credentials DATA_DIRECTORY=lineal-data OUTPUT_DIRECTORY=.
#   LISTEN_HOST=0.0.0.0 BASE_PORT=7400   node INDEX listens on BASE_PORT plus twice INDEX, and on the next port
set -euo pipefail
cd "$(dirname "$0")/.."
step=${1:-} index=${2:-} scope=${SCOPE:-keys} base_port=${BASE_PORT:-7400} workload=${WORKLOAD:-workloads/fleet.json}
credentials=${CREDENTIALS:-bin/credentials} data_directory=${DATA_DIRECTORY:-lineal-data} output_directory=${OUTPUT_DIRECTORY:-.}
# A process leaves about twice this many bytes of logs.
max_log_size=150000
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
	LINEAL_JWT_SECRET=$(<"$credentials/jwt-secret") exec bin/lineal-harness "$1" --urls "$(join_with_commas "${urls[@]}")" \
		--tls-ca "$credentials/certificate.pem" --store-prefix "${STORE_PREFIX:-$scope-}" "${@:2}"
}

is_running() {
	[[ $(ps -o state= -p "$1") == [^Z]* ]]
}

# rotate_log FILE keeps the first lines in FILE.gz, and the last ones in FILE.
rotate_log() {
	(($(wc -c <"$1") > max_log_size)) || return 0
	if [[ ! -e $1.gz ]] || (($(wc -c <"$1.gz") < max_log_size)); then
		head -c $((5 * max_log_size)) "$1" | gzip >>"$1.gz"
	fi
	local last_lines
	last_lines=$(tail -n 100 "$1" | tail -c $((max_log_size / 5)))
	echo "$last_lines" >"$1"
}

# sample_machine FILE PID appends the counters of the machine, and the CPU time of PID without its children.
sample_machine() {
	[[ -e $1 ]] || printf '%s\t' unix_s user_s system_s interrupt_s iowait_s idle_s stolen_s harness_s \
		cpu_pressure_s io_pressure_s written_mib sent_mib | sed 's/\t$/\n/' >"$1"
	cat /proc/stat "/proc/$2/stat" /proc/pressure/{cpu,io} /proc/vmstat /proc/net/netstat |
		awk -v now="$(date +%s.%1N)" -v pid="$2" -v hz="$(getconf CLK_TCK)" -v OFS='\t' -v OFMT=%.2f '
			$1 == "cpu" { split($0, ticks) }
			$1 == pid { harness = $14 + $15 }
			$1 == "some" { pressure[pressure_count++] = substr($5, 7) / 1e6 }
			$1 == "pgpgout" { written = $2 / 1024 }
			$1 == "IpExt:" { if (column) sent = $column / 2^20; else for (i = 2; i <= NF; i++) if ($i == "OutOctets") column = i }
			END {
				print now, (ticks[2] + ticks[3]) / hz, ticks[4] / hz, (ticks[7] + ticks[8]) / hz, ticks[6] / hz, ticks[5] / hz, ticks[9] / hz,
					harness / hz, pressure[0] + 0, pressure[1] + 0, written + 0, sent + 0
			}' >>"$1"
}

# start_harness NAME COMMAND [ARGUMENT...] fails if the process refuses its arguments.
start_harness() {
	local path=$output_directory/$1 pid
	if [[ -e $path.pid ]] && is_running "$(<"$path.pid")"; then
		echo "$1 is already running" >&2 && exit 1
	fi
	mkdir -p "$output_directory"
	run_harness "${@:2}" </dev/null >>"$path.log" 2>&1 &
	pid=$!
	echo $pid >"$path.pid"
	{
		while is_running $pid; do
			sample_machine "$path.machine.tsv" $pid || true
			sleep 2 && rotate_log "$path.log"
		done
		grep -E '^(PASSED|FAILED|lineal-harness: error)' "$path.log" | head -n 1 >"$path.verdict"
	} </dev/null >/dev/null 2>&1 &
	sleep 2
	is_running $pid || { tail -n 3 "$path.log" >&2 && exit 1; }
}

case $step in
credentials) bin/lineal-harness credentials "$credentials" --hosts "$(join_with_commas "${hosts[@]}")" >/dev/null ;;
node)
	port=$((base_port + 2 * index))
	mkdir -p "$data_directory"
	[[ -e $output_directory/node.$index.tsv ]] && is_restart=1 || is_restart=0
	LINEAL_PARTITION_COUNT=${LINEAL_PARTITION_COUNT:-$((10 * ${#hosts[@]}))} \
		start_harness "node.$index" node "$workload" --node-index "$index" --samples "$output_directory/node.$index.tsv" -- \
		bin/lineal serve --node-id $((index + 1)) --peers "$(join_with_commas "${peers[@]}")" --data-dir "$data_directory/$index" \
		--listen "${LISTEN_HOST:-0.0.0.0}:$port" --peer-listen "${LISTEN_HOST:-0.0.0.0}:$((port + 1))" --advertise-url "${urls[index]:-}" \
		--tls-cert "$credentials/certificate.pem" --tls-key "$credentials/key.pem" \
		--peer-tls-cert "$credentials/peer-certificate.pem" --peer-tls-key "$credentials/peer-key.pem" --peer-tls-ca "$credentials/peer-certificate.pem" "${@:3}"
	# The supervisor restarts a node that refuses its flags.
	if ((!is_restart)) && grep -q 'exited by itself' "$output_directory/node.$index.log"; then
		kill "$(<"$output_directory/node.$index.pid")"
		rm "$output_directory/node.$index.tsv"
		tail -n 3 "$output_directory/node.$index.log" >&2
		mv "$output_directory/node.$index.log" "$output_directory/node.$index.refused.log" && exit 1
	fi
	if ((index == 0 && !is_restart)); then
		run_lineal init --retry-timeout 5m </dev/null >"$output_directory/init.log" 2>&1 &
	fi
	;;
generator)
	start_harness "generator.$index" run "$workload" --scale "${SCALE:-1}" --conflict-scope "$scope" --secure --sdk-share "${SDK_SHARE:-0.05}" \
		--report-networks office,lte --fleet "${GENERATORS:-depot:50 regional:40 branch,crew:58}" --generator-index "$index" \
		--report "$output_directory/generator.$index.json.gz" "${@:3}"
	;;
status) run_harness status "${@:2}" ;;
stop)
	pid=$(<"$output_directory/$2.pid")
	if is_running "$pid"; then kill "$pid"; fi
	while is_running "$pid"; do sleep 0.1; done
	;;
lineal) run_lineal "${@:2}" ;;
metrics) urls=("${urls[index]}") && run_harness get /metrics ;;
profile) urls=("${urls[index]}") && run_harness get "/debug/pprof/profile?seconds=${3:-10}" ;;
*)
	sed -n '3,17s/^# //p' scripts/bench-fleet.sh >&2
	exit 2
	;;
esac
