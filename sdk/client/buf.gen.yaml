# Run from the repository root by `make generate`. The SDK needs only the device protocol.
# ts-proto writes plain codecs, which spares the bundle a reflection runtime of 14 KB gzipped.
# Decoders and encoders are separate files, so that a bundler keeps only the direction that the SDK uses of each message.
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
      - enumsAsLiterals=true
      - outputJsonMethods=false
      - outputPartialMethods=false
      - exportCommonSymbols=false
      - annotateFilesWithVersion=false
      - outputEncodeMethods=decode-only
  - local: node_modules/.bin/protoc-gen-ts_proto
    out: sdk/client/src/generated
    opt:
      - fileSuffix=_encode_pb
      - importSuffix=.js
      - forceLong=bigint
      - oneof=unions-value
      - removeEnumPrefix=true
      - unrecognizedEnum=false
      - enumsAsLiterals=true
      - outputJsonMethods=false
      - outputPartialMethods=false
      - exportCommonSymbols=false
      - annotateFilesWithVersion=false
      - outputEncodeMethods=encode-only
