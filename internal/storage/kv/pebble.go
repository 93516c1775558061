package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/eventlog"
)

const (
	defaultCacheSize    = 64 << 20
	defaultMemTableSize = 32 << 20
	maxMemTableCount    = 4
)

// PebbleOptions configures OpenPebble. The zero value selects the defaults.
type PebbleOptions struct {
	// Logger receives Pebble's errors. The default is slog.Default().
	Logger *slog.Logger
	// CacheSize is the size of the block cache in bytes. The default is 64 MiB.
	CacheSize int64
	// MemTableSize is the size of each of up to four memtables. The default is 32 MiB.
	MemTableSize uint64
	// FS replaces the operating system's file system in tests.
	FS vfs.FS
}

// Pebble is the Engine on disk. After a write error it refuses all writes, because
// the operating system may have discarded the pages that it could not write.
type Pebble struct {
	pebbleReader
	*failureMonitor
	db *pebble.DB
	// writeMutex orders the batches by their number. It is not held during fsync.
	writeMutex sync.Mutex
	batchCount uint64
}

// OpenPebble opens or creates the engine in directory and locks it.
func OpenPebble(directory string, options PebbleOptions) (*Pebble, error) {
	monitor := newFailureMonitor(cmp.Or(options.Logger, slog.Default()))
	engine := &Pebble{failureMonitor: monitor}
	err := monitor.runUntilFailure(func() (err error) {
		if engine.batchCount, err = inspectDirectory(directory, buildPebbleOptions(options, monitor)); err == nil {
			engine.db, err = pebble.Open(directory, buildPebbleOptions(options, monitor))
		}
		return convertError(err)
	})
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", directory, err)
	}
	engine.pebbleReader = pebbleReader{source: engine.db, lifetime: &lifetime{}}
	return engine, nil
}

// inspectDirectory opens the files read-only, because Pebble would delete the tables
// that a damaged manifest no longer lists.
func inspectDirectory(directory string, options *pebble.Options) (batchCount uint64, err error) {
	if _, err := options.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	options.ReadOnly = true
	db, err := pebble.Open(directory, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, explainOpenError(options.FS, directory, err)
	}
	batchCount, err = readBatchCount(pebbleReader{source: db})
	return batchCount, cmp.Or(err, db.Close())
}

// explainOpenError covers the damage for which Pebble has no error type or names no file.
func explainOpenError(files vfs.FS, directory string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "object size mismatch"):
		return fmt.Errorf("a file is missing or truncated (%w): %w", err, eventlog.ErrCorrupt)
	case strings.Contains(err.Error(), "replaying WAL"):
		names, _ := files.List(directory) // The names only add detail.
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
		return fmt.Errorf("write-ahead log %s: %w", strings.Join(slices.Sorted(slices.Values(names)), " or "), err)
	}
	return err
}

func buildPebbleOptions(options PebbleOptions, monitor *failureMonitor) *pebble.Options {
	// Pebble deducts its memtables from the cache. Without this addition, the two that
	// it holds under load would leave nothing, not even for index and filter blocks.
	memTableSize := cmp.Or(options.MemTableSize, defaultMemTableSize)
	cacheSize := cmp.Or(options.CacheSize, defaultCacheSize) + 2*int64(memTableSize)
	result := &pebble.Options{
		FS: haltingFS{checksumFS{cmp.Or(options.FS, vfs.Default)}, monitor},
		// This format tells a damaged write-ahead log from one that a crash cut short.
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Logger:                      pebbleLogger{monitor},
		EventListener:               monitor.newEventListener(),
		CacheSize:                   cacheSize,
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: maxMemTableCount,
		// A higher value saves CPU but keeps truncated Raft entries longer: journal/storage.md.
		L0CompactionThreshold: 8,
		// A write stall would stop Raft, so prefer slower reads during an import.
		L0StopWritesThreshold:      200,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	result.TargetFileSizes[0] = 8 << 20
	for level := range result.Levels {
		result.Levels[level].BlockSize = 16 << 10
		result.Levels[level].IndexBlockSize = 64 << 10
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	return result
}

// Write implements Engine.
func (p *Pebble) Write(batch *Batch, shouldSync bool) error {
	if err := p.lifetime.enter(); err != nil {
		return err
	}
	defer p.lifetime.leave()
	converted := p.db.NewBatch()
	// The methods of a batch without an index return no error.
	batch.visitOperations(func(kind operationKind, key, value []byte) {
		switch kind {
		case operationSet:
			_ = converted.Set(key, value, nil)
		case operationDelete:
			_ = converted.Delete(key, nil)
		case operationDeleteRange:
			_ = converted.DeleteRange(key, value, nil)
		}
	})
	return p.runUntilFailure(func() error {
		err := p.commit(converted, shouldSync)
		if err == nil && shouldSync {
			err = converted.SyncWait()
		}
		if err != nil {
			p.fail(err)
			return p.Err()
		}
		return converted.Close()
	})
}

func (p *Pebble) commit(batch *pebble.Batch, shouldSync bool) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	p.batchCount++
	addMarker(batch, p.batchCount)
	if shouldSync {
		return p.db.ApplyNoSyncWait(batch, pebble.Sync)
	}
	return p.db.Apply(batch, pebble.NoSync)
}

// NewView implements Engine.
func (p *Pebble) NewView() (View, error) {
	if err := p.lifetime.enter(); err != nil {
		return nil, err
	}
	defer p.lifetime.leave()
	snapshot := p.db.NewSnapshot()
	return &pebbleView{pebbleReader{source: snapshot, lifetime: &lifetime{parent: p.lifetime}}}, nil
}

// DiskUsage returns the size of the engine's files in bytes.
func (p *Pebble) DiskUsage() (uint64, error) {
	if err := p.Err(); err != nil {
		return 0, err
	}
	if err := p.lifetime.enter(); err != nil {
		return 0, err
	}
	defer p.lifetime.leave()
	return p.db.Metrics().DiskSpaceUsage(), nil
}

// Close waits for running operations, syncs and releases the directory. A failed
// engine returns its failure and keeps its files open until the process exits.
func (p *Pebble) Close() error {
	return p.runUntilFailure(func() error { return p.lifetime.end(p.db.Close) })
}

type pebbleView struct{ pebbleReader }

func (v *pebbleView) Close() error { return v.lifetime.end(v.source.Close) }

type pebbleReader struct {
	source   pebble.Reader
	lifetime *lifetime
}

// Get implements Reader.
func (r pebbleReader) Get(key []byte) ([]byte, bool, error) {
	if err := r.lifetime.enter(); err != nil {
		return nil, false, err
	}
	defer r.lifetime.leave()
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, convertError(err)
	}
	value = slices.Clone(value)
	return value, true, closer.Close()
}

// Scan implements Reader.
func (r pebbleReader) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return r.iterate(start, end, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return convertError(err)
			}
			if shouldContinue, err := visit(iterator.Key(), value); err != nil || !shouldContinue {
				return err
			}
		}
		return nil
	})
}

// GetLast implements Reader.
func (r pebbleReader) GetLast(start, end []byte) (key, value []byte, err error) {
	err = r.iterate(start, end, func(iterator *pebble.Iterator) error {
		if !iterator.Last() {
			return nil
		}
		found, err := iterator.ValueAndErr()
		key, value = slices.Clone(iterator.Key()), slices.Clone(found)
		return convertError(err)
	})
	return key, value, err
}

func (r pebbleReader) iterate(start, end []byte, use func(*pebble.Iterator) error) error {
	if err := r.lifetime.enter(); err != nil {
		return err
	}
	defer r.lifetime.leave()
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return convertError(err)
	}
	err = use(iterator)
	return cmp.Or(convertError(iterator.Close()), err)
}

func convertError(err error) error {
	if !pebble.IsCorruptionError(err) || errors.Is(err, eventlog.ErrCorrupt) {
		return err
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return fmt.Errorf("file %s (%w): %w", info.Path, err, eventlog.ErrCorrupt)
	}
	return fmt.Errorf("%w: %w", err, eventlog.ErrCorrupt)
}
