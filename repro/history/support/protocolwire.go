package main

// The encodings of docs/protocol.md, written without the product's packages.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/client"
)

// encodedMessage is a protobuf message of sync.proto.
type encodedMessage []byte

func (m encodedMessage) addNumber(field protowire.Number, value uint64) encodedMessage {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

func (m encodedMessage) addFlag(field protowire.Number, value bool) encodedMessage {
	return m.addNumber(field, protowire.EncodeBool(value))
}

func (m encodedMessage) addBytes(field protowire.Number, value []byte) encodedMessage {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

func (m encodedMessage) addFixed64(field protowire.Number, value uint64) encodedMessage {
	return protowire.AppendFixed64(protowire.AppendTag(m, field, protowire.Fixed64Type), value)
}

// decodedMessage holds the values of a message by field number.
type decodedMessage struct {
	numbers map[protowire.Number]uint64
	lists   map[protowire.Number][][]byte
}

func decodeMessage(data []byte) decodedMessage {
	message := decodedMessage{map[protowire.Number]uint64{}, map[protowire.Number][][]byte{}}
	for len(data) > 0 {
		field, kind, size := protowire.ConsumeTag(data)
		switch data = data[size:]; kind {
		case protowire.VarintType:
			message.numbers[field], _ = protowire.ConsumeVarint(data)
		case protowire.Fixed64Type:
			message.numbers[field], _ = protowire.ConsumeFixed64(data)
		case protowire.BytesType:
			value, _ := protowire.ConsumeBytes(data)
			message.lists[field] = append(message.lists[field], value)
		}
		data = data[protowire.ConsumeFieldValue(field, kind, data):]
	}
	return message
}

func (m decodedMessage) getBytes(field protowire.Number) []byte {
	return bytes.Join(m.lists[field], nil)
}

func decodeRecords(data []byte) (events []*client.LogEvent) {
	readString := func() string {
		text, size := protowire.ConsumeString(data)
		data = data[size:]
		return text
	}
	for len(data) > 0 {
		event := &client.LogEvent{ClientID: readString(), ID: readString(), Type: readString()}
		scope, size := binary.Uvarint(data)
		if data = data[size:]; scope > 0 {
			event.ConflictKeys = []string{}
		}
		for ; scope > 1; scope-- {
			event.ConflictKeys = append(event.ConflictKeys, readString())
		}
		event.Data = []byte(readString())
		events = append(events, event)
	}
	return events
}

// payloadDecoder decompresses the blocks and frames of one connection.
type payloadDecoder struct {
	input  bytes.Buffer
	stream *zstd.Decoder
}

func (d *payloadDecoder) decodePayload(encoding, plainSize uint64, data []byte) (plain []byte, err error) {
	const uncompressed, wholeFrame, streamStart = 0, 1, 2
	if encoding == streamStart {
		d.input.Reset()
		// The wrapper hides the buffer's type, for which the decoder expects complete frames.
		d.stream, _ = zstd.NewReader(struct{ io.Reader }{&d.input}, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(1<<20))
	}
	switch {
	case encoding == uncompressed:
		return data, nil // A node omits plain_size from such a frame.
	case encoding == wholeFrame:
		plain, err = blockDecoder.DecodeAll(data, nil)
	case d.stream == nil:
		err = fmt.Errorf("encoding=%d without an open stream", encoding)
	default:
		d.input.Write(data)
		plain = make([]byte, plainSize)
		_, err = io.ReadFull(d.stream, plain)
	}
	if err == nil && uint64(len(plain)) != plainSize {
		err = fmt.Errorf("%d bytes, but plain_size=%d", len(plain), plainSize)
	}
	return plain, err
}
