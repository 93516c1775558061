package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/bits"
	"os"
)

// The layout is that of https://www.sqlite.org/fileformat.html#the_write_ahead_log.
const (
	walHeaderSize      = 32
	walFrameHeaderSize = 24
	walReadBufferSize  = 128 << 10
)

// rewriteWAL makes the frames that SQLite has recovered durable. A failed sync leaves them in the page cache, marked
// clean. After a checkpoint and a power loss, the older frames on the disk would hide a part of their pages.
func rewriteWAL(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, math.MaxInt64))
	return errors.Join(err, file.Sync(), file.Close())
}

// walReader reads a WAL as SQLite's recovery does after a crash.
type walReader struct {
	// file stays open, so that a commit needs no free descriptor.
	file   *os.File
	buffer *bufio.Reader
}

func openWALReader(path string) (*walReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &walReader{file, bufio.NewReaderSize(nil, walReadBufferSize)}, nil
}

// countRecoverableFrames returns the number of frames up to the last valid commit, or 0 if none of them contains nonce.
func (r *walReader) countRecoverableFrames(nonce []byte) (frameCount int, err error) {
	r.buffer.Reset(io.NewSectionReader(r.file, 0, math.MaxInt64))
	header, err := r.readBytes(walHeaderSize)
	if header == nil {
		return 0, err
	}
	checksum := walChecksum{isBigEndian: header[3]&1 == 1}
	if checksum.addWords(header[:24]); !checksum.isStoredIn(header[24:]) {
		return 0, nil
	}
	frameSize, salt := walFrameHeaderSize+int(binary.BigEndian.Uint32(header[8:])), [8]byte(header[16:])
	hasNonce := false
	for index := 0; ; index++ {
		frame, err := r.readBytes(frameSize)
		if frame == nil || [8]byte(frame[8:]) != salt {
			return frameCount, err
		}
		checksum.addWords(frame[:8])
		if checksum.addWords(frame[walFrameHeaderSize:]); !checksum.isStoredIn(frame[16:]) {
			return frameCount, nil
		}
		hasNonce = hasNonce || bytes.Contains(frame, nonce)
		if isCommit := binary.BigEndian.Uint32(frame[4:]) != 0; isCommit && hasNonce {
			frameCount = index + 1
		}
	}
}

// readBytes returns nil at the end of the file. The result is valid until the next call.
func (r *walReader) readBytes(size int) ([]byte, error) {
	data, err := r.buffer.Peek(size)
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_, err = r.buffer.Discard(size)
	return data, err
}

type walChecksum struct {
	isBigEndian   bool
	first, second uint32
}

func (c *walChecksum) addWords(data []byte) {
	first, second, isBigEndian := c.first, c.second, c.isBigEndian
	for ; len(data) >= 8; data = data[8:] {
		even, odd := binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])
		if isBigEndian {
			even, odd = bits.ReverseBytes32(even), bits.ReverseBytes32(odd)
		}
		first += even + second
		second += odd + first
	}
	c.first, c.second = first, second
}

func (c *walChecksum) isStoredIn(data []byte) bool {
	return binary.BigEndian.Uint32(data) == c.first && binary.BigEndian.Uint32(data[4:]) == c.second
}
