GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
BUF := github.com/bufbuild/buf/cmd/buf@v1.76.0
TOOLS := $(CURDIR)/.tools
NODE_MODULES := node_modules/.installed
SQLITE_ADDON := node_modules/.sqlite-built
# Outside the npm workspace, whose packages would otherwise all run on its newer Node.js.
LIVESTORE_MODULES := sdk/livestore/node_modules/.installed
EXPO_MODULES := examples/expo-crew/node_modules/.installed

# Extra flags for go test, such as -race.
GO_TEST_FLAGS ?=
# These start no goroutine. The race detector would only make their simulations slower.
PURE_PACKAGES := $(addprefix ./internal/,core/health core/placement core/replication core/sequencer device/syncstate)

.PHONY: build build-nats build-typescript build-livestore build-expo sqlite-addon bench-interfaces demo generate clean
.PHONY: test test-go test-go-pure test-go-concurrent test-typescript test-react-native test-install test-known-bugs simulate lint lint-go lint-platforms lint-python lint-repro lint-shell lint-typescript

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/lineal ./cmd/lineal-harness

# The driver and the server that scripts/compare-nats.sh runs.
build-nats:
	CGO_ENABLED=0 go build -C bench/nats -trimpath -o $(CURDIR)/bin/bench-nats .
	CGO_ENABLED=0 go build -C bench/nats -trimpath -o $(CURDIR)/bin/ github.com/nats-io/nats-server/v2

build-typescript: $(NODE_MODULES)
	npm run build

build-livestore: build-typescript $(LIVESTORE_MODULES)
	cd sdk/livestore && npm run build

build-expo: build-typescript $(EXPO_MODULES)
	cd examples/expo-crew && npm run copy-sdk

# Flags go into BENCH_FLAGS, such as --scale=10; see bench/interfaces/doc.go.
bench-interfaces: build build-typescript $(SQLITE_ADDON)
	npm run build:bench -w sdk/client
	go run ./bench/interfaces $(BENCH_FLAGS)

demo: build build-typescript
	scripts/demo.sh

test: test-go test-typescript test-react-native

test-go: test-go-pure test-go-concurrent

# The state machines are compared with those of the TypeScript SDK.
test-go-pure: build-typescript
	go test -timeout 40m $(PURE_PACKAGES)

# The harness's fault run includes TypeScript devices.
test-go-concurrent: build-typescript $(SQLITE_ADDON)
	go test -timeout 40m $(GO_TEST_FLAGS) $$(go list -e ./... | grep -vxF "$$(go list $(PURE_PACKAGES))")

test-typescript: build build-livestore $(SQLITE_ADDON)
	npm test
	cd sdk/livestore && npm test

test-react-native: build build-expo
	cd examples/expo-crew && npm test

simulate: build
	bin/lineal-harness simulate --seeds 2000
	go test -tags planted -run TestPlantedBugsAreCaught ./internal/harness/simulator

# Checks the last commit, not the working tree.
test-install:
	scripts/check-install.sh

# These are expected to fail.
test-known-bugs: build build-livestore $(SQLITE_ADDON)
	scripts/test-known-bugs.sh

lint: lint-go lint-platforms lint-typescript lint-shell lint-python lint-repro

lint-go: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run --allow-parallel-runners
	$(TOOLS)/golangci-lint run --allow-parallel-runners --build-tags planted
	go mod tidy -diff
	cd bench/nats && $(TOOLS)/golangci-lint run --allow-parallel-runners && go mod tidy -diff

# The platforms of docs/install.md that the tests do not cover.
lint-platforms:
	GOOS=windows GOARCH=amd64 CGO_ENABLED=0 go build ./cmd/lineal ./client
	GOOS=linux GOARCH=arm64 CGO_ENABLED=0 go build ./cmd/... ./client
	GOOS=darwin GOARCH=arm64 CGO_ENABLED=0 go build ./cmd/... ./client

lint-shell:
	shellcheck .ci/run scripts/*.sh

lint-python:
	flake8 --select E9,F scripts
	mypy --strict --cache-dir=/dev/null scripts/*.py

lint-repro: $(NODE_MODULES)
	git grep -lz '^#!/usr/bin/env python3' repro | xargs -0 flake8 --select E9,F --extend-ignore F403,F405 repro
	git grep -lzE '^#!(/usr)?/bin/(env )?(ba)?sh' repro | xargs -0r shellcheck
	! gofmt -l repro | grep .

lint-typescript: build-livestore build-expo
	npm run lint
	cd sdk/livestore && npm run typecheck
	cd examples/expo-crew && npm run typecheck

generate: $(TOOLS)/buf $(NODE_MODULES)
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto
	PATH="$(TOOLS):$$PATH" buf generate
	@# The generated decoders have a variable named wire, which hides that package.
	perl -pi -e 's/\bwire(?= "|\.[A-Z])/syncwire/' internal/core/peerwire/*_vtproto.pb.go
	$(TOOLS)/buf generate --template sdk/client/buf.gen.yaml

clean:
	rm -rf bin .demo $(TOOLS) node_modules sdk/*/node_modules sdk/*/dist examples/*/node_modules examples/*/dist

$(NODE_MODULES): package-lock.json
	npm ci
	touch $@

sqlite-addon: $(SQLITE_ADDON)

$(SQLITE_ADDON): $(NODE_MODULES)
	npm rebuild better-sqlite3 --ignore-scripts=false
	touch $@

# The script of the package node downloads its binary from the npm registry.
$(LIVESTORE_MODULES): sdk/livestore/package-lock.json | $(NODE_MODULES)
	cd sdk/livestore && npm ci --ignore-scripts && npm rebuild node
	touch $@

$(EXPO_MODULES): examples/expo-crew/package-lock.json | $(NODE_MODULES)
	cd examples/expo-crew && npm ci --ignore-scripts --loglevel=error && npm rebuild node
	touch $@

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install $(GOLANGCI_LINT)

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install $(BUF)
