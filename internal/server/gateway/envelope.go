package gateway

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/lxzan/gws"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// smallEnvelopeSize is the size up to which an envelope needs no share of the
	// memory budget.
	smallEnvelopeSize = 16 << 10
	// minUploadRate, in bytes per second, limits how long an envelope holds memory.
	minUploadRate = 8 << 10
	// maxFieldCount bounds the fields of one message's body, because decoding
	// allocates far more for an empty version than its two bytes.
	maxFieldCount = eventlog.MaxPushEventCount + 16

	envelopeMessagesField = 1
	originalScopeField    = 3
)

// versionsFields maps the fields ClientMessage.push and replay to their field versions.
var versionsFields = map[protowire.Number]protowire.Number{2: 3, 3: 6}

var envelopeBuffers = sync.Pool{New: func() any { return new([smallEnvelopeSize + 1]byte) }}

// readEnvelope waits up to timeout for an envelope of at most maxSize bytes, and
// passes each of its messages to handle, with its encoded size.
func (c *connection) readEnvelope(maxSize int, timeout time.Duration, handle func(message *wire.ClientMessage, size int) error) error {
	c.setReadTimeout(timeout)
	opcode, reader, err := c.websocket.NextReader()
	if err != nil {
		return errDisconnected
	}
	if opcode != gws.OpcodeBinary {
		return fmt.Errorf("received a text message, expected a binary one: %w", eventlog.ErrInvalid)
	}
	buffer := envelopeBuffers.Get().(*[smallEnvelopeSize + 1]byte)
	defer envelopeBuffers.Put(buffer)
	envelope, reservation := buffer[:0], c.gateway.memory.incoming.NewGroupReservation(c.socket.storeID, c.shareName)
	defer reservation.Release()
	for {
		size, err := reader.Read(envelope[len(envelope):cap(envelope)])
		envelope = envelope[:len(envelope)+size]
		switch {
		case len(envelope) > maxSize:
			return fmt.Errorf("message has more than %d bytes: %w", maxSize, eventlog.ErrTooLarge)
		case errors.Is(err, io.EOF):
			c.idleDeadline.Store(0) // handle may wait.
			return decodeEnvelope(envelope, handle)
		case err != nil:
			return errDisconnected
		case len(envelope) == cap(envelope):
			growth := min(len(envelope), maxSize+1-len(envelope))
			// Decoding copies the envelope.
			if err := reservation.GrowTo(2 * (len(envelope) + growth)); err != nil {
				return err
			}
			envelope = slices.Grow(envelope, growth)[: len(envelope) : len(envelope)+growth]
			c.setReadTimeout(timeout + time.Duration(growth/minUploadRate)*time.Second)
		}
	}
}

// decodeEnvelope decodes one message at a time, to bound the memory.
func decodeEnvelope(envelope []byte, handle func(message *wire.ClientMessage, size int) error) error {
	return visitFields(envelope, func(field protowire.Number, encoded []byte) error {
		if field != envelopeMessagesField {
			return nil
		}
		return decodeMessage(encoded, handle)
	})
}

func decodeMessage(encoded []byte, handle func(message *wire.ClientMessage, size int) error) error {
	if err := checkFieldCount(encoded); err != nil {
		return err
	}
	message := &wire.ClientMessage{}
	if err := message.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode message (%w): %w", err, eventlog.ErrInvalid)
	}
	return handle(message, len(encoded))
}

// handleStructured handles the content of structured. Every limit applies to its decoded size.
func (c *connection) handleStructured(structured *wire.Structured) error {
	plainSize := int(structured.GetPlainSize())
	if plainSize > wire.MaxClientEnvelopeSize {
		return fmt.Errorf("structured message has plain_size=%d, maximum %d: %w", plainSize, wire.MaxClientEnvelopeSize, eventlog.ErrTooLarge)
	}
	reservation := c.gateway.memory.incoming.NewGroupReservation(c.socket.storeID, c.shareName)
	defer reservation.Release()
	if plainSize > smallEnvelopeSize {
		if err := reservation.GrowTo(2 * plainSize); err != nil {
			return err
		}
	}
	encoded, err := structure.Decode(structured.GetData(), plainSize)
	if err != nil {
		return fmt.Errorf("%w: %w", err, eventlog.ErrInvalid)
	}
	return decodeMessage(encoded, func(message *wire.ClientMessage, size int) error {
		if message.GetPush() == nil && message.GetReplay() == nil {
			return fmt.Errorf("structured message holds neither a push nor a replay: %w", eventlog.ErrInvalid)
		}
		return c.handleMessage(message, size)
	})
}

func checkFieldCount(message []byte) error {
	if len(message) <= 2*maxFieldCount {
		return nil
	}
	fieldCount := 0
	return visitFields(message, func(bodyField protowire.Number, body []byte) error {
		versionsField := versionsFields[bodyField]
		return visitFields(body, func(field protowire.Number, value []byte) error {
			if fieldCount++; fieldCount > maxFieldCount {
				return fmt.Errorf("push has more than %d events: %w", eventlog.MaxPushEventCount, eventlog.ErrTooLarge)
			}
			if field == versionsField {
				return checkKeyCount(value)
			}
			return nil
		})
	})
}

// checkKeyCount bounds the original scope of an encoded version, the only list inside one.
func checkKeyCount(version []byte) error {
	keyCount := 0
	return visitFields(version, func(field protowire.Number, scope []byte) error {
		if field != originalScopeField {
			return nil
		}
		return visitFields(scope, func(protowire.Number, []byte) error {
			if keyCount++; keyCount > eventlog.MaxKeyCount {
				return fmt.Errorf("original_scope has more than %d keys: %w", eventlog.MaxKeyCount, eventlog.ErrTooLarge)
			}
			return nil
		})
	})
}

// visitFields calls visit for each length-delimited field of an encoded protobuf message.
func visitFields(message []byte, visit func(field protowire.Number, value []byte) error) error {
	for len(message) > 0 {
		field, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return fmt.Errorf("decode envelope (%w): %w", protowire.ParseError(size), eventlog.ErrInvalid)
		}
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagSize:])
			if err := visit(field, value); err != nil {
				return err
			}
		}
		message = message[size:]
	}
	return nil
}
