package wire

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/internal/protocol/structure"
)

// minStructuredVersionCount is the number of versions from which a message repeats enough structure.
const minStructuredVersionCount = 4

// The field numbers from a ClientMessage to its records.
var (
	pushRecordsPath   = []protowire.Number{2, 3, 2}
	replayRecordsPath = []protowire.Number{3, 6, 2}
)

// EncodeUpload returns a Structured message with the content of message, if that is
// smaller. Otherwise it returns message.
func EncodeUpload(message *ClientMessage) *ClientMessage {
	path := pushRecordsPath
	if len(message.GetReplay().GetVersions()) >= minStructuredVersionCount {
		path = replayRecordsPath
	} else if len(message.GetPush().GetVersions()) < minStructuredVersionCount {
		return message
	}
	plain, _ := message.MarshalVT() // The generated encoder has no failure.
	structured := &Structured{PlainSize: uint32(len(plain))}
	structure.BorrowEncoder(func(encoder *structure.Encoder) {
		structured.Data = slices.Clone(encodeStructure(encoder, plain, path).Data)
	})
	encoded := &ClientMessage{Body: &ClientMessage_Structured{Structured: structured}}
	if encoded.SizeVT() >= len(plain) {
		return message
	}
	// No hash covers an upload, so a fault in the encoder would otherwise alter events permanently.
	if decoded, _ := structure.Decode(structured.GetData(), len(plain)); !bytes.Equal(decoded, plain) {
		return message
	}
	return encoded
}
