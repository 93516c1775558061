package history

import (
	"hash/maphash"
	"sync/atomic"
	"weak"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// minBatchSize is the number of events from which a lookup is cheaper than hashing.
const minBatchSize = 4

var batchSeed = maphash.MakeSeed()

// BatchDigests remembers the digests of recent batches by their address. Devices that
// share decoded messages receive the very same immutable records, which then need to be
// hashed only once. The zero value is ready for use. It is safe for concurrent use.
type BatchDigests struct {
	slots [2048]atomic.Pointer[batchDigest]
}

type batchDigest struct {
	first      weak.Pointer[eventlog.Record]
	firstSeq   uint64
	eventCount int
	digest     Digest
}

// digestRun is the function digestRun, if b is nil or does not know records.
func (b *BatchDigests) digestRun(records []eventlog.Record) (eventCount int, digest Digest) {
	if b == nil || len(records) < minBatchSize {
		return digestRun(records)
	}
	first := &records[0]
	slot := &b.slots[maphash.Comparable(batchSeed, first)%uint64(len(b.slots))]
	if known := slot.Load(); known != nil && known.firstSeq == first.Seq && known.eventCount == len(records) && known.first.Value() == first {
		return known.eventCount, known.digest
	}
	eventCount, digest = digestRun(records)
	slot.Store(&batchDigest{weak.Make(first), first.Seq, eventCount, digest})
	return eventCount, digest
}

// digestRun returns the number and the digest of the leading records that are
// consecutive, up to maxRunLength.
func digestRun(records []eventlog.Record) (eventCount int, digest Digest) {
	for ; eventCount < min(len(records), maxRunLength) && records[eventCount].Seq == records[0].Seq+uint64(eventCount); eventCount++ {
		digest += DigestEvent(records[eventCount].Seq, &records[eventCount].Event)
	}
	return eventCount, digest
}
