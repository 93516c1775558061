package storage

import "github.com/wistera/lineal/internal/protocol/eventlog"

// ReadSealedBlock returns the sealed block that holds event afterSeq+1, or the zero Block if the end of
// that block is not known yet. It builds a block that maintenance has yet to seal, and stores nothing. An evicted block is only its header.
func (db *DB) ReadSealedBlock(group uint64, storeID string, afterSeq uint64) (eventlog.Block, error) {
	found, err := readState(db, group, func(reader stateReader) (run, error) { return db.findRun(reader, storeID, afterSeq) })
	if err != nil || !found.isComplete {
		return eventlog.Block{}, err
	}
	block := found.segments[0].Block
	if !found.segments[0].isSealed {
		if block, err = joinSegments(nil, found.segments); err != nil {
			return eventlog.Block{}, err
		}
	}
	block.IsSealed = true
	return block.Compress(), nil
}

// findRun returns the stored and buffered segments of the block that holds, or will hold, event afterSeq+1.
func (db *DB) findRun(reader stateReader, storeID string, afterSeq uint64) (found run, err error) {
	_, buffered, _ := db.readBuffered(reader.space.group, storeID)
	// Any earlier value of sealedSeq is a block boundary too.
	head, err := reader.readHead(storeID)
	if err != nil {
		return found, err
	}
	endSeq := min(head.sealedSeq, afterSeq)
	visit := func(current *segment) (shouldContinue bool, _ error) {
		for endSeq < current.End.Seq && !found.isComplete {
			if found.addSegment(current, db.options.BlockSize) {
				found.segments[len(found.segments)-1], endSeq = current.clone(), current.End.Seq
			}
			if found.isComplete && endSeq <= afterSeq {
				found = run{}
			}
		}
		return !found.isComplete, nil
	}
	if err := reader.scanSegments(storeID, endSeq, visit); err != nil {
		return run{}, err
	}
	// A gap means that the store was deleted after readBuffered.
	for index := 0; index < len(buffered) && buffered[index].Start.Seq <= endSeq; index++ {
		_, _ = visit(&buffered[index].segment)
	}
	return found, nil
}
