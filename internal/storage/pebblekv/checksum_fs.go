package pebblekv

import (
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// minVerifiedBlockSize exceeds every read of a table that is not one block, such as its footer.
const minVerifiedBlockSize = 16 << 10

// checksumFS verifies the large blocks of tables and blob files before Pebble does.
// After a mismatch, Pebble searches for a flipped bit by computing the checksum up
// to 327,680 times, on every read. For a block of 1 MiB that takes up to a minute.
type checksumFS struct{ vfs.FS }

func (fs checksumFS) Unwrap() vfs.FS { return fs.FS }

func (fs checksumFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !isTableFile(name) {
		return file, err
	}
	return checksumFile{file}, nil
}

func isTableFile(name string) bool {
	extension := filepath.Ext(name)
	return extension == ".sst" || extension == ".blob"
}

type checksumFile struct{ vfs.File }

// ReadAt relies on Pebble reading one whole block at a time: its data, a type byte
// and a checksum. Only copies of external files read more, and the engine has none.
func (f checksumFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	if err != nil || size < minVerifiedBlockSize {
		return size, err
	}
	data, trailer := buffer[:size-block.TrailerLen], buffer[size-block.TrailerLen:]
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if checksummer.Checksum(data, trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
		return 0, fmt.Errorf("block at offset=%d, size=%d: checksum mismatch: %w", offset, size, pebble.ErrCorruption)
	}
	return size, nil
}
