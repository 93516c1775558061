package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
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

func encodeFrame(payload []byte) []byte {
	frame := append(make([]byte, frameHeaderSize), payload...)
	sealFrame(frame)
	return frame
}

// readFrame returns the next payload, which is valid until the next read from reader.
func readFrame(reader *bufio.Reader, maxSize int) ([]byte, error) {
	header, err := readBytes(reader, frameHeaderSize)
	if err != nil {
		return nil, err
	}
	size, expectedChecksum := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
	if uint64(size) > uint64(maxSize) {
		return nil, fmt.Errorf("payload has %d bytes, maximum %d: %w", size, maxSize, errBadFrame)
	}
	payload, err := readBytes(reader, int(size))
	if err != nil {
		return nil, err
	}
	if checksum := crc32.Checksum(payload, castagnoliTable); checksum != expectedChecksum {
		return nil, fmt.Errorf("payload has checksum %08x, expected %08x: %w", checksum, expectedChecksum, errBadFrame)
	}
	return payload, nil
}

// readBytes avoids a copy if the bytes fit into the buffer of reader.
func readBytes(reader *bufio.Reader, size int) ([]byte, error) {
	if size > reader.Size() {
		data := make([]byte, size)
		_, err := io.ReadFull(reader, data)
		return data, err
	}
	data, err := reader.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = reader.Discard(size)
	return data, err
}
