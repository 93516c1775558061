package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A page is a list of entries in any order: a counter's low byte, and the difference from the previous entry's
// sequence number as a signed varint. The difference 0 starts a run instead: that of its first sequence number,
// the low byte of its last counter, and the distance of its last sequence number from the first as a uvarint.

// pageRun is consecutive counters with ascending sequence numbers, or one entry. Only evicted events form runs.
type pageRun struct {
	firstByte, lastByte int
	firstSeq, lastSeq   uint64
}

func appendPageRun(page []byte, previousSeq uint64, run pageRun) []byte {
	if page = append(page, byte(run.firstByte)); run.firstByte == run.lastByte {
		return binary.AppendVarint(page, int64(run.firstSeq-previousSeq))
	}
	page = binary.AppendVarint(append(page, 0), int64(run.firstSeq-previousSeq))
	return binary.AppendUvarint(append(page, byte(run.lastByte)), run.lastSeq-run.firstSeq)
}

func appendPageRuns(page []byte, previousSeq uint64, runs []pageRun) []byte {
	for _, run := range runs {
		page, previousSeq = appendPageRun(page, previousSeq, run), run.lastSeq
	}
	return page
}

// canJoin reports whether next continues r, and a lookup in both would read few enough events.
func (r pageRun) canJoin(next pageRun) bool {
	return next.firstByte == r.lastByte+1 && next.firstSeq > r.lastSeq && next.lastSeq-r.firstSeq < maxRunSpan
}

var errMalformedPage = fmt.Errorf("index page is malformed: %w", eventlog.ErrCorrupt)

func visitPage(page []byte, visit func(pageRun) (shouldContinue bool)) error {
	for seq := uint64(0); len(page) > 0; {
		run, isRun := pageRun{firstByte: int(page[0]), lastByte: int(page[0])}, len(page) > 1 && page[1] == 0
		if page = page[1:]; isRun {
			page = page[1:]
		}
		difference, size := binary.Varint(page)
		if size <= 0 || isRun && len(page) == size {
			return errMalformedPage
		}
		seq, page = seq+uint64(difference), page[size:]
		if run.firstSeq = seq; isRun {
			distance, size := binary.Uvarint(page[1:])
			if run.lastByte = int(page[0]); size <= 0 || run.lastByte <= run.firstByte || distance < uint64(run.lastByte-run.firstByte) {
				return errMalformedPage
			}
			seq, page = seq+distance, page[1+size:]
		}
		if run.lastSeq = seq; !visit(run) {
			break
		}
	}
	return nil
}

// scanPage returns the events among which is the one with lowByte. Unless isFound, the interval ends at the last entry.
func scanPage(page []byte, lowByte int) (interval seqInterval, isFound bool, err error) {
	err = visitPage(page, func(run pageRun) bool {
		interval = seqInterval{run.firstSeq - 1, run.lastSeq}
		switch isFound = run.firstByte <= lowByte && lowByte <= run.lastByte; {
		case lowByte == run.firstByte:
			interval.untilSeq = run.firstSeq
		case lowByte == run.lastByte:
			interval.afterSeq = run.lastSeq - 1
		case isFound:
			interval.afterSeq, interval.untilSeq = interval.afterSeq+uint64(lowByte-run.firstByte), interval.untilSeq-uint64(run.lastByte-lowByte)
		}
		return !isFound
	})
	return interval, isFound, err
}

func newMissingIndexedEventError(key eventlog.EventKey, interval seqInterval) error {
	return fmt.Errorf("index has event %q of client %q after seq %d and up to seq %d, but the log lacks it: %w", key.ID, key.ClientID, interval.afterSeq, interval.untilSeq, eventlog.ErrCorrupt)
}
