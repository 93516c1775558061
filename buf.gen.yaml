version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/wistera/lineal
  # Codecs without reflection, for the messages between nodes. They do not validate
  # UTF-8, so messages from and to devices use the package proto.
  - local: protoc-gen-go-vtproto
    out: .
    opt: module=github.com/wistera/lineal,features=size+marshal+unmarshal
    types: [lineal.peer.v1, lineal.v1]
  - local: protoc-gen-go-vtproto
    out: .
    opt: module=github.com/wistera/lineal,features=size+marshal+unmarshal_unsafe
    types: [lineal.replication.v1]
