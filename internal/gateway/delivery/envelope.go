package delivery

import (
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/wire"
)

// Field numbers in sync.proto.
const (
	envelopeMessagesField = 1
	messageBlockField     = 3
	blockDataField        = 7
)

func appendFieldHeader(data []byte, field protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.BytesType), uint64(size))
}

// AppendMessage appends message to an encoded wire.ServerEnvelope.
func AppendMessage(envelope []byte, message *wire.ServerMessage) []byte {
	extended, err := proto.MarshalOptions{}.MarshalAppend(envelope, &wire.ServerEnvelope{Messages: []*wire.ServerMessage{message}})
	if err != nil {
		// Only a string that is not UTF-8 fails, and a device would reject it too.
		return AppendRestart(envelope, wire.CodeInvalidRequest, err.Error(), 0)
	}
	return extended
}

// AppendRestart appends a Restart of whichever chain is open to an encoded envelope.
func AppendRestart(envelope []byte, code, text string, retryAfter time.Duration) []byte {
	restart := &wire.Restart{Code: code, Message: strings.ToValidUTF8(text, "?"), RetryAfterMs: uint32(retryAfter.Milliseconds())}
	return AppendMessage(envelope, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: restart}})
}

func appendFrame(envelope []byte, frame *wire.Frame) []byte {
	return AppendMessage(envelope, &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: frame}})
}

func appendHeartbeat(envelope []byte, heartbeat *wire.Heartbeat) []byte {
	return AppendMessage(envelope, &wire.ServerMessage{Body: &wire.ServerMessage_Heartbeat{Heartbeat: heartbeat}})
}

func marshalUpdate(update *wire.Update) []byte {
	plain, _ := proto.Marshal(update) // cannot fail: an Update has no string field
	return plain
}

// EncodeBlock returns an envelope with block, in two parts. The data of a block
// that is already compressed is neither decoded nor copied.
func EncodeBlock(block eventlog.Block) (prefix, data []byte) {
	if isWorthCompressing(block.PlainSize, 1) {
		block = block.Compress()
	}
	message := wire.EncodeBlock(block)
	data, message.Data = message.GetData(), nil
	fields, _ := proto.Marshal(message) // cannot fail: a Block has no string field
	fields = appendFieldHeader(fields, blockDataField, len(data))
	blockSize := len(fields) + len(data)

	prefix = appendFieldHeader(nil, envelopeMessagesField, protowire.SizeTag(messageBlockField)+protowire.SizeBytes(blockSize))
	prefix = appendFieldHeader(prefix, messageBlockField, blockSize)
	return append(prefix, fields...), data
}
