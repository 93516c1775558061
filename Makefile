GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
BUF := github.com/bufbuild/buf/cmd/buf@v1.76.0
TOOLS := $(CURDIR)/.tools

# Extra flags for go test, such as -race.
GO_TEST_FLAGS ?=

.PHONY: build demo test test-go lint lint-go generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/lineal ./cmd/lineal-harness

demo: build
	scripts/demo.sh

test: test-go

test-go:
	go test -timeout 40m $(GO_TEST_FLAGS) ./...

lint: lint-go

lint-go: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run --allow-parallel-runners

generate: $(TOOLS)/buf
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go
	PATH="$(TOOLS):$$PATH" buf generate

clean:
	rm -rf bin .demo $(TOOLS)

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install $(GOLANGCI_LINT)

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install $(BUF)
