package sequencer

import (
	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// resolveDuplicates returns the pushed items that have no outcome yet. c continues past leading
// duplicates that the log has as they were pushed. Any other duplicate restarts c, because the
// items after it were replayed on a version or an order that the log does not have.
func (t *chainTable) resolveDuplicates(c *chain, items []*item) (rest []*item) {
	for start, offset := 0, 0; offset < len(items); offset++ {
		if !items[offset].hasSuccessor {
			t.completeDroppedGroup(c, items[start:offset+1])
			start = offset + 1
		}
	}
	if c.isEnded {
		return nil
	}
	exactCount := t.countExactDuplicates(c, items)
	var (
		duplicates   []*wire.Duplicate
		drops        dropList
		minSeq       uint64
		needsRestart bool
	)
	for offset, pushed := range items {
		outcome, isFound, err := t.index.findItemOutcome(pushed)
		switch {
		case err != nil:
			t.restartChain(c, &wire.Restart{Code: wire.CodeUnavailable, Message: err.Error(), RetryAfterMs: 1000})
			return nil
		case !isFound && t.index.isRemoved(pushed):
			drops.addTombstone(pushed.record.ID, wire.RemovalRefusal, false)
		case !isFound:
			continue
		case outcome.IsDropped():
			drops.addDuplicate(pushed, outcome)
		case offset < exactCount:
			c.addOwnSeq(outcome.Seq, pushed.baseSeq)
		default:
			duplicates, minSeq = append(duplicates, &wire.Duplicate{EventId: pushed.record.ID, Seq: outcome.Seq}), max(minSeq, outcome.Seq)
		}
		t.config.Counters.DuplicateEventCount++
		needsRestart = offset >= exactCount
	}
	if t.reportDropped(c.origin, drops); needsRestart {
		t.restartChain(c, &wire.Restart{Code: wire.CodeDuplicate, MinSeq: minSeq, Duplicates: duplicates})
		return nil
	}
	c.firstIndex += uint64(exactCount)
	return items[exactCount:]
}

// completeDroppedGroup proposes the missing tombstones of an atomic group that has some. A backup
// of version 0.2.0 can hold such a part, and the author would commit the other members alone.
func (t *chainTable) completeDroppedGroup(c *chain, group []*item) {
	if len(group) == 1 {
		return
	}
	var missing []eventlog.EventKey
	isDropped, refusal := false, ""
	for _, member := range group {
		switch outcome, isFound, err := t.index.findOutcome(member.record.Key()); {
		case err != nil || isFound && !outcome.IsDropped():
			return
		case !isFound:
			missing = append(missing, member.record.Key())
		case outcome.IsRefused:
			isDropped, refusal = true, wire.EarlierRefusal
		default:
			isDropped = true
		}
	}
	for index := 0; isDropped && index < len(missing); index++ {
		key := missing[index]
		if _, isRepeated := t.log.proposed[key]; !isRepeated {
			t.supersedeItem(c.activeTime, key)
			record, _ := eventlog.DecodeRecord(eventlog.AppendTombstone(nil, key)) // The key is from a valid record.
			t.proposeItem(&item{record: record, refusal: refusal}, noChain)
		}
	}
}

// countExactDuplicates counts the leading items, in whole atomic groups, that follow their
// base and the earlier events of c in the log, with the same bytes and in the same order.
func (t *chainTable) countExactDuplicates(c *chain, items []*item) (exactCount int) {
	if len(c.items) > 0 {
		return 0
	}
	previousSeq := c.lastOwnSeq
	for offset, pushed := range items {
		switch outcome, isFound, err := t.index.findOutcome(pushed.record.Key()); {
		case !isFound || err != nil:
			return exactCount
		case outcome.IsDropped():
			// The author does not know of a refusal, and has replayed the later items on its event.
			if (!pushed.record.IsTombstone() || pushed.refusal != "") && !planted.IsActive(planted.SkipDroppedDuplicate) {
				return exactCount
			}
		case outcome.Seq <= max(previousSeq, pushed.baseSeq):
			return exactCount
		case !t.index.isExactDuplicate(&pushed.record) && !planted.IsActive(planted.SkipChangedDuplicate):
			return exactCount
		default:
			previousSeq = outcome.Seq
		}
		if !pushed.hasSuccessor {
			exactCount = offset + 1
		}
	}
	return exactCount
}
