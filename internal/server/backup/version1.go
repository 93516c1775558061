package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// A backup of version 1 has one file for each partition: fileHeader, and frames that each hold a Page.
const (
	fileHeader = "lineal backup 1\n"
	// A frame starts with the size and the CRC-32C of its page, both little-endian.
	frameHeaderSize = 8
	fileNameFormat  = "partition-%05d.pages"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// readPages yields the pages of a file, each after its checksum has matched. The last
// item is an error unless the whole file has the expected size and hash.
func readPages(directory string, expected archive.File) iter.Seq2[*backupwire.Page, error] {
	return func(yield func(*backupwire.Page, error) bool) {
		if !filepath.IsLocal(expected.Name) {
			yield(nil, fmt.Errorf("the file is outside the directory: %w", eventlog.ErrCorrupt))
		} else if err := visitPages(filepath.Join(directory, expected.Name), expected, func(page *backupwire.Page) bool { return yield(page, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func visitPages(path string, expected archive.File, visit func(*backupwire.Page) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if uint64(info.Size()) != expected.SizeBytes {
		return fmt.Errorf("size is %d bytes, expected %d: %w", info.Size(), expected.SizeBytes, eventlog.ErrCorrupt)
	}
	hasher := sha256.New()
	source, header := bufio.NewReader(io.TeeReader(file, hasher)), make([]byte, len(fileHeader))
	if _, err := io.ReadFull(source, header); err != nil {
		return err
	}
	if string(header) != fileHeader {
		return fmt.Errorf("header is %q, expected %q: %w", header, fileHeader, eventlog.ErrCorrupt)
	}
	for offset := int64(len(fileHeader)); offset < info.Size(); {
		page, size, err := readFrame(source)
		if err != nil {
			return fmt.Errorf("frame at offset %d: %w", offset, err)
		}
		if offset += size; !visit(page) {
			return nil
		}
	}
	if actual := hex.EncodeToString(hasher.Sum(nil)); actual != expected.SHA256 {
		return fmt.Errorf("SHA-256 is %s, expected %s: %w", actual, expected.SHA256, eventlog.ErrCorrupt)
	}
	return nil
}

func readFrame(source io.Reader) (page *backupwire.Page, frameSize int64, err error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, 0, err
	}
	size, expectedChecksum := binary.LittleEndian.Uint32(header[:]), binary.LittleEndian.Uint32(header[4:])
	if size > backupwire.MaxPageSize {
		return nil, 0, fmt.Errorf("size is %d bytes, maximum %d: %w", size, backupwire.MaxPageSize, eventlog.ErrCorrupt)
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(source, payload); err != nil {
		return nil, 0, err
	}
	if checksum := crc32.Checksum(payload, castagnoliTable); checksum != expectedChecksum {
		return nil, 0, fmt.Errorf("CRC-32C is %08x, expected %08x: %w", checksum, expectedChecksum, eventlog.ErrCorrupt)
	}
	page = &backupwire.Page{}
	return page, frameHeaderSize + int64(size), proto.Unmarshal(payload, page)
}
