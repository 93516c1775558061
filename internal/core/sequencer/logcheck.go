package sequencer

import (
	"math"
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// maxCheckCount bounds the lookups for one event, which then counts as a conflict. A second one
	// is needed only if the first failed, or if the horizon moved beyond it. A keyWatch makes that one the last.
	maxCheckCount = 4
	// maxOwnRangeCount bounds chain.ownSeqs. An older event of the chain counts as another's.
	maxOwnRangeCount = 4096
)

// logCheck is what lookups have found about the conflicts of one event or append.
type logCheck struct {
	// conflictSeq is the latest conflict up to checkedSeq, or 0.
	checkedSeq, conflictSeq uint64
	// requiredSeq is the event up to which the next lookup must read, or 0.
	requiredSeq uint64
	lookupCount int
	// isQueried is cleared when the check starts again, perhaps with other keys than its query has.
	isQueried bool
}

func (c *logCheck) recordResult(query *lookup.ConflictQuery, err error) {
	if !c.isQueried {
		return
	}
	if c.requiredSeq, c.lookupCount, c.isQueried = 0, c.lookupCount+1, false; err == nil {
		c.checkedSeq, c.conflictSeq = query.UntilSeq, query.ConflictSeq
	}
}

// findConflict returns the latest known event after baseSeq that scope depends on, or 0. The events of
// chain own, which may be nil, do not count. If not isDecided, a lookup is required, and seq is an upper bound.
func (x *logIndex) findConflict(scope eventlog.Scope, baseSeq uint64, own *chain, check *logCheck) (seq uint64, isDecided bool) {
	chainID, ownSeqs := uint64(noChain), lookup.SeqSet(nil)
	if own != nil {
		chainID, ownSeqs = own.id, own.ownSeqs
	}
	latestSeq := ownSeqs.FindAbsent(x.history.anyScope.findForeignSeq(chainID))
	switch {
	case scope.IsEmpty() || latestSeq <= baseSeq:
		return 0, true
	case scope.IsWholeStore():
		return latestSeq, true
	}
	seq, afterSeq := x.history.findLastWrite(scope, chainID), max(baseSeq, check.checkedSeq)
	horizonSeq := x.history.horizonSeq
	if x.watch.writes != nil && x.watch.horizonSeq < horizonSeq {
		if watchedSeq, isWatched := x.watch.findLastWrite(scope, chainID); isWatched {
			seq, horizonSeq = max(seq, watchedSeq), x.watch.horizonSeq
		}
	}
	// A duplicate in ownSeqs was written by an earlier chain, and hides the write before it.
	requiredSeq := max(seq, horizonSeq)
	switch {
	case seq > afterSeq && !ownSeqs.Contains(seq):
		return seq, true
	case seq > afterSeq && planted.IsActive(planted.TrustLastWriter):
		return 0, true
	case check.conflictSeq > baseSeq:
		return check.conflictSeq, true
	case requiredSeq <= afterSeq || planted.IsActive(planted.IgnoreForgottenKeys):
		return 0, true
	case check.requiredSeq == 0:
		check.requiredSeq = requiredSeq
	}
	return requiredSeq, check.lookupCount >= maxCheckCount
}

func (x *logIndex) findItemConflict(pushed *item) (seq uint64, isDecided bool) {
	switch {
	case pushed.scope.IsEmpty():
		return 0, true
	case pushed.isSpeculative:
		return math.MaxUint64, true
	}
	return x.findConflict(pushed.scope, pushed.baseSeq, pushed.chain, &pushed.check)
}

// isCurrentInLog reports whether the replay behind pushed is known to have seen all its
// dependencies among the proposed events, and no tentative one.
func (x *logIndex) isCurrentInLog(pushed *item) bool {
	seq, _ := x.findItemConflict(pushed)
	return seq == 0
}

func (x *logIndex) isAppendChecked(pending *pendingAppend) bool {
	_, isDecided := x.findConflict(pending.scope, pending.request.BaseSeq, nil, &pending.check)
	return isDecided
}

// awaitLogCheck reports whether the first waiting item of c must wait for a lookup, and requests that.
func (x *logIndex) awaitLogCheck(c *chain) bool {
	_, isDecided := x.findItemConflict(c.items[c.queuedCount])
	if !isDecided && x.lookups.batch == nil {
		x.lookups.unchecked = append(x.lookups.unchecked, c)
	}
	return !isDecided
}

func (x *logIndex) addChainQueries(c *chain) {
	excluded := slices.Clone(c.ownSeqs)
	for _, waiting := range c.items[c.queuedCount:] {
		if len(x.lookups.checks) >= targetQueryCount {
			return
		}
		if _, isDecided := x.findItemConflict(waiting); !isDecided {
			x.addConflictQuery(&waiting.check, waiting.scope, waiting.baseSeq, excluded)
		}
	}
}

// addConflictQuery adds a query that reaches the next horizon, so that its result still suffices after
// the index has dropped a generation. If the horizon has passed a lookup or the head, a keyWatch continues it.
func (x *logIndex) addConflictQuery(check *logCheck, scope eventlog.Scope, baseSeq uint64, excluded lookup.SeqSet) {
	isAheadOfLog := check.requiredSeq > x.log.head.Seq
	if isAheadOfLog && len(excluded) > 0 {
		return // The watch could not tell which write an excluded event hides.
	}
	l, untilSeq := &x.lookups, min(x.history.currentSeq, x.log.head.Seq)
	l.checks, l.checkedSeq, check.isQueried = append(l.checks, check), untilSeq, true
	if untilSeq = max(untilSeq, check.requiredSeq); isAheadOfLog || check.lookupCount > 0 {
		untilSeq, l.needsWatch = x.log.head.Seq, true
	}
	l.batch.Conflicts = append(l.batch.Conflicts, lookup.ConflictQuery{
		Keys: scope, AfterSeq: max(baseSeq, check.checkedSeq), UntilSeq: untilSeq, Excluded: excluded,
	})
}

// canDropGeneration reports whether lookups can, or the current one will, replace the older generation of keys.
func (x *logIndex) canDropGeneration() bool {
	if len(x.lookups.checks) > 0 {
		return x.history.currentSeq <= x.lookups.checkedSeq
	}
	return x.history.currentSeq <= x.log.head.Seq
}

// addOwnSeq records that the event seq is part of c, and forgets those up to baseSeq.
func (c *chain) addOwnSeq(seq, baseSeq uint64) {
	kept := c.ownSeqs.SliceAfter(baseSeq)
	if len(kept) == 0 {
		kept = c.ownSeqs[:0]
	}
	c.ownSeqs = kept[max(len(kept)+1-maxOwnRangeCount, 0):]
	c.ownSeqs.Add(seq)
	c.lastOwnSeq = seq
}
