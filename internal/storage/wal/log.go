// Package wal is a write-ahead log in segment files, with group commit.
//
// A position counts the bytes appended since the log was created. Sync writes all
// pending appends as one record and waits for the disk, so at most the last record is
// torn by a crash (tailcopy.go), and any other invalid record is damage. A Log is safe for concurrent use.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// firstSegmentDivisor keeps the first segment small, because it is not filled with zeros.
	firstSegmentDivisor = 8
)

// Options configures a Log. All fields are required.
type Options struct {
	FS          vfs.FS
	SegmentSize int64
	// ReportError receives the failures to create or delete a segment. Meanwhile the current one grows.
	// It also receives those of checkPath, which an idle log would not report otherwise.
	ReportError func(error)
}

// Log is an open write-ahead log.
type Log struct {
	options       Options
	directory     string
	directoryFile vfs.File
	syncedEndFile vfs.File
	closing       chan struct{}
	manager       sync.WaitGroup
	// A request says whether a new file should be filled with zeros.
	spareRequests chan bool
	spare         chan *openSegment
	// cleanRequests holds the result channels of StartCleanSegment.
	cleanRequests chan chan error
	// After Open, only the manager uses lastNumber.
	lastNumber uint64

	// syncMutex guards the following fields, and is locked before mutex.
	syncMutex               sync.Mutex
	active                  *openSegment
	syncedEnd               uint64
	spareBuffer, compressed []byte
	err                     error

	mutex sync.Mutex
	// pending is the next record: room for its header, and the data up to end.
	pending []byte
	// start is the position up to which the log is released.
	start, end       uint64
	sealed, recycled []segment
	// The files of the segments before minRecycledNumber are not used again.
	minRecycledNumber uint64
}

// Open continues recovered in a new segment. The caller must have locked directory.
func Open(directory string, recovered Recovered, options Options) (*Log, error) {
	l := &Log{
		options: options, directory: directory, closing: make(chan struct{}), spareRequests: make(chan bool, 1), spare: make(chan *openSegment, 1),
		cleanRequests: make(chan chan error),
		syncedEnd:     recovered.end, pending: make([]byte, headerSize), start: recovered.start, end: recovered.end, sealed: recovered.segments,
	}
	if count := len(l.sealed); count > 0 {
		l.lastNumber = l.sealed[count-1].number
	}
	var err error
	if l.directoryFile, err = options.FS.OpenDir(directory); err != nil {
		return nil, fmt.Errorf("open write-ahead log in %s: %w", directory, err)
	}
	if l.syncedEndFile, err = options.FS.OpenReadWrite(l.getPath(syncedEndName), vfs.WriteCategoryUnspecified); err != nil {
		return nil, errors.Join(err, l.directoryFile.Close())
	}
	if l.active, err = l.createSegment(nil, false); err != nil {
		return nil, errors.Join(err, l.syncedEndFile.Close(), l.directoryFile.Close())
	}
	l.active.capacity /= firstSegmentDivisor
	// The last record may be only in the page cache. After a failed sync its pages count as clean, so another sync would not write them.
	if last := recovered.unsyncedRecord; last != nil {
		if err := l.writeRecord(append(make([]byte, headerSize), last.Payload...), last.Start); err != nil {
			return nil, fmt.Errorf("write %s: %w", l.getPath(l.active.getName()), errors.Join(err, l.closeFiles()))
		}
	}
	l.manager.Go(l.runSegmentManager)
	return l, nil
}

// Append copies data to memory. It returns the position after data, and the number of bytes that await Sync.
func (l *Log) Append(data []byte) (end uint64, pendingSize int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending, l.end = append(l.pending, data...), l.end+uint64(len(data))
	return l.end, len(l.pending) - headerSize
}

// End returns the position after the last append.
func (l *Log) End() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// Sync makes all earlier appends durable. After an error it fails for ever, because the
// operating system may have discarded the pages that it could not write.
func (l *Log) Sync() error {
	requiredEnd := l.End()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.err != nil || l.syncedEnd >= requiredEnd {
		return l.err
	}
	l.mutex.Lock()
	record, end := l.pending, l.end
	l.pending, l.spareBuffer = append(l.spareBuffer[:0], make([]byte, headerSize)...), nil
	l.mutex.Unlock()
	if err := l.writeRecord(record, l.syncedEnd); err != nil {
		l.err = fmt.Errorf("write %s: %w", l.getPath(l.active.getName()), err)
		return l.err
	}
	// SegmentSize follows the memory budget, so it also bounds the buffers that are kept for reuse.
	if l.syncedEnd, l.spareBuffer = end, record; int64(cap(record)) > l.options.SegmentSize {
		l.spareBuffer, l.compressed = nil, nil
	}
	l.err = l.writeSyncedEnd(end)
	return l.err
}

func (l *Log) writeRecord(record []byte, start uint64) error {
	plainSize := len(record) - headerSize
	if plainSize >= minCompressedSize {
		l.compressed = compressRecord(l.compressed, record)
		record = l.compressed
	}
	if l.active.getFill()+int64(len(record)) > l.active.capacity && len(l.spare) > 0 {
		if err := l.rotateSegment(); err != nil {
			return err
		}
	}
	active := l.active
	sealRecord(record, active.salt, start)
	recordOffset := active.offset
	active.offset += int64(len(record))
	if _, err := active.file.WriteAt(active.encodeTailCopy(record)); err != nil {
		return err
	}
	if _, err := active.file.WriteAt(record, recordOffset); err != nil {
		return err
	}
	active.plainSize += int64(plainSize)
	active.recordCount++
	if active.getFill() >= active.capacity/2 && len(l.spare) == 0 {
		select {
		case l.spareRequests <- active.plainSize/active.recordCount < maxZeroedRecordSize:
		default:
		}
	}
	if err := active.file.SyncData(); err != nil {
		return err
	}
	return l.checkPathLocked()
}

func (l *Log) rotateSegment() error {
	previous := l.active
	l.active, previous.Boundary = <-l.spare, Boundary{End: l.syncedEnd, SealTime: time.Now()}
	err := previous.file.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealed = append(l.sealed, previous.segment)
	return err
}

// Close syncs the log and deletes the files that hold no records. It must be called once.
func (l *Log) Close() error {
	close(l.closing)
	l.manager.Wait()
	err := l.Sync()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	return errors.Join(err, l.discardSpare(), l.deleteRecycled(time.Now()), l.closeFiles())
}

func (l *Log) closeFiles() error {
	return errors.Join(l.active.file.Close(), l.syncedEndFile.Close(), l.directoryFile.Close())
}
