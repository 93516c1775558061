package client

import (
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// The limits of the envelopes that a late connection reads ahead.
const maxReadAheadCount, maxReadAheadSize = 1 << 14, 16 << 20

type receivedEnvelope struct {
	messages []*wire.ServerMessage
	err      error
}

// envelopeReader reads ahead on another goroutine, while the app's functions run on the current one. In a
// catch-up, it decompresses the next envelope. On a late connection, it finds the latest head in the socket's
// backlog. A timely live connection has no such goroutine.
type envelopeReader struct {
	connection *connection
	// cache, if not nil, turns the read-ahead off, because its messages are shared.
	cache *decoding.Cache
	// next is nil unless a read-ahead has begun. That closes it, at the latest with the connection.
	next chan receivedEnvelope
}

func (r *envelopeReader) receive() ([]*wire.ServerMessage, error) {
	var current receivedEnvelope
	isReceived := false
	if r.next != nil {
		if current, isReceived = <-r.next; !isReceived || cap(r.next) == 1 {
			r.next = nil
		}
	}
	if !isReceived {
		current.messages, current.err = r.connection.receive(r.cache)
	}
	if r.cache == nil && r.next == nil && len(current.messages) > 0 {
		if current.messages[len(current.messages)-1].GetBlock() != nil {
			r.startReadAhead(1)
		} else if r.connection.isLate.Load() {
			r.startReadAhead(maxReadAheadCount)
		}
	}
	return current.messages, current.err
}

func (r *envelopeReader) startReadAhead(maxCount int) {
	c, next := r.connection, make(chan receivedEnvelope, maxCount)
	r.next = next
	go func() {
		defer close(next)
		for count, size := 1, 0; ; count++ {
			messages, err := c.receive(nil)
			decompressBlocks(messages)
			for _, message := range messages {
				if size += message.SizeVT(); message.GetHeartbeat() != nil {
					c.readAheadHeadSeq.Store(message.GetHeartbeat().GetHeadSeq())
				}
			}
			if next <- (receivedEnvelope{messages, err}); err != nil || count == maxCount || size >= maxReadAheadSize || !c.isLate.Load() {
				return
			}
		}
	}()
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
