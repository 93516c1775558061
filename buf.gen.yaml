version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/wistera/lineal
  # Codecs without reflection, for the path of an event on a server. They do not validate UTF-8.
  - local: protoc-gen-go-vtproto
    out: .
    opt:
      - module=github.com/wistera/lineal
      - features=size+marshal+unmarshal
      # A device's messages, whose unknown fields must not be forwarded to the leader.
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.ClientMessage
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Push
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Replay
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Version
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Scope
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Hello
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Pong
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.Progress
      - ignoreUnknownFields=github.com/wistera/lineal/internal/protocol/wire.RefreshToken
    types: [lineal.peer.v1, lineal.v1]
  - local: protoc-gen-go-vtproto
    out: .
    opt: module=github.com/wistera/lineal,features=size+marshal+unmarshal_unsafe
    types: [lineal.replication.v1]
