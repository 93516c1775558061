package blockstream

import (
	"math"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// alignment, in events, gives 53 B for each event of a depot. A quarter of it gives 59, and four times as many 49.
	alignment = 1 << 14
	// minEventCount excludes the ranges that end before a stream has learned much.
	// In a crowd, the later readers would pass through every short stream that the first ones leave at the head.
	minEventCount, minCrowdEventCount = 100, 1000
	// maxOversize bounds the bytes before a reader's cursor, and the parts of a block, that it gets in one envelope.
	maxOversize = 448 << 10
	// minCrowdSize is the number of readers of a log from which all of them get streams.
	minCrowdSize = 16
	// These bound the encodings of a log that serve one cursor best.
	unalignedInterval       = time.Second
	maxUnalignedReaderCount = 4
)

// Reader is the position of one connection in the streams of a log. While IsInStream, the
// connection must get no other stream, and its cursor is the end of the latest Next.
type Reader struct {
	cache *Cache
	log   *logState
	// current is nil between streams. index is that of its next message.
	current *entry
	index   int
	// endSeq is the end of the latest stream that the reader has finished.
	endSeq uint64
	// encoding is the entry that FinishEncoding completes.
	encoding *entry
	// hasLostStream means that the cache is too small for its readers, and that encoding more would thrash it.
	hasLostStream bool
	hasPlanned    bool
	isNodeBusy    bool
}

// NewReader returns a reader of the log that key names. The confirmed events of a key must never change. Close must follow.
func (c *Cache) NewReader(key any) *Reader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := c.logs[key]
	if log == nil {
		log = &logState{key: key}
		c.logs[key] = log
	}
	log.readerCount++
	return &Reader{cache: c, log: log}
}

// Close releases r, and the streams of its log if r is the last reader.
func (r *Reader) Close() {
	c, log := r.cache, r.log
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if log.readerCount--; log.readerCount > 0 {
		return
	}
	delete(c.logs, log.key)
	for len(log.entries) > 0 {
		c.remove(log.entries[len(log.entries)-1])
	}
	c.reportSize(c.size)
}

// IsInStream reports whether Next has a stream to continue.
func (r *Reader) IsInStream() bool { return r.current != nil }

// IsCrowded reports whether the log has so many readers that a stream costs each of them little.
func (r *Reader) IsCrowded() bool {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	return r.log.readerCount >= minCrowdSize
}

// SetNodeBusy tells the following calls of Plan whether the node lacks processor time for catch-up.
func (r *Reader) SetNodeBusy(isBusy bool) { r.isNodeBusy = isBusy }

// Step is what a reader between streams does before Join. The zero value means nothing.
type Step struct {
	// Encoded is not nil if another reader is encoding the stream. It is closed when that has ended.
	Encoded <-chan struct{}
	// Target is not nil if the reader must encode these events and call FinishEncoding.
	Target *Range
}

// Plan prepares a stream with the events after seq. isWorthEncoding tells whether this reader alone justifies a new one.
func (r *Reader) Plan(now time.Time, seq, headSeq uint64, isWorthEncoding bool) Step {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	defer func() { r.hasPlanned = true }()
	best := r.log.findEntry(seq, true)
	if target, isFound := r.chooseTarget(now, Range{seq, headSeq}, best, isWorthEncoding); isFound {
		r.startEncoding(target)
		return Step{Target: &target}
	}
	if best == nil {
		return Step{}
	}
	return Step{Encoded: best.encoded}
}

func (r *Reader) startEncoding(target Range) {
	r.encoding = &entry{Range: target, targetEndSeq: target.EndSeq, log: r.log, encoded: make(chan struct{})}
	r.log.entries = append(r.log.entries, r.encoding)
}

// Join enters a stream with the events after seq, if that takes fewer bytes than stored blocks. It returns IsInStream.
func (r *Reader) Join(seq uint64) bool {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.current, r.index = r.log.findEntry(seq, false), 0
	return r.current != nil
}

// findEntry returns the entry in which a reader after seq skips the fewest events, or nil.
func (l *logState) findEntry(seq uint64, includesUnfinished bool) (best *entry) {
	for _, candidate := range l.entries {
		if (includesUnfinished || candidate.stream != nil) && candidate.isWorthJoining(seq) && (best == nil || candidate.StartSeq > best.StartSeq) {
			best = candidate
		}
	}
	return best
}

// isWorthJoining assumes that a stream halves the events, so a reader may skip as many as it needs.
func (r Range) isWorthJoining(seq uint64) bool {
	return r.StartSeq <= seq && seq < r.EndSeq && seq-r.StartSeq <= r.EndSeq-seq
}

func (e *entry) isWorthJoining(seq uint64) bool {
	return e.Range.isWorthJoining(seq) && (e.stream == nil || e.stream.getStartOffset(e.stream.findMessage(seq)) <= maxOversize)
}

// chooseTarget returns the range to encode for a reader that lacks missing, and would otherwise join best, which may be nil.
func (r *Reader) chooseTarget(now time.Time, missing Range, best *entry, isWorthEncoding bool) (_ Range, isFound bool) {
	log, seq, missingCount := r.log, missing.StartSeq, missing.EndSeq-missing.StartSeq
	isCrowded := log.readerCount >= minCrowdSize
	isServed := best != nil && (isCrowded || seq-best.StartSeq < minEventCount)
	if isCrowded {
		isWorthEncoding = missingCount >= minCrowdEventCount
	}
	if isServed || !isWorthEncoding || missingCount < minEventCount || r.hasLostStream || r.cache.maxSize < minCacheSize {
		return Range{}, false
	}
	gap, isEncoded := log.findGap(seq)
	// Only a node with spare processor time encodes an event again, to save a few readers some bytes.
	hasFewReaders := log.readerCount <= maxUnalignedReaderCount
	mayRepeat := hasFewReaders && !r.isNodeBusy
	if isEncoded && !mayRepeat {
		return Range{}, false
	}
	startAt := func(startSeq uint64) Range {
		endSeq := min((startSeq+alignment/2)/alignment*alignment+alignment, missing.EndSeq)
		if startSeq%alignment != 0 && !mayRepeat {
			endSeq = min(endSeq, gap.EndSeq)
		}
		return Range{startSeq, endSeq}
	}
	if seq == r.endSeq {
		return startAt(seq), true // The other readers of the previous stream continue here too.
	}
	// Several readers with long backlogs soon need every aligned stream. Those that return after a failover have similar cursors.
	// The first readers of a storm look like lone ones, so a busy node gives no long backlog a stream from its cursor.
	isRecentCursor := !r.hasPlanned && missingCount <= alignment/2
	if (mayRepeat || isRecentCursor || hasFewReaders && missingCount <= alignment) && now.Sub(log.unalignedTime) >= unalignedInterval {
		log.unalignedTime = now
		return startAt(seq), true
	}
	shared := startAt(gap.StartSeq)
	return shared, !isEncoded && shared.isWorthJoining(seq)
}

// findGap returns the range around seq from the previous end of an entry or multiple of alignment to the
// next start of an entry. isEncoded means that an entry holds event seq+1.
func (l *logState) findGap(seq uint64) (gap Range, isEncoded bool) {
	gap = Range{seq - seq%alignment, math.MaxUint64}
	for _, e := range l.entries {
		switch {
		case e.EndSeq <= seq:
			gap.StartSeq = max(gap.StartSeq, e.EndSeq)
		case e.StartSeq > seq:
			gap.EndSeq = min(gap.EndSeq, e.StartSeq)
		default:
			isEncoded = true
		}
	}
	return gap, isEncoded
}

// FinishEncoding publishes the stream for Step.Target, or nil after a failure.
func (r *Reader) FinishEncoding(stream *Stream) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.finishEntry(r.encoding, stream)
	r.hasLostStream = r.hasLostStream || stream != nil && r.encoding.stream == nil
	r.encoding = nil
}

// Next requires IsInStream. It returns an encoded wire.ServerEnvelope that holds event seq+1, and further
// messages up to maxSize bytes. The envelope is nil if the stream has been evicted.
func (r *Reader) Next(seq uint64, maxSize int) (envelope []byte, end eventlog.Cursor) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	s := r.current.stream
	if s == nil {
		r.current, r.hasLostStream = nil, true
		return nil, end
	}
	r.cache.recency.MoveToFront(r.current.element)
	startOffset, lastIndex := s.getStartOffset(r.index), s.findMessage(seq)
	for ; lastIndex+1 < len(s.messages); lastIndex++ {
		// A device that disconnects after a partial block has gained nothing by it.
		if size := s.messages[lastIndex+1].endOffset - startOffset; size > maxSize && (!s.messages[lastIndex].isPartial || size > maxOversize) {
			break
		}
	}
	last := s.messages[lastIndex]
	if r.index = lastIndex + 1; r.index == len(s.messages) {
		r.current, r.endSeq = nil, last.end.Seq
	}
	return s.envelope[startOffset:last.endOffset:last.endOffset], last.end
}
