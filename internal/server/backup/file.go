package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	// fileHeader ends with FormatVersion.
	fileHeader = "lineal backup 1\n"
	// A frame starts with the size and the CRC-32C of its page, both little-endian.
	frameHeaderSize = 8
	fileNameFormat  = "partition-%05d.pages"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// fileWriter writes the file of one partition, which exists only from its first page.
type fileWriter struct {
	// path is empty in a dry run.
	path   string
	file   *os.File
	hasher hash.Hash
	size   uint64
}

func newFileWriter(path string) *fileWriter { return &fileWriter{path: path, hasher: sha256.New()} }

func (w *fileWriter) writePage(page *backupwire.Page) (err error) {
	var frame []byte
	if w.size == 0 {
		frame = []byte(fileHeader)
	}
	headerOffset := len(frame)
	frame, err = proto.MarshalOptions{}.MarshalAppend(append(frame, make([]byte, frameHeaderSize)...), &backupwire.Page{Fragments: page.GetFragments()})
	if err != nil {
		return err
	}
	payload := frame[headerOffset+frameHeaderSize:]
	binary.LittleEndian.PutUint32(frame[headerOffset:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[headerOffset+4:], crc32.Checksum(payload, castagnoliTable))
	w.hasher.Write(frame)
	w.size += uint64(len(frame))
	if w.path == "" {
		return nil
	}
	if w.file == nil {
		if w.file, err = os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return err
		}
	}
	_, err = w.file.Write(frame)
	return err
}

func (w *fileWriter) close() error {
	if w.file == nil {
		return nil
	}
	return errors.Join(w.file.Sync(), w.file.Close())
}

// readPages yields the pages of a file, each after its checksum has matched. The last
// item is an error unless the whole file has the expected size and hash.
func readPages(directory string, expected File) iter.Seq2[*backupwire.Page, error] {
	return func(yield func(*backupwire.Page, error) bool) {
		if err := visitPages(filepath.Join(directory, expected.Name), expected, func(page *backupwire.Page) bool { return yield(page, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func visitPages(path string, expected File, visit func(*backupwire.Page) bool) error {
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
