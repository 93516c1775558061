package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// VerifyTables checks every block of every table, and records a damaged or missing one, or such a manifest, for Damage.
// Other reads miss what the block cache or an open file still holds. It calls pause before each read.
func (p *Pebble) VerifyTables(ctx context.Context, pause func()) error {
	return p.verifyFiles(ctx, pause, (*sstable.Reader).ValidateBlockChecksums)
}

// VerifyFilesOpen is VerifyTables without the blocks that opening a table does not read. It also checks
// the write-ahead log, whose damage makes the whole database unreadable after a restart.
func (p *Pebble) VerifyFilesOpen(ctx context.Context) error {
	if err := p.verifyFiles(ctx, func() {}, func(*sstable.Reader) error { return nil }); err != nil {
		return err
	}
	return p.log.Verify()
}

// ClearBlockCache makes the next read of each block use its file.
func (p *Pebble) ClearBlockCache() {
	if p.stored.lifetime.enter() != nil {
		return
	}
	defer p.stored.lifetime.leave()
	release := p.blockCache.Reserve(int(p.blockCache.MaxSize()))
	release()
}

func (p *Pebble) verifyFiles(ctx context.Context, pause func(), checkBlocks func(*sstable.Reader) error) error {
	paths, err := p.listTablePaths()
	if err != nil {
		return err
	}
	for _, path := range paths {
		cause := p.verifyTable(ctx, path, pause, checkBlocks)
		if cause == nil {
			continue
		}
		if ctx.Err() != nil || !pebble.IsCorruptionError(cause) && !errors.Is(cause, fs.ErrNotExist) {
			return fmt.Errorf("verify %s: %w", path, cause)
		}
		// A compaction may have replaced the table meanwhile.
		currentPaths, err := p.listTablePaths()
		if err != nil {
			return err
		}
		if slices.Contains(currentPaths, path) {
			return p.recordDamage(fmt.Errorf("file %s is damaged (%w): %w", path, cause, eventlog.ErrCorrupt))
		}
	}
	return p.verifyManifest()
}

func (p *Pebble) listTablePaths() (paths []string, err error) {
	if err := p.stored.lifetime.enter(); err != nil {
		return nil, err
	}
	defer p.stored.lifetime.leave()
	levels, err := p.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, p.space.files.PathJoin(p.space.directory, table.BackingSSTNum.String()+".sst"))
	}
	return paths, err
}

func (p *Pebble) verifyTable(ctx context.Context, path string, pause func(), checkBlocks func(*sstable.Reader) error) error {
	file, err := checksumFS{readErrorFS{p.space.files, p.failureMonitor}}.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pausingFile{file, func() error {
		pause()
		return ctx.Err()
	}})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	var options pebble.Options
	options.EnsureDefaults()
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(checkBlocks(reader), reader.Close())
}

type pausingFile struct {
	vfs.File
	beforeRead func() error
}

func (f pausingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.beforeRead(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}
