package viewsnapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
)

// MaxCompressedSize bounds the gzip data of a part, and the content of that data, in bytes.
const MaxCompressedSize = MaxPartSize + MaxPartSize/256

// Compress returns p as it is stored and sent.
func (p Part) Compress() []byte {
	var data bytes.Buffer
	// A part is compressed once and downloaded many times. The level is valid, and a bytes.Buffer accepts every write.
	writer, _ := gzip.NewWriterLevel(&data, gzip.BestCompression)
	_, _ = writer.Write(binary.AppendUvarint(nil, uint64(len(p))))
	structure.BorrowEncoder(func(encoder *structure.Encoder) {
		encoder.AddEntries(p)
		message := encoder.Finish()
		// Values without the structure of JSON compress better undivided.
		if len(message.Data) > len(p)/4*3 {
			encoder.Reset()
			encoder.AddBytes(p)
			message = encoder.Finish()
		}
		for _, section := range message.Parts {
			// A flush gives each section its own Huffman code.
			_, _ = writer.Write(section)
			_ = writer.Flush()
		}
	})
	_ = writer.Close()
	return data.Bytes()
}

// DecompressPart returns the part that data holds, if that has the given id.
func DecompressPart(id PartID, data []byte) (Part, error) {
	part, err := decompressData(data)
	switch {
	case errors.Is(err, eventlog.ErrTooLarge):
		return nil, fmt.Errorf("part %s has more than %d bytes of entries: %w", id, MaxPartSize, err)
	case err != nil:
		return nil, fmt.Errorf("decompress part %s (%w): %w", id, err, eventlog.ErrInvalid)
	case part.ComputeID() != id:
		return nil, fmt.Errorf("part %s has the SHA-256 %s: %w", id, part.ComputeID(), eventlog.ErrInvalid)
	}
	return part, nil
}

func decompressData(data []byte) (Part, error) {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	// A gzip member ends with the size of its content.
	content.Grow(int(min(binary.LittleEndian.Uint32(data[len(data)-4:]), MaxCompressedSize)) + bytes.MinRead)
	if _, err := content.ReadFrom(io.LimitReader(reader, MaxCompressedSize+1)); err != nil {
		return nil, err
	}
	if content.Len() > MaxCompressedSize {
		return nil, eventlog.ErrTooLarge
	}
	partSize, err := binary.ReadUvarint(&content)
	if err != nil {
		return nil, err
	}
	if partSize > MaxPartSize {
		return nil, eventlog.ErrTooLarge
	}
	return structure.Decode(content.Bytes(), int(partSize))
}
