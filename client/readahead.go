package client

import (
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type receivedEnvelope struct {
	messages []*wire.ServerMessage
	err      error
}

// envelopeReader reads and decompresses the next envelope of a catch-up on another
// goroutine, while the reducer runs on the current one. A live connection has no such goroutine.
type envelopeReader struct {
	connection *connection
	// cache, if not nil, turns the read-ahead off, because its messages are shared.
	cache *decoding.Cache
	// next is nil unless a read is under way. That read ends with the connection.
	next chan receivedEnvelope
}

func (r *envelopeReader) receive() ([]*wire.ServerMessage, error) {
	var current receivedEnvelope
	if r.next != nil {
		current, r.next = <-r.next, nil
	} else {
		current.messages, current.err = r.connection.receive(r.cache)
	}
	if r.cache == nil && len(current.messages) > 0 && current.messages[len(current.messages)-1].GetBlock() != nil {
		next := make(chan receivedEnvelope, 1)
		r.next = next
		go func() {
			messages, err := r.connection.receive(nil)
			decompressBlocks(messages)
			next <- receivedEnvelope{messages, err}
		}()
	}
	return current.messages, current.err
}

// decompressBlocks leaves a damaged block as it is, for the machine to report.
func decompressBlocks(messages []*wire.ServerMessage) {
	totalSize := 0
	for _, message := range messages {
		if body, isBlock := message.GetBody().(*wire.ServerMessage_Block); isBlock && !body.Block.GetEncoding().IsStream() && totalSize < eventlog.MaxPlainSize {
			if block, err := body.Block.Decode().Decompress(); err == nil {
				body.Block.Encoding, body.Block.Data = wire.Encoding_ENCODING_UNSPECIFIED, block.Data
				totalSize += block.PlainSize
			}
		}
	}
}
