# Run from the repository root by `make generate`. The SDK needs only the device protocol.
version: v2
inputs:
  - directory: .
    paths: [proto/lineal/v1]
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: sdk/client/src/generated
    opt: [target=ts, import_extension=js]
