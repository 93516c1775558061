package storage

import (
	"bytes"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// segment is one value of a store's log: a commit, several merged commits or a
// sealed block. Its key holds the last sequence number, so one seek finds any event.
type segment struct {
	eventlog.Block
	// isSealed says that the segment is never rewritten.
	isSealed bool
	// isEvicted says that a sealed segment has no Data, and Metadata only if the archive's differs; see eviction.go.
	isEvicted bool
}

// clone returns a copy of s that shares no memory with it.
func (s *segment) clone() segment {
	result := *s
	result.Data, result.Metadata = bytes.Clone(s.Data), bytes.Clone(s.Metadata)
	return result
}

func writeSegment(batch *batch, space space, storeID string, segment *segment) {
	header := appendUints(appendBlockHeader(batch.header[:0], &segment.Block), encodeFlags(segment.isSealed, segment.isEvicted))
	batch.setWithHeader(space.buildSegmentKey(storeID, segment.End.Seq), header, segment.Data)
}

// decodeSegment shares memory with value.
func decodeSegment(value []byte) (segment, error) {
	decoder := decoder{data: value}
	result := segment{Block: decoder.readBlockHeader()}
	decoder.readFlags(&result.isSealed, &result.isEvicted)
	result.Data = decoder.readRest()
	if result.End.Seq <= result.Start.Seq || !hasValidPlainSize(&result.Block) {
		decoder.fail()
	}
	return result, decoder.finish("log segment")
}

func hasValidPlainSize(block *eventlog.Block) bool {
	return block.PlainSize >= 0 && block.PlainSize <= eventlog.MaxPlainSize && (block.IsCompressed || block.PlainSize == len(block.Data))
}

// scanSegments visits consecutive segments from the one that holds event afterSeq+1,
// as kv.Reader.Scan does. Their data is valid only during the call.
func (r stateReader) scanSegments(storeID string, afterSeq uint64, visit func(*segment) (bool, error)) error {
	var current segment
	isFirst := true
	start, end := prefixEnd(r.space.buildSegmentKey(storeID, afterSeq)), prefixEnd(r.space.buildKey(tableSegment, storeID))
	// A deletion after this read empties the extents together with the later segments, so it leaves no gap.
	extents, err := r.readExtents(storeID)
	if err != nil {
		return fmt.Errorf("read the extents of store %q: %w", storeID, err)
	}
	err = scanValues(extentReader{r, extents}, start, end, func(_, value []byte) (_ bool, err error) {
		previousEnd := current.End
		if current, err = decodeSegment(value); err != nil {
			return false, err
		}
		if isFirst && current.Start.Seq > afterSeq || !isFirst && current.Start != previousEnd {
			return false, fmt.Errorf("log has a gap before seq %d: %w", current.Start.Seq+1, eventlog.ErrCorrupt)
		}
		isFirst = false
		return visit(&current)
	})
	if err != nil {
		return fmt.Errorf("read store %q after seq %d: %w", storeID, afterSeq, err)
	}
	return nil
}

// ReadBlocks returns consecutive applied blocks, the first of which holds event
// afterSeq+1, or none if this replica lacks that event. Only a single block may
// exceed maxSize bytes. Compressed blocks are returned as they are stored.
func (db *DB) ReadBlocks(group uint64, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	blocks, err := db.ReadStoredBlocks(group, storeID, afterSeq, maxSize)
	if err != nil {
		return nil, err
	}
	return db.fetchEvictedBlocks(group, storeID, blocks)
}

// ReadBlocksWithoutWait is ReadBlocks that only starts the load of evicted blocks, unless they are in memory.
func (db *DB) ReadBlocksWithoutWait(group uint64, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	blocks, err := db.ReadStoredBlocks(group, storeID, afterSeq, maxSize)
	if len(blocks) == 0 || !IsEvicted(blocks[0]) {
		return blocks, err
	}
	fetched, err := db.readArchive(group, storeID, blocks, false)
	return CompleteBlocks(blocks, fetched), err
}

// ReadStoredBlocks is ReadBlocks that does not read the archive. If a block IsEvicted, all are.
func (db *DB) ReadStoredBlocks(group uint64, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return readState(db, group, func(reader stateReader) ([]eventlog.Block, error) {
		head, buffered, isLoaded := db.readBuffered(group, storeID)
		if isLoaded && afterSeq >= head.Seq {
			return nil, nil
		}
		list, endSeq := blockList{remainingSize: maxSize}, afterSeq
		if len(buffered) == 0 || afterSeq < buffered[0].Start.Seq {
			if err := reader.scanSegments(storeID, afterSeq, list.add); err != nil || len(list.blocks) == 0 {
				return nil, err
			}
			endSeq = list.blocks[len(list.blocks)-1].End.Seq
		}
		for index := 0; index < len(buffered) && !list.isFull; index++ {
			// A checkpoint since readBuffered moves whole commits, so none overlaps the list.
			if buffered[index].End.Seq > endSeq {
				_, _ = list.add(&buffered[index].segment)
			}
		}
		return list.finish(), nil
	})
}

func (r stateReader) readBlocks(storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	list := blockList{remainingSize: maxSize}
	if err := r.scanSegments(storeID, afterSeq, list.add); err != nil {
		return nil, err
	}
	return list.finish(), nil
}

// blockList collects copies of consecutive segments, up to a size.
type blockList struct {
	blocks        []eventlog.Block
	remainingSize int
	isFull        bool
	// metadata belongs to the last block, if isJoined.
	metadata eventlog.MetadataBuilder
	isJoined bool
}

// add is a visitor for scanSegments. It never fails.
func (l *blockList) add(current *segment) (shouldContinue bool, err error) {
	// A list does not mix the two kinds, so that a read of local blocks never needs the archive.
	if len(l.blocks) > 0 && IsEvicted(l.blocks[0]) != current.isEvicted {
		l.isFull = true
		return false, nil
	}
	if l.remainingSize -= len(current.Data) + current.GetTopicSize(); current.isEvicted {
		l.remainingSize -= current.PlainSize / evictedCompressionRatio
	}
	l.isFull = l.remainingSize <= 0
	if len(l.blocks) > 0 {
		if l.remainingSize < 0 {
			return false, nil
		}
		// Joining the segments of the tail saves the reader a message for each.
		if last := &l.blocks[len(l.blocks)-1]; !current.IsCompressed && !last.IsCompressed && last.PlainSize+current.GetSize() <= eventlog.TargetBlockSize {
			if !l.isJoined {
				l.metadata.Add(last.Metadata, last.EventCount())
				l.isJoined = true
			}
			l.metadata.Add(current.Metadata, current.EventCount())
			last.End, last.Data, last.PlainSize = current.End, append(last.Data, current.Data...), last.PlainSize+current.PlainSize
			return !l.isFull, nil
		}
	}
	block := current.clone().Block
	block.IsSealed = current.isSealed
	l.blocks = append(l.finish(), block)
	return !l.isFull, nil
}

// finish completes the last block, and returns all.
func (l *blockList) finish() []eventlog.Block {
	if l.isJoined {
		l.blocks[len(l.blocks)-1].Metadata, l.isJoined = l.metadata.Build(), false
	}
	return l.blocks
}

// visitRecords decompresses and verifies block, and passes each record, with its Seq, to visit. The next record overwrites its Topics.
func visitRecords(block eventlog.Block, visit func(eventlog.Record)) error {
	block, err := block.Decompress()
	if err != nil {
		return err
	}
	reader, topics, seq := eventlog.NewReader(block.Data), block.Metadata.ReadTopics(), block.Start.Seq
	for reader.Next() {
		seq++
		reader.Record.Seq, reader.Record.Topics = seq, topics.Next()
		visit(reader.Record)
	}
	if reader.Err() != nil || seq != block.End.Seq {
		return fmt.Errorf("block after seq %d has valid records up to seq %d, expected %d: %w", block.Start.Seq, seq, block.End.Seq, eventlog.ErrCorrupt)
	}
	return nil
}
