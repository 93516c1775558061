package apiwire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// BlocksContentType is the media type of a sequence of lineal.v1.Block messages,
	// each preceded by its size as a uvarint.
	BlocksContentType = "application/vnd.lineal.blocks.v1"
	// MaxImportBlockSize bounds an imported block, compressed or not, in bytes. It fits
	// eventlog.TargetBlockSize and one more event of the maximum size.
	MaxImportBlockSize = 2 << 20
)

// AppendBlock appends block to a sequence of blocks.
func AppendBlock(data []byte, block eventlog.Block) []byte {
	return append(AppendBlockHeader(data, block), block.Data...)
}

// AppendBlockHeader appends what precedes block.Data in a sequence of blocks.
func AppendBlockHeader(data []byte, block eventlog.Block) []byte {
	const dataField = 7
	message := wire.EncodeBlockWithMetadata(block)
	message.Data = nil
	header, _ := proto.Marshal(message) // Only a string field could fail.
	header = protowire.AppendVarint(protowire.AppendTag(header, dataField, protowire.BytesType), uint64(len(block.Data)))
	return append(binary.AppendUvarint(data, uint64(len(header)+len(block.Data))), header...)
}

// ReadBlock reads the next block of a sequence, or returns io.EOF. maxSize bounds its
// encoded and its plain size. The caller must verify its content.
func ReadBlock(source *bufio.Reader, maxSize int) (eventlog.Block, error) {
	var message wire.Block
	err := protodelim.UnmarshalOptions{MaxSize: int64(maxSize)}.UnmarshalFrom(source, &message)
	if sizeError, isMatch := errors.AsType[*protodelim.SizeTooLargeError](err); isMatch {
		return eventlog.Block{}, fmt.Errorf("block has %d bytes, maximum %d: %w", sizeError.Size, maxSize, eventlog.ErrTooLarge)
	}
	if errors.Is(err, proto.Error) {
		return eventlog.Block{}, newInvalidError("malformed block: %v", err)
	}
	if err != nil {
		return eventlog.Block{}, err
	}
	block := message.Decode()
	switch {
	case block.PlainSize > maxSize:
		err = fmt.Errorf("block has a plain_size of %d bytes, maximum %d: %w", block.PlainSize, maxSize, eventlog.ErrTooLarge)
	case !block.IsCompressed && (message.GetEncoding() != wire.Encoding_ENCODING_UNSPECIFIED || block.PlainSize != len(block.Data)):
		err = newInvalidError("block of %d bytes has encoding %v and plain_size %d", len(block.Data), message.GetEncoding(), block.PlainSize)
	case block.End.Seq <= block.Start.Seq || block.End.Seq-block.Start.Seq > uint64(block.PlainSize):
		err = newInvalidError("block of %d bytes has start_seq %d and end_seq %d", block.PlainSize, block.Start.Seq, block.End.Seq)
	}
	return block, err
}
