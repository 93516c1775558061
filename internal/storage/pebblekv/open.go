package pebblekv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/wal"
)

const (
	defaultCacheSize    = 64 << 20
	defaultMemTableSize = 32 << 20
	maxMemTableCount    = 4
	// The write-ahead log has segments of a quarter of a memtable, and is released above
	// maxLogFactor memtables. That bounds the transient keys in memory and the replay.
	segmentDivisor = 4
	maxLogFactor   = 6
	// maxLogSize keeps a restart short with any size of memtable.
	maxLogSize = 256 << 20
)

// Options configures Open. The zero value selects the defaults.
type Options struct {
	// Logger receives Pebble's errors. The default is slog.Default().
	Logger *slog.Logger
	// CacheSize is the size of the block cache in bytes. The default is 64 MiB.
	CacheSize int64
	// MemTableSize is the size of each of up to four memtables. The default is 32 MiB.
	MemTableSize uint64
	// FS replaces the operating system's file system in tests.
	FS vfs.FS
	// PauseCompaction, if set, is called between the steps of a compaction that is not urgent. Close waits for it.
	PauseCompaction func(workDuration time.Duration)
}

// Open opens or creates the engine in directory and locks it.
func Open(directory string, options Options) (*Pebble, error) {
	options = Options{
		Logger: cmp.Or(options.Logger, slog.Default()), FS: cmp.Or(options.FS, vfs.Default), PauseCompaction: options.PauseCompaction,
		CacheSize: cmp.Or(options.CacheSize, defaultCacheSize), MemTableSize: cmp.Or(options.MemTableSize, defaultMemTableSize),
	}
	p := &Pebble{failureMonitor: newFailureMonitor(options.Logger), maxLogSize: min(maxLogFactor*options.MemTableSize, maxLogSize), flushTime: time.Now()}
	p.segmentSize, p.space.files, p.space.directory = min(options.MemTableSize, defaultMemTableSize)/segmentDivisor, options.FS, directory
	p.space.measureSpace()
	options.FS = readErrorFS{options.FS, p.failureMonitor}
	if err := p.runUntilFailure(func() error { return convertError(p.recoverDirectory(directory, options)) }); err != nil {
		if !errors.Is(err, eventlog.ErrCorrupt) {
			// Pebble keeps only the text of some causes.
			err = errors.Join(err, p.Damage())
		}
		return nil, fmt.Errorf("open storage in %s: %w", directory, err)
	}
	var ctx context.Context
	ctx, p.stopBackground = context.WithCancel(context.Background())
	p.compactor = manualCompactor{make(chan compactionRequest), ctx.Done()}
	p.background.Go(func() { p.compactor.serveRequests(ctx, p.db) })
	p.background.Go(func() { p.runLogReleaser(ctx) })
	p.background.Go(func() { p.runReclaimer(ctx) })
	p.background.Go(func() { p.monitorManifest(ctx) })
	p.background.Go(func() { p.runCompactionPacer(ctx, options.MemTableSize) })
	p.background.Go(func() { p.retryCompactions(ctx) })
	return p, nil
}

func (p *Pebble) recoverDirectory(directory string, options Options) error {
	// A table must not become durable before the part of the log that it reflects, whose transient keys it lacks.
	var openedLog atomic.Pointer[wal.Log]
	syncLog := func() error {
		if log := openedLog.Load(); log != nil {
			return log.Sync()
		}
		return nil
	}
	stored, recovered, err := inspectDirectory(directory, buildPebbleOptions(options, p.failureMonitor, syncLog))
	if err != nil {
		return err
	}
	pebbleOptions, scheduler := buildPebbleOptions(options, p.failureMonitor, syncLog), newGatedScheduler()
	p.scheduler = scheduler
	scheduler.isStopped = func() bool { return p.compactionDamage.Load() != nil || p.space.isCompactionRefused.Load() }
	pebbleOptions.Experimental.CompactionScheduler, pebbleOptions.FS = scheduler, p.newPacedFS(guardedFS{pebbleOptions.FS, p}, options.PauseCompaction)
	_, volumeSize := p.space.measureSpace()
	scaleLevels(pebbleOptions, volumeSize)
	p.blockCache = pebble.NewCache(pebbleOptions.CacheSize)
	defer p.blockCache.Unref() // The open database has its own reference.
	pebbleOptions.Cache, pebbleOptions.Experimental.SpanPolicyFunc = p.blockCache, p.findTableEnd
	if p.db, err = pebble.Open(directory, pebbleOptions); err != nil {
		return err
	}
	p.log, err = wal.Open(directory, recovered, wal.Options{
		FS: options.FS, SegmentSize: int64(p.segmentSize), ReportError: p.reportBackgroundError,
	})
	if err != nil {
		return errors.Join(err, p.db.Close())
	}
	openedLog.Store(p.log)
	// The replay's writes could stall for ever without compactions.
	scheduler.start()
	ctx, stopRetries := context.WithCancel(context.Background())
	defer stopRetries()
	p.background.Go(func() { p.retryCompactions(ctx) })
	p.stored, p.progress = pebbleReader{source: p.db, lifetime: &lifetime{}}, stored
	p.transient = transientTable{stored: pebbleReader{source: p.db}, byPrefix: map[bucketID]*bucket{}}
	for _, record := range recovered.Records {
		// Pebble may have some of the transient writes. Repeating all of them in order gives the same state.
		appliedSize := min(max(stored.appliedPosition, record.Start), record.End()) - record.Start
		operations := append(selectTransientOperations(record.Payload[:appliedSize]), record.Payload[appliedSize:]...)
		if err := p.applyOperations(operations, record.End()); err != nil {
			return err
		}
	}
	return nil
}

func selectTransientOperations(operations []byte) []byte {
	var selected kv.Batch
	kv.VisitOperations(operations, func(kind kv.OperationKind, key, value []byte) {
		if isTransient(key) {
			selected.AddOperation(kind, key, value)
		} else if kind == kv.OperationDeleteRange && isTransient(value) && !bytes.Equal(value, []byte{kv.MinTransientByte}) {
			selected.DeleteRange([]byte{kv.MinTransientByte}, value)
		}
	})
	return selected.Bytes()
}

// inspectDirectory opens the files read-only, because Pebble would delete the tables
// that a damaged manifest no longer lists.
func inspectDirectory(directory string, options *pebble.Options) (stored progress, recovered wal.Recovered, err error) {
	if _, err := options.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return stored, recovered, nil
	}
	options.ReadOnly = true
	db, err := pebble.Open(directory, options)
	switch {
	case err == nil:
		defer func() { err = cmp.Or(err, db.Close()) }()
		if stored, err = readProgress(pebbleReader{source: db}); err != nil {
			return stored, recovered, err
		}
	case errors.Is(err, pebble.ErrDBDoesNotExist):
	case errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "object size mismatch"):
		// Pebble has no error type for this damage. contract_test.go checks the text.
		return stored, recovered, fmt.Errorf("a file is missing or truncated (%w): %w", err, eventlog.ErrCorrupt)
	case errors.Is(err, pebble.ErrDBNotPristine):
		return stored, recovered, fmt.Errorf("the file marker.format-version.* is missing (%w): %w", err, eventlog.ErrCorrupt)
	default:
		return stored, recovered, err
	}
	recovered, err = wal.Read(options.FS, directory, stored.releasedPosition, stored.appliedPosition)
	return stored, recovered, err
}

func buildPebbleOptions(options Options, monitor *failureMonitor, beforeTable func() error) *pebble.Options {
	// Pebble deducts its memtables from the cache. Without this addition, the two that
	// it holds under load would leave nothing, not even for index and filter blocks.
	cacheSize := options.CacheSize + 2*int64(options.MemTableSize)
	result := &pebble.Options{
		FS:                          haltingFS{checksumFS{options.FS}, monitor, beforeTable},
		DisableWAL:                  true,
		MaxManifestFileSize:         4 << 20,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Logger:                      pebbleLogger{monitor},
		EventListener:               monitor.newEventListener(),
		CacheSize:                   cacheSize,
		MemTableSize:                options.MemTableSize,
		MemTableStopWritesThreshold: maxMemTableCount,
		// A higher value saves CPU but keeps dead keys longer: journal/storage.md.
		L0CompactionThreshold: 8,
		// A write stall would stop Raft, so prefer slower reads during an import.
		L0StopWritesThreshold:      200,
		LBaseMaxBytes:              maxBaseLevelSize,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	result.TargetFileSizes[0] = 8 << 20
	for level := range result.Levels {
		result.Levels[level].BlockSize = 16 << 10
		result.Levels[level].IndexBlockSize = 64 << 10
		result.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	return result
}
