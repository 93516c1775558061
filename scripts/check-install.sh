#!/usr/bin/env bash
# Installs the committed binary and both SDKs outside the checkout, from a local git URL,
# as docs/install.md says. Then apps outside it sync through three nodes.
set -euo pipefail
repository_url=file://$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
commit=$(git -C "$(dirname "$0")" rev-parse --short=12 HEAD)
port=${PORT:-$((20000 + RANDOM % 10000))}
work_directory=$(mktemp -d)
cluster_pid=
trap '[[ -z $cluster_pid ]] || kill "$cluster_pid" 2>/dev/null; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"

# A private module cache proves the download, and the user's own serves the dependencies.
GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)
export GOPROXY GOMODCACHE=$PWD/modules GOBIN=$PWD/bin GOFLAGS="-modcacherw -trimpath" CGO_ENABLED=0 GIT_ALLOW_PROTOCOL=file

export GOPRIVATE=github.com/wistera/lineal
export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.$repository_url.insteadOf GIT_CONFIG_VALUE_0=https://github.com/wistera/lineal
go install github.com/wistera/lineal/cmd/lineal@HEAD

mkdir app && cd app
go mod init example.com/app
go get github.com/wistera/lineal/client@HEAD
sdk_directory=$(go list -m -f '{{.Dir}}' github.com/wistera/lineal)
for file in claim/main.go jobs/jobs.go internal/command/command.go; do
	mkdir -p "$(dirname "$file")"
	sed 's|github.com/wistera/lineal/examples|example.com/app|' "$sdk_directory/examples/$file" >"$file"
done
go build -o ../bin/claim ./claim
cd ..

mkdir web-app && cd web-app
echo '{"type": "module"}' >package.json
npm install --no-audit --no-fund --prefer-offline "@lineal/client@git+$repository_url"
cat >main.js <<'END'
import { memoryStorage, openStore } from "@lineal/client";
const reduce = (transaction, event) => transaction.set("last", event.data);
const store = await openStore({ storeId: "crew", storage: memoryStorage(), server: { urls: [process.env.LINEAL_URL] }, reduce });
await store.waitUntilSynced();
console.log(store.query((view) => view.get("last").technician));
await store.close();
END
cd ..

bin/lineal version | grep "^commit: $commit"
bin/lineal dev --nodes 3 --data-dir cluster --port "$port" &
cluster_pid=$!
until [[ -f cluster/cluster.json ]]; do
	kill -0 "$cluster_pid" # ends the script if the cluster failed to start
	sleep 0.1
done
export LINEAL_URL=http://127.0.0.1:$port
bin/claim -url "$LINEAL_URL" -store crew | tee output
grep -q 'It is dropped: job 42 is already claimed by Alice' output
bin/lineal export crew | grep -q '"technician":"Alice"'
[[ $(node web-app/main.js) == Alice ]]
bin/lineal backup backup
bin/lineal restore backup --dry-run | grep '1 events and 1 tombstones in 1 stores'
echo "The installed binary and SDKs work."
