package delivery

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Field numbers in sync.proto.
const (
	envelopeMessagesField = 1
	messageBlockField     = 3
	messageFrameField     = 2
	messageExcerptField   = 170
	blockDataField        = 7
)

// maxMessageHeaderSize covers two tags and sizes.
const maxMessageHeaderSize = 2 * (2 + binary.MaxVarintLen32)

func appendFieldHeader(data []byte, field protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.BytesType), uint64(size))
}

// appendMessageHeader starts a message in envelope, whose body is the given field and has size bytes.
func appendMessageHeader(envelope []byte, field protowire.Number, size int) []byte {
	return appendFieldHeader(appendFieldHeader(envelope, envelopeMessagesField, protowire.SizeTag(field)+protowire.SizeBytes(size)), field, size)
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
	return appendFrameAs(envelope, messageFrameField, frame)
}

func appendFrameAs(envelope []byte, field protowire.Number, frame *wire.Frame) []byte {
	size := frame.SizeVT()
	envelope = appendMessageHeader(slices.Grow(envelope, maxMessageHeaderSize+size), field, size)
	envelope = envelope[:len(envelope)+size]
	_, _ = frame.MarshalToSizedBufferVT(envelope) // The generated encoder has no failure.
	return envelope
}

func appendHeartbeat(envelope []byte, heartbeat *wire.Heartbeat) []byte {
	return AppendMessage(envelope, &wire.ServerMessage{Body: &wire.ServerMessage_Heartbeat{Heartbeat: heartbeat}})
}

// marshalUpdate uses the memory of buffer if it is large enough.
func marshalUpdate(buffer []byte, update *wire.Update) []byte {
	// Devices get no metadata. Other goroutines may be reading update.
	sent := wire.Update{ResetTerm: update.GetResetTerm(), Changes: update.GetChanges(), HeadSeq: update.GetHeadSeq(), HeadHash: update.GetHeadHash(), Revision: update.GetRevision()}
	size := sent.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, _ = sent.MarshalToSizedBufferVT(buffer) // The generated encoder has no failure.
	return buffer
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
	return append(appendMessageHeader(nil, messageBlockField, len(fields)+len(data)), fields...), data
}
