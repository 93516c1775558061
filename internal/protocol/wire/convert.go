// Package wire holds the messages of the device protocol, generated from
// proto/lineal/v1/sync.proto, and their conversions to eventlog types.
package wire

import "github.com/wistera/lineal/internal/protocol/eventlog"

const (
	// Path is the URL path of the WebSocket endpoint.
	Path = "/v1/sync"
	// Subprotocol names the protocol version in the WebSocket handshake.
	Subprotocol = "lineal.v1"
	// MaxChainEventCount bounds the unresolved events of a chain.
	MaxChainEventCount = eventlog.MaxPushEventCount
	// MaxChainSize bounds their records, in bytes.
	MaxChainSize = eventlog.MaxPushSize
	// MaxClientEnvelopeSize bounds a WebSocket message from a device, in bytes.
	MaxClientEnvelopeSize = 2 * eventlog.MaxPushSize
)

// The codes of Error and Restart messages and of HTTP errors.
const (
	CodeInvalidRequest  = "invalid_request"
	CodeTooLarge        = "too_large"
	CodeUnauthenticated = "unauthenticated"
	CodeForbidden       = "forbidden"
	CodeTopicForbidden  = "topic_forbidden"
	CodeHistoryMismatch = "history_mismatch"
	CodeStoreDeleted    = "store_deleted"
	CodeServerAhead     = "server_ahead"
	CodeEventIDConflict = "event_id_conflict"
	CodeEventDropped    = "event_dropped"
	CodeEventRefused    = "event_refused"
	CodeSchemaViolation = "schema_violation"
	CodeRightsChanged   = "rights_changed"
	CodeRateLimited     = "rate_limited"
	CodeOverloaded      = "overloaded"
	CodeDiskFull        = "disk_full"
	CodeQuotaExceeded   = "quota_exceeded"
	CodeUnavailable     = "unavailable"
	CodeDuplicate       = "duplicate"
	CodeSuperseded      = "superseded"
	CodeChainBroken     = "chain_broken"
	CodeUpgradeRequired = "upgrade_required"
	CodeRedirect        = "redirect"
)

// EncodeBlock converts block for a device, without copying its data.
func EncodeBlock(block eventlog.Block) *Block {
	message := &Block{
		StartSeq: block.Start.Seq, StartHash: block.Start.Hash, EndSeq: block.End.Seq, EndHash: block.End.Hash,
		PlainSize: uint32(block.PlainSize), Data: block.Data,
	}
	if block.IsCompressed {
		message.Encoding = Encoding_ENCODING_ZSTD
	}
	return message
}

// EncodeBlockWithMetadata is EncodeBlock for all other readers.
func EncodeBlockWithMetadata(block eventlog.Block) *Block {
	message := EncodeBlock(block)
	message.Metadata = block.Metadata
	return message
}

// Decode is the inverse of EncodeBlockWithMetadata.
func (b *Block) Decode() eventlog.Block {
	return eventlog.Block{
		Start: eventlog.Cursor{Seq: b.GetStartSeq(), Hash: b.GetStartHash()},
		End:   eventlog.Cursor{Seq: b.GetEndSeq(), Hash: b.GetEndHash()},
		Data:  b.GetData(), IsCompressed: b.GetEncoding() == Encoding_ENCODING_ZSTD, PlainSize: int(b.GetPlainSize()),
		Metadata: b.GetMetadata(),
	}
}

// EncodeScope converts scope.
func EncodeScope(scope eventlog.Scope) *Scope {
	return &Scope{IsKeyed: !scope.IsWholeStore(), Keys: scope}
}

// Decode is the inverse of EncodeScope.
func (s *Scope) Decode() eventlog.Scope {
	if !s.GetIsKeyed() {
		return nil
	}
	return append(eventlog.Scope{}, s.GetKeys()...)
}

// Head returns the confirmed position after u.
func (u *Update) Head() eventlog.Cursor {
	return eventlog.Cursor{Seq: u.GetHeadSeq(), Hash: u.GetHeadHash()}
}
