package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Recovered is the content of a log's directory. The zero value is an empty log.
type Recovered struct {
	// Records are consecutive.
	Records    []Record
	start, end uint64
	segments   []segment
	// unsyncedRecord is the last of Records, unless its sync is known to have succeeded.
	unsyncedRecord *Record
}

// Read returns the records after the position start, and changes no file. The log must
// reach at least minEnd, and its recorded synced end. Damage gives an error that wraps eventlog.ErrCorrupt.
func Read(files vfs.FS, directory string, start, minEnd uint64) (Recovered, error) {
	names, err := files.List(directory)
	if err != nil {
		return Recovered{}, err
	}
	return readSegments(files, directory, names, start, minEnd)
}

// Verify fails if Read could not recover every synced record that is not released. It delays Sync meanwhile.
func (l *Log) Verify() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	for {
		start, names := l.listSealedNames()
		_, err := readSegments(l.options.FS, l.directory, append(names, l.active.getName()), start, l.syncedEnd)
		// Release may have deleted one of the files meanwhile.
		if _, currentNames := l.listSealedNames(); err == nil || len(currentNames) == len(names) {
			return err
		}
	}
}

func (l *Log) listSealedNames() (start uint64, names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sealed := range l.sealed {
		names = append(names, sealed.getName())
	}
	return l.start, names
}

func readSegments(files vfs.FS, directory string, names []string, start, minEnd uint64) (Recovered, error) {
	syncedEnd, err := readSyncedEnd(files, directory)
	if err != nil {
		return Recovered{}, err
	}
	slices.Sort(names)
	result := Recovered{start: start, end: start}
	// A gap lies in or after the segment with the last intact record.
	var suspectNames []string
	for _, name := range names {
		current, isSegment := parseSegmentName(name)
		if !isSegment {
			continue
		}
		var records []Record
		content, err := readFile(files, files.PathJoin(directory, name))
		if err == nil {
			records, err = findRecords(content, current.salt)
		}
		if err != nil {
			return Recovered{}, fmt.Errorf("read write-ahead log %s: %w", name, err)
		}
		suspectNames = append(suspectNames, name)
		for _, record := range records {
			// Open repeats the last record in its new segment.
			if count := len(result.Records); record.End() <= start || (count > 0 && record.Start == result.Records[count-1].Start && record.End() == result.end) {
				continue
			}
			// A record is written only once its predecessor is durable, so no crash leaves a gap.
			if record.Start != result.end {
				return Recovered{}, newGapError(suspectNames, result.end, record.Start)
			}
			result.Records, result.end = append(result.Records, record), record.End()
			suspectNames = suspectNames[len(suspectNames)-1:]
		}
		current.End = result.end
		result.segments = append(result.segments, current)
	}
	if result.end < minEnd {
		return Recovered{}, newGapError(suspectNames, result.end, minEnd)
	}
	if result.end < syncedEnd {
		return Recovered{}, fmt.Errorf("the file %s shows synced writes that are lost; deleting it gives them up: %w",
			syncedEndName, newGapError(suspectNames, result.end, syncedEnd))
	}
	if count := len(result.Records); count > 0 && result.end > syncedEnd {
		result.unsyncedRecord = &result.Records[count-1]
	}
	return result, nil
}

func newGapError(suspectNames []string, start, end uint64) error {
	return fmt.Errorf("write-ahead log lacks the positions %d to %d, so a file is lost, or the MANIFEST or one of [%s] is damaged: %w",
		start, end, strings.Join(suspectNames, " "), eventlog.ErrCorrupt)
}

func readFile(files vfs.FS, path string) (content []byte, err error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		content = make([]byte, info.Size())
		_, err = io.ReadFull(file, content)
	}
	return content, errors.Join(err, file.Close())
}
