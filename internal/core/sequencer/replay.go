package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// replacement is a new version of the item at offset in its chain.
type replacement struct {
	offset int
	*version
}

// replayState is what a replay has seen. It proves nothing for the items from endOffset on.
type replayState struct {
	seq, revision uint64
	endOffset     int
}

func (c *chain) decodeReplayState(replay *wire.Replay) replayState {
	partial := replay.GetPartial()
	if partial == nil {
		return replayState{replay.GetBaseSeq(), replay.GetRevision(), len(c.items)}
	}
	endOffset := int(min(max(partial.GetEndIndex(), c.firstIndex), c.getNextIndex()) - c.firstIndex)
	for !c.isGroupStart(endOffset) {
		endOffset--
	}
	return replayState{replay.GetBaseSeq(), partial.GetRevision(), endOffset}
}

func (s replayState) isCurrentFor(queued *item) bool {
	return s.revision >= queued.minRevision && s.seq >= queued.minSeq
}

func (t *chainTable) receiveReplay(now time.Time, from Origin, replay *wire.Replay) {
	c := t.byOrigin[from]
	if c == nil || c.isEnded || c.number != replay.GetChain() {
		return
	}
	c.activeTime = now
	offerIndex := slices.IndexFunc(c.offers, func(sent offer) bool { return sent.message.GetNumber() == replay.GetOfferNumber() })
	if offerIndex < 0 || replay.GetTerm() != c.offers[offerIndex].message.GetTerm() {
		t.breakChain(c, "offer %d of term %d is not outstanding", replay.GetOfferNumber(), replay.GetTerm())
		return
	}
	answered, seen := c.offers[offerIndex], c.decodeReplayState(replay)
	if seen.revision < answered.message.GetMinRevision() || seen.seq < answered.message.GetMinSeq() ||
		seen.seq > t.log.head.Seq || (t.queue.revision > 0 && seen.revision > t.queue.revision) || (replay.GetPartial() != nil && replay.GetTerm() == 0) {
		t.breakChain(c, "replay at seq %d and revision %d does not match offer %d", seen.seq, seen.revision, replay.GetOfferNumber())
		return
	}
	firstIndex := max(answered.message.GetFirstIndex(), c.firstIndex)
	replacements, isValid := t.decodeReplacements(c, firstIndex, replay.GetVersions())
	if !isValid {
		return
	}
	c.offers = slices.Delete(c.offers, 0, offerIndex+1)
	t.links.recordAnswer(c)
	c.isEvicted, c.isContended = false, false
	if t.recordLag(c, replay.GetIsLagging(), replay.GetBaseSeq()); replay.GetTerm() == 0 {
		t.applyLogReplay(c, replay.GetBaseSeq(), replacements)
		return
	}
	t.links.addSample(now, c, now.Sub(answered.sendTime))
	if c.link.answeredSize, c.link.uploadSize = c.getReplaySize(), replay.SizeVT(); len(replacements) == len(c.items) {
		c.link.uploadSize = max(c.link.uploadSize, minUploadSize)
	}
	if t.applyReplay(c, int(firstIndex-c.firstIndex), seen, replacements); seen.endOffset < c.queuedCount {
		t.recordBlockedReplay(now, c, seen)
	}
	t.queue.isDirty = true
	if len(c.offers) == 0 && c.findInvalidOffset() < c.queuedCount {
		t.queue.requestOffer(c)
	}
}

// recordBlockedReplay follows a partial answer. Usually an item ahead is outdated, which is no fault of c, and the next
// offer follows. If none can be, the device cannot replay its event, and must not hold the queue with such answers.
func (t *chainTable) recordBlockedReplay(now time.Time, c *chain, seen replayState) {
	blocked := c.items[seen.endOffset]
	if t.queue.cascade.recordBlockage(c.items[seen.endOffset:c.queuedCount]); c.findInvalidOffset() != seen.endOffset || !seen.isCurrentFor(blocked) {
		return
	}
	if _, isDependent := t.queue.findConflictsBefore(blocked.position, blocked.scope, c); !isDependent {
		t.evictChain(now, c, t.config.MaxTimeout)
		t.queue.removeReleasedItems()
	}
}

// decodeReplacements breaks c unless messages replace its unproposed items from
// minIndex on, in order, by whole atomic groups and within the size limit.
func (t *chainTable) decodeReplacements(c *chain, minIndex uint64, messages []*wire.Version) ([]replacement, bool) {
	versions, err := decodeVersions(messages)
	if err != nil {
		t.breakChain(c, "decode replay: %v", err)
		return nil, false
	}
	replacements, growth, isGroupStart := make([]replacement, len(versions)), 0, true
	for index := range versions {
		next := &versions[index]
		offset := int(next.index - c.firstIndex)
		if next.index < minIndex || next.index >= c.getNextIndex() || next.record.Key() != c.items[offset].record.Key() ||
			next.hasSuccessor != c.items[offset].hasSuccessor || isGroupStart != c.isGroupStart(offset) {
			t.breakChain(c, "replay cannot replace chain index %d", next.index)
			return nil, false
		}
		replacements[index] = replacement{offset, next}
		growth += next.record.GetSize() - c.items[offset].record.GetSize()
		minIndex, isGroupStart = next.index+1, !next.hasSuccessor
	}
	// Growth within the window is bounded too, because it is published at once.
	if c.size+growth > 2*wire.MaxChainSize || (growth > 0 && t.queue.size+growth > (2+t.config.MaxExtensionFactor)*t.config.WindowSize+wire.MaxChainSize) {
		t.breakChain(c, "replay adds %d bytes to a chain of %d bytes", growth, c.size)
		return nil, false
	}
	return replacements, true
}

// applyReplay installs the versions of a replay that covered the items of c from
// offset firstOffset, and validates those for which it saw the current state.
func (t *chainTable) applyReplay(c *chain, firstOffset int, seen replayState, replacements []replacement) {
	if offset := c.findDisplacedOffset(replacements); offset < c.queuedCount {
		t.queue.returnItems(c, offset)
		t.queue.removeReleasedItems()
	}
	previousRevision := t.queue.revision
	var changed scopeSet
	for offset := firstOffset; offset < len(c.items); offset++ {
		replayed := c.items[offset]
		isAffected := changed.isDependencyOf(replayed.scope)
		if len(replacements) > 0 && replacements[0].offset == offset {
			t.replaceItem(replayed, replacements[0])
			replacements, isAffected = replacements[1:], true
			changed.add(replayed.scope)
		}
		// An item that the changes do not affect keeps what earlier replays proved.
		replayed.isSpeculative = replayed.isSpeculative || isAffected
		if replayed.ref != 0 && !replayed.isLazy {
			isCurrent := offset < seen.endOffset && (seen.isCurrentFor(replayed) || planted.IsActive(planted.CommitUnderStaleOffer))
			wasValid := replayed.isValid
			replayed.isValid = isCurrent || replayed.scope.IsEmpty() || (wasValid && !isAffected)
			if !replayed.isValid && wasValid {
				t.queue.requestOffer(c)
			}
		}
	}
	if t.queue.revision != previousRevision {
		t.queue.invalidateDependents(c, func(queued *item) bool { return queued.ref > previousRevision })
	}
}

// findDisplacedOffset returns the offset of the first item that must enter the queue again after
// replacements, or queuedCount. That is one whose scope they widen, or a lazy one that they affect.
func (c *chain) findDisplacedOffset(replacements []replacement) int {
	var changed scopeSet
	for offset, queued := range c.items[:c.queuedCount] {
		if len(replacements) > 0 && replacements[0].offset == offset {
			if !queued.scope.Covers(replacements[0].scope) {
				return offset
			}
			changed.add(queued.scope)
			replacements = replacements[1:]
		}
		if queued.isLazy && changed.isDependencyOf(queued.scope) {
			return offset
		}
	}
	return c.queuedCount
}

func (t *chainTable) replaceItem(replaced *item, version replacement) {
	t.config.Counters.ReplacementCount++
	t.queue.unstageItem(replaced)
	c, growth := replaced.chain, version.record.GetSize()-replaced.record.GetSize()
	c.size += growth
	t.unproposedSize += growth
	replaced.record, replaced.refusal, replaced.isFailure = version.record, version.refusal, version.isFailure
	if !replaced.scope.Covers(version.scope) {
		// Each widening costs another replay, so the second one is made the last.
		if replaced.scope = replaced.scope.Union(version.scope); replaced.wasWidened {
			replaced.scope = nil
		}
		replaced.wasWidened = true
	}
	if replaced.isQueued() {
		t.queue.addToWindow(replaced, growth)
	}
	if replaced.ref == 0 {
		return
	}
	t.queue.cascade.recordReplacement(replaced)
	ref := t.queue.incrementRevision()
	t.queue.changes.AddReplace(replaced.ref, ref, replaced.record.Bytes)
	replaced.ref = ref
}
