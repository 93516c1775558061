# shellcheck shell=bash
# The benchmark scripts source this file, and stop the cluster with SIGTERM to $cluster_pid.

# start_dev_cluster BINARY DIRECTORY ARGUMENT-OF-dev... returns once the nodes are ready and DIRECTORY/cluster.json lists them.
start_dev_cluster() {
	"$1" dev --data-dir "$2" "${@:3}" >/dev/null &
	cluster_pid=$!
	until [[ -e $2/cluster.json ]]; do kill -0 $cluster_pid && sleep 0.1 || exit 1; done
}
