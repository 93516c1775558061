package sequencer

import (
	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// keyWatch holds the latest writes of the keys of some conflict queries, during their lookup.
// Under its memory limit, the keyIndex may forget newer writes faster than lookups can follow.
// The zero value watches no key.
type keyWatch struct {
	// Every write after horizonSeq to a key in writes is known.
	horizonSeq uint64
	writes     map[uint64]lastWrite
	wholeStore lastWrite
}

// watchKeys starts a watch for the keys of queries, which read the log up to its head.
func (x *logIndex) watchKeys(queries []lookup.ConflictQuery) {
	x.watch = keyWatch{horizonSeq: x.log.head.Seq, writes: map[uint64]lastWrite{}}
	for _, query := range queries {
		for _, key := range query.Keys {
			x.watch.writes[xxh3.HashString(key)] = lastWrite{}
		}
	}
	for _, proposal := range x.log.batches {
		records, err := proposal.commit.Block.AppendRecords(nil, proposal.commit.Block.Start.Seq)
		if err != nil {
			x.watch = keyWatch{}
			return
		}
		x.watch.recordWrites(records)
	}
}

func (w *keyWatch) recordWrites(records []eventlog.Record) {
	for index := range records {
		w.recordWrite(records[index].Seq, noChain, records[index].ConflictKeys)
	}
}

func (w *keyWatch) recordWrite(seq, chainID uint64, scope eventlog.Scope) {
	if w.writes == nil {
		return
	}
	if scope.IsWholeStore() {
		w.wholeStore = w.wholeStore.add(seq, chainID)
	}
	for _, key := range scope {
		hash := xxh3.HashString(key)
		if write, isWatched := w.writes[hash]; isWatched {
			w.writes[hash] = write.add(seq, chainID)
		}
	}
}

// findLastWrite is like writeHistory.findLastWrite, if all keys of scope are watched.
func (w *keyWatch) findLastWrite(scope eventlog.Scope, chainID uint64) (seq uint64, isWatched bool) {
	seq = w.wholeStore.findForeignSeq(chainID)
	for _, key := range scope {
		write, isFound := w.writes[xxh3.HashString(key)]
		if !isFound {
			return 0, false
		}
		seq = max(seq, write.findForeignSeq(chainID))
	}
	return seq, true
}
