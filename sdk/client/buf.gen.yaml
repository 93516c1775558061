# Run from the repository root by `make generate`. The SDK needs only the device protocol.
# ts-proto writes plain codecs, which spares the bundle a reflection runtime of 14 KB gzipped.
version: v2
inputs:
  - directory: .
    paths: [proto/lineal/v1]
plugins:
  - local: node_modules/.bin/protoc-gen-ts_proto
    out: sdk/client/src/generated
    opt:
      - fileSuffix=_pb
      - importSuffix=.js
      - forceLong=bigint
      - oneof=unions-value
      - removeEnumPrefix=true
      - unrecognizedEnum=false
      - outputJsonMethods=false
      - outputPartialMethods=false
      - exportCommonSymbols=false
      - annotateFilesWithVersion=false
