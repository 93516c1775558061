package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A frame is the payload's size and CRC-32C, each 4 bytes in big-endian order,
// and the payload. An empty frame is a ping, which the receiver answers with one byte.
const (
	frameHeaderSize = 8
	// MaxMessageSize bounds the encoding of one message, in bytes.
	MaxMessageSize = 64 << 20
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	pingFrame       [frameHeaderSize]byte
	errBadFrame     = errors.New("malformed frame")
)

// sealFrame writes the header of frame, whose payload is in place.
func sealFrame(frame []byte) {
	payload := frame[frameHeaderSize:]
	binary.BigEndian.PutUint32(frame, uint32(len(payload)))
	binary.BigEndian.PutUint32(frame[4:], crc32.Checksum(payload, castagnoliTable))
}

func appendFrame(frames []byte, message Message) ([]byte, error) {
	start, size := len(frames), message.SizeVT()
	if size > MaxMessageSize {
		return nil, fmt.Errorf("message has %d bytes, maximum %d", size, MaxMessageSize)
	}
	frames = slices.Grow(frames, frameHeaderSize+size)[:start+frameHeaderSize+size]
	if _, err := message.MarshalToSizedBufferVT(frames[start+frameHeaderSize:]); err != nil {
		return nil, err
	}
	sealFrame(frames[start:])
	return frames, nil
}

func encodeFrame(payload []byte) []byte {
	frame := append(make([]byte, frameHeaderSize), payload...)
	sealFrame(frame)
	return frame
}

// readFrame passes the next payload to handle, which must not retain it.
func readFrame(reader *bufio.Reader, maxSize int, handle func(payload []byte) error) error {
	header, err := readBuffered(reader, frameHeaderSize)
	if err != nil {
		return err
	}
	size, expectedChecksum := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
	var payload []byte
	switch {
	case uint64(size) > uint64(maxSize):
		err = fmt.Errorf("payload has %d bytes, maximum %d: %w", size, maxSize, errBadFrame)
	case int(size) <= reader.Size():
		payload, err = readBuffered(reader, int(size))
	default:
		payload = slices.Grow(frameBuffer(nil).acquire(), int(size))[:size]
		defer frameBuffer(payload).release()
		_, err = io.ReadFull(reader, payload)
	}
	if err != nil {
		return err
	}
	if checksum := crc32.Checksum(payload, castagnoliTable); checksum != expectedChecksum {
		return fmt.Errorf("payload has checksum %08x, expected %08x: %w", checksum, expectedChecksum, errBadFrame)
	}
	return handle(payload)
}

// readBuffered returns bytes that are valid until the next read. They must fit into the buffer of reader.
func readBuffered(reader *bufio.Reader, size int) ([]byte, error) {
	data, err := reader.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = reader.Discard(size)
	return data, err
}
