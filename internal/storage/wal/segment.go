package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentNameFormat = "%012d-%016x.wal"
	// recycledLifetime is how long a released file waits for its reuse.
	recycledLifetime = 15 * time.Second
	// A segment holds at most maxCompressionRatio times its size in appends.
	maxCompressionRatio = 3
	// maxZeroedRecordSize is the mean size of a record above which the zeros cost more than they save.
	maxZeroedRecordSize = 4 << 10
)

var zeros [256 << 10]byte

// Boundary is the end of a segment that receives no more records.
type Boundary struct {
	End uint64
	// SealTime is zero for a segment from before Open.
	SealTime time.Time
}

// segment is one file. Its name holds its number, which orders the files, and its salt.
type segment struct {
	Boundary
	number, salt uint64
	releaseTime  time.Time
}

func (s segment) getName() string { return fmt.Sprintf(segmentNameFormat, s.number, s.salt) }

func parseSegmentName(name string) (parsed segment, isSegment bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &parsed.number, &parsed.salt)
	return parsed, err == nil && parsed.getName() == name
}

// openSegment is a segment that receives, or will receive, records.
type openSegment struct {
	segment
	file   vfs.File
	fileID fileID
	// The log moves to the next segment, if one is ready, once getFill has reached capacity.
	offset, capacity       int64
	recordCount, plainSize int64
	// tail is the content of the last sector, and slot the buffer for its copy.
	tail, slot []byte
}

// getFill also counts the size before compression, which a replay and a release must handle.
func (s *openSegment) getFill() int64 { return max(s.offset, s.plainSize/maxCompressionRatio) }

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.directory, name) }

// createSegment returns an empty segment with a durable name, in the file of recycled if that is not nil.
func (l *Log) createSegment(recycled *segment, shouldZero bool) (created *openSegment, err error) {
	l.lastNumber++
	created = &openSegment{segment: segment{number: l.lastNumber, salt: rand.Uint64()}, offset: firstRecordOffset, capacity: l.options.SegmentSize}
	path := l.getPath(created.getName())
	if recycled == nil {
		created.file, err = l.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	} else if err = l.options.FS.Rename(l.getPath(recycled.getName()), path); err == nil {
		created.file, err = l.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, fmt.Errorf("create write-ahead log %s: %w", path, err)
	}
	info, err := l.options.FS.Stat(path)
	if err == nil {
		created.fileID = getFileID(info)
	}
	// A sync that allocates no block and changes no size needs no commit of the file
	// system's journal, which makes it a third faster. Each chunk is synced by itself,
	// so that it delays the log's own syncs only briefly.
	for offset := int64(0); shouldZero && offset < created.capacity && err == nil; offset += int64(len(zeros)) {
		if _, err = created.file.WriteAt(zeros[:min(created.capacity-offset, int64(len(zeros)))], offset); err == nil {
			err = created.file.SyncData()
		}
	}
	if err == nil {
		err = l.directoryFile.Sync()
	}
	if err != nil {
		return nil, fmt.Errorf("prepare write-ahead log %s: %w", path, errors.Join(err, created.file.Close(), l.options.FS.Remove(path)))
	}
	return created, nil
}

// runSegmentManager keeps the creation and the deletion of files off the path of Sync.
func (l *Log) runSegmentManager() {
	ticker := time.NewTicker(recycledLifetime / 10)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-l.closing:
			return
		case shouldZero := <-l.spareRequests:
			err = l.prepareSpare(shouldZero)
		case result := <-l.cleanRequests:
			result <- l.rotateToNewFile()
		case <-ticker.C:
			err = errors.Join(l.checkPath(), l.deleteRecycled(time.Now().Add(-recycledLifetime)))
		}
		if err != nil {
			l.options.ReportError(err)
		}
	}
}

func (l *Log) prepareSpare(shouldZero bool) error {
	if len(l.spare) > 0 {
		return nil
	}
	var recycled *segment
	l.mutex.Lock()
	if count := len(l.recycled); count > 0 {
		recycled, l.recycled = new(l.recycled[count-1]), l.recycled[:count-1]
	}
	l.mutex.Unlock()
	spare, err := l.createSegment(recycled, shouldZero && recycled == nil)
	if err == nil {
		l.spare <- spare
	}
	return err
}

// StartCleanSegment continues the log in a new file, and returns the position at which that starts. After
// Release of that position, no file holds an earlier append. It must not run concurrently with Release or Close.
func (l *Log) StartCleanSegment() (position uint64, err error) {
	if err := l.Sync(); err != nil {
		return 0, err
	}
	result := make(chan error)
	l.cleanRequests <- result
	if err := <-result; err != nil {
		return 0, err
	}
	boundaries := l.ListBoundaries()
	return boundaries[len(boundaries)-1].End, nil
}

// rotateToNewFile runs on the manager. The spare and the recycled files may hold records of their earlier use.
func (l *Log) rotateToNewFile() error {
	if err := l.DeleteRecycledFiles(); err != nil {
		return err
	}
	created, err := l.createSegment(nil, false)
	if err != nil {
		return err
	}
	created.capacity /= firstSegmentDivisor
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	err = l.discardSpare()
	l.spare <- created
	l.mutex.Lock()
	l.minRecycledNumber = created.number
	l.mutex.Unlock()
	return errors.Join(err, l.rotateSegment())
}

// discardSpare requires syncMutex.
func (l *Log) discardSpare() error {
	if len(l.spare) == 0 {
		return nil
	}
	spare := <-l.spare
	return errors.Join(spare.file.Close(), l.deleteSegments([]segment{spare.segment}))
}

// deleteRecycled deletes the files that were released by maxReleaseTime.
func (l *Log) deleteRecycled(maxReleaseTime time.Time) error {
	l.mutex.Lock()
	expired := takePrefix(&l.recycled, func(s segment) bool { return !s.releaseTime.After(maxReleaseTime) })
	l.mutex.Unlock()
	return l.deleteSegments(expired)
}

func (l *Log) deleteSegments(segments []segment) (err error) {
	for _, deleted := range segments {
		err = errors.Join(err, l.options.FS.Remove(l.getPath(deleted.getName())))
	}
	return err
}

// takePrefix removes and returns the leading segments that match.
func takePrefix(segments *[]segment, isMatch func(segment) bool) []segment {
	count := 0
	for count < len(*segments) && isMatch((*segments)[count]) {
		count++
	}
	prefix := slices.Clone((*segments)[:count])
	*segments = (*segments)[count:]
	return prefix
}

// ListBoundaries returns the positions that Release accepts, in ascending order.
func (l *Log) ListBoundaries() (boundaries []Boundary) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sealed := range l.sealed {
		boundaries = append(boundaries, sealed.Boundary)
	}
	return boundaries
}

// Release gives up the segments that end by position. No later Read may start before it.
func (l *Log) Release(position uint64) error {
	var unusable []segment
	l.mutex.Lock()
	l.start = position
	minRecycledNumber := l.minRecycledNumber
	released := takePrefix(&l.sealed, func(s segment) bool { return s.End <= position })
	l.mutex.Unlock()
	for _, current := range released {
		info, err := l.options.FS.Stat(l.getPath(current.getName()))
		if err != nil || current.number < minRecycledNumber || info.Size() < l.options.SegmentSize/2 || info.Size() > l.options.SegmentSize*3/2 {
			unusable = append(unusable, current)
			continue
		}
		l.mutex.Lock()
		current.releaseTime = time.Now()
		l.recycled = append(l.recycled, current)
		l.mutex.Unlock()
	}
	return l.deleteSegments(unusable)
}

// DiskUsage returns the size of the log's files in bytes.
func (l *Log) DiskUsage() (size uint64, err error) {
	names, err := l.options.FS.List(l.directory)
	for _, name := range names {
		if _, isSegment := parseSegmentName(name); !isSegment {
			continue
		}
		// The file may have been renamed or deleted meanwhile.
		if info, err := l.options.FS.Stat(l.getPath(name)); err == nil {
			size += uint64(info.Size())
		}
	}
	return size, err
}

// DeleteRecycledFiles frees the space of the released segments that wait for their reuse.
func (l *Log) DeleteRecycledFiles() error { return l.deleteRecycled(time.Now()) }
