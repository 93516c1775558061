package client

import (
	"database/sql"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/device/keyvalue"
)

const (
	viewShardCount = 256
	// viewRowOverhead is what loading a row costs besides its bytes. It bounds the number of small rows.
	viewRowOverhead = 256
	// The log is compacted while it exceeds twice the view's size by viewSlackSize.
	viewSlackSize = 1 << 20
	// compactionRate is the bytes that a checkpoint may compact for each byte that it adds.
	compactionRate = 4
)

// viewLog stores the view as rows of changes, because a row for each key would cost each
// change a page write and more time than a reducer needs; see journal/client-storage.md.
// Each key belongs to one shard. The shards are compacted in turn, so that no transaction
// rewrites the whole view while a commit waits.
type viewLog struct {
	table string
	viewIndex
}

type viewIndex struct {
	shards    [viewShardCount]viewShard
	totalSize int
	// lastPosition is the greatest row ID so far.
	lastPosition   int64
	nextShardIndex int
}

type viewShard struct {
	positions []int64
	size      int
}

func appendViewEntry(row []byte, entry keyvalue.Entry) []byte {
	row = append(binary.AppendUvarint(row, uint64(len(entry.Key))), entry.Key...)
	if entry.Value == nil {
		return append(row, 0)
	}
	return append(binary.AppendUvarint(row, uint64(len(entry.Value))+1), entry.Value...)
}

// decodeViewRow appends the entries of row, whose keys and values share its memory, to entries.
func decodeViewRow(entries []keyvalue.Entry, row []byte) ([]keyvalue.Entry, error) {
	for len(row) > 0 {
		keySize, keyOffset := binary.Uvarint(row)
		if keyOffset <= 0 || keySize > uint64(len(row)-keyOffset) {
			return nil, fmt.Errorf("view row has a malformed key %d bytes before its end", len(row))
		}
		entry := keyvalue.Entry{Key: unsafe.String(unsafe.SliceData(row[keyOffset:]), keySize)}
		row = row[keyOffset+int(keySize):]
		tag, valueOffset := binary.Uvarint(row)
		if valueOffset <= 0 || tag > uint64(len(row)-valueOffset)+1 {
			return nil, fmt.Errorf("view row has a malformed value %d bytes before its end", len(row))
		}
		if row = row[valueOffset:]; tag > 0 {
			entry.Value, row = row[:tag-1], row[tag-1:]
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// keepLastEntries returns the last entry of each key, in reverse order.
func keepLastEntries(entries []keyvalue.Entry, keepsDeletions bool) []keyvalue.Entry {
	isSeen, kept := make(map[string]bool, len(entries)), make([]keyvalue.Entry, 0, len(entries))
	for _, entry := range slices.Backward(entries) {
		if !isSeen[entry.Key] && (entry.Value != nil || keepsDeletions) {
			kept = append(kept, entry)
		}
		isSeen[entry.Key] = true
	}
	return kept
}

// measureEntries returns at least the size of entries in a row.
func measureEntries(entries []keyvalue.Entry) (size int) {
	for _, entry := range entries {
		size += entry.Size() + 2*binary.MaxVarintLen32
	}
	return size
}

// encodeViewRow keeps the last entry of each key.
func encodeViewRow(entries []keyvalue.Entry, keepsDeletions bool) []byte {
	kept := keepLastEntries(entries, keepsDeletions)
	row := make([]byte, 0, measureEntries(kept))
	for _, entry := range kept {
		row = appendViewEntry(row, entry)
	}
	return row
}

func (l *viewLog) createTable(t *sqliteTransaction) {
	t.execute(`CREATE TABLE IF NOT EXISTS ` + l.table + ` (position INTEGER PRIMARY KEY, shard INTEGER NOT NULL, changes BLOB NOT NULL)`)
}

func (l *viewLog) recordRow(position int64, shardIndex int, row []byte) {
	shard, size := &l.shards[shardIndex], len(row)+viewRowOverhead
	shard.positions, shard.size = append(shard.positions, position), shard.size+size
	l.lastPosition, l.totalSize = position, l.totalSize+size
}

func (l *viewLog) insertRow(t *sqliteTransaction, shardIndex int, row []byte) {
	if len(row) > 0 {
		l.recordRow(l.lastPosition+1, shardIndex, row)
		t.execute(`INSERT INTO `+l.table+` VALUES (?, ?, ?)`, l.lastPosition, shardIndex, row)
	}
}

// appendChanges stores changes, which are in order, and returns the size that they add.
func (l *viewLog) appendChanges(t *sqliteTransaction, changes []keyvalue.Entry) (addedSize int) {
	var entriesByShard [viewShardCount][]keyvalue.Entry
	for _, change := range changes {
		entries := &entriesByShard[xxh3.HashString(change.Key)%viewShardCount]
		*entries = append(*entries, change)
	}
	previousSize := l.totalSize
	for shardIndex, entries := range entriesByShard {
		if len(entries) > 0 {
			l.insertRow(t, shardIndex, encodeViewRow(entries, true))
		}
	}
	return l.totalSize - previousSize
}

// saveChanges takes the size of the view after changes.
func (l *viewLog) saveChanges(t *sqliteTransaction, changes []keyvalue.Entry, viewSize int) {
	budget := compactionRate * l.appendChanges(t, changes)
	maxSize := 2*viewSize + viewSlackSize
	for visitCount := 0; visitCount < viewShardCount && budget > 0 && l.totalSize > maxSize; visitCount++ {
		budget -= l.shards[l.nextShardIndex].size
		l.compactShard(t, l.nextShardIndex)
		l.nextShardIndex = (l.nextShardIndex + 1) % viewShardCount
	}
}

func (l *viewLog) compactShard(t *sqliteTransaction, shardIndex int) {
	var entries []keyvalue.Entry
	var row []byte
	shard := l.shards[shardIndex]
	for _, position := range shard.positions {
		t.scanRows(`DELETE FROM `+l.table+` WHERE position = ? RETURNING changes`, []any{&row}, func() (err error) {
			entries, err = decodeViewRow(entries, row)
			return err
		}, position)
	}
	l.shards[shardIndex], l.totalSize = viewShard{}, l.totalSize-shard.size
	l.insertRow(t, shardIndex, encodeViewRow(entries, false))
}

func (l *viewLog) loadView(t *sqliteTransaction) *keyvalue.Table {
	var (
		view       = new(keyvalue.Table)
		position   int64
		shardIndex uint8
		row        sql.RawBytes
		entries    []keyvalue.Entry
	)
	// Short runs of an app must not all compact the same shards.
	l.nextShardIndex = rand.IntN(viewShardCount)
	t.scanRows(`SELECT position, shard, changes FROM `+l.table+` ORDER BY position`, []any{&position, &shardIndex, &row}, func() (err error) {
		l.recordRow(position, int(shardIndex), row)
		entries, err = decodeViewRow(entries[:0], row)
		for index, entry := range entries {
			// The next row replaces this one, and a slice of it would keep its obsolete values in memory.
			entries[index] = entry.Clone()
		}
		view.Apply(entries)
		return err
	})
	return view
}
