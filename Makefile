GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
BUF := github.com/bufbuild/buf/cmd/buf@v1.76.0
TOOLS := $(CURDIR)/.tools
NODE_MODULES := node_modules/.complete
DEMO_NODE_MODULES := node_modules/.package-lock.json
DEMO_WORKSPACES := --workspace sdk/client --workspace examples/dispatch-board

# Extra flags for go test, such as -race.
GO_TEST_FLAGS ?=

.PHONY: build build-typescript demo test test-go test-typescript test-install simulate lint lint-go lint-typescript generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/lineal ./cmd/lineal-harness

build-typescript: $(NODE_MODULES)
	npm run build

demo: build $(DEMO_NODE_MODULES)
	npm run --silent build $(DEMO_WORKSPACES)
	scripts/demo.sh

test: test-go test-typescript

# The harness's fault run includes TypeScript devices.
test-go: build-typescript
	go test -timeout 40m $(GO_TEST_FLAGS) ./...

test-typescript: build build-typescript
	npm test

simulate: build
	bin/lineal-harness simulate --seeds 2000
	go test -tags planted -run TestPlantedBugsAreCaught ./internal/harness/simulator

# Checks the last commit, not the working tree.
test-install:
	scripts/check-install.sh

lint: lint-go lint-typescript

lint-go: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run --allow-parallel-runners

lint-typescript: build-typescript
	npm run lint

generate: $(TOOLS)/buf $(NODE_MODULES)
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go
	PATH="$(TOOLS):$$PATH" buf generate
	$(TOOLS)/buf generate --template sdk/client/buf.gen.yaml

clean:
	rm -rf bin .demo $(TOOLS) node_modules sdk/*/dist examples/dispatch-board/dist

$(NODE_MODULES): package-lock.json
	npm ci
	touch $@

# The demo needs none of the tests' native modules, whose install scripts may need a C++ compiler and Python.
$(DEMO_NODE_MODULES): package-lock.json
	npm ci --ignore-scripts --include-workspace-root $(DEMO_WORKSPACES)

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install $(GOLANGCI_LINT)

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install $(BUF)
