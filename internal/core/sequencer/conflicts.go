package sequencer

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// noChain is the chain ID of events that no later push may count as its own.
const noChain = 0

// lastWrite holds enough to find the latest event outside any one chain.
type lastWrite struct {
	seq, chainID uint64
	otherSeq     uint64 // the latest event of a chain other than chainID
	unqueuedSeq  uint64 // the latest event that was proposed from outside the queue
}

func (w lastWrite) add(seq, chainID uint64) lastWrite {
	if chainID != w.chainID {
		w.otherSeq = w.seq
	}
	w.seq, w.chainID = seq, chainID
	return w
}

func (w lastWrite) findForeignSeq(chainID uint64) uint64 {
	if chainID != noChain && chainID == w.chainID {
		return w.otherSeq
	}
	return w.seq
}

// writeHistory remembers the scopes of recently proposed events.
type writeHistory struct {
	anyScope, wholeStore lastWrite
	keyIndex
}

func newWriteHistory(headSeq uint64) writeHistory {
	return writeHistory{anyScope: lastWrite{seq: headSeq}, keyIndex: keyIndex{horizonSeq: headSeq, currentSeq: headSeq, lastSeq: headSeq}}
}

func (x *logIndex) recordWrite(seq, chainID uint64, scope eventlog.Scope, isQueued bool) {
	h, account := &x.history, &x.config.Counters.keys
	h.anyScope = h.anyScope.add(seq, chainID)
	if scope.IsWholeStore() {
		h.wholeStore = h.wholeStore.add(seq, chainID)
	}
	for _, key := range scope {
		account.addWrite(&h.keyIndex, xxh3.HashString(key), seq, chainID, isQueued)
	}
	x.watch.recordWrite(seq, chainID, scope)
	if len(h.current) >= x.config.GenerationKeyCount && x.canDropGeneration() {
		account.dropGeneration(&h.keyIndex)
	}
	account.enforceLimit(x.config.MaxKeyIndexSize)
}

// recordImport leaves the keys of the events up to lastSeq to lookups, so that an import does not pay for them.
func (x *logIndex) recordImport(lastSeq uint64) {
	x.history.anyScope = x.history.anyScope.add(lastSeq, noChain)
	x.config.Counters.keys.dropKeys(&x.history.keyIndex, lastSeq)
}

// findLastWrite returns the latest remembered event that the keys of scope depend on and that is
// not part of the chain chainID, or 0.
func (h *writeHistory) findLastWrite(scope eventlog.Scope, chainID uint64) uint64 {
	if planted.IsActive(planted.IgnoreConflictKey) {
		scope = scope[1:]
	}
	seq := h.wholeStore.findForeignSeq(chainID)
	for _, key := range scope {
		seq = max(seq, h.findWrite(xxh3.HashString(key)).findForeignSeq(chainID))
	}
	return seq
}

// scopeSet is the union of the scopes of some events. The zero value is empty.
type scopeSet struct {
	hasAny, hasWholeStore bool
	keys                  map[string]struct{}
}

func (s *scopeSet) add(scope eventlog.Scope) {
	s.hasAny = true
	s.hasWholeStore = s.hasWholeStore || scope.IsWholeStore()
	for _, key := range scope {
		if s.keys == nil {
			s.keys = map[string]struct{}{}
		}
		s.keys[key] = struct{}{}
	}
}

func (s *scopeSet) hasKey(key string) bool {
	_, isFound := s.keys[key]
	return isFound
}

func (s *scopeSet) addSet(other scopeSet) {
	s.hasAny, s.hasWholeStore = s.hasAny || other.hasAny, s.hasWholeStore || other.hasWholeStore
	for key := range other.keys {
		s.add(eventlog.Scope{key})
	}
}

// cloneScope copies the keys of scope, which would retain their request.
func cloneScope(scope eventlog.Scope) eventlog.Scope {
	cloned := slices.Clone(scope)
	for index, key := range cloned {
		cloned[index] = strings.Clone(key)
	}
	return cloned
}

// isDependencyOf reports whether scope depends on an event in the set.
func (s *scopeSet) isDependencyOf(scope eventlog.Scope) bool {
	switch {
	case !s.hasAny || scope.IsEmpty():
		return false
	case s.hasWholeStore || scope.IsWholeStore():
		return true
	}
	return slices.ContainsFunc(scope, s.hasKey)
}

// blocks reports whether an event with scope may not pass the events in the set,
// because it depends on one of them or one of them would depend on it.
func (s *scopeSet) blocks(scope eventlog.Scope) bool {
	return s.hasWholeStore || s.isDependencyOf(scope)
}

// covers reports whether the set depends on every event that scope depends on.
func (s *scopeSet) covers(scope eventlog.Scope) bool {
	if s.hasWholeStore || scope.IsWholeStore() {
		return s.hasWholeStore
	}
	for _, key := range scope {
		if _, isFound := s.keys[key]; !isFound {
			return false
		}
	}
	return true
}

// uniteScopes returns the scope of a push with each key once, since every key is looked up in the queue.
func uniteScopes(records []eventlog.Record) eventlog.Scope {
	if len(records) == 1 {
		return records[0].ConflictKeys
	}
	united, isIncluded := eventlog.Scope{}, map[string]bool{}
	for index := range records {
		if records[index].ConflictKeys.IsWholeStore() {
			return nil
		}
		for _, key := range records[index].ConflictKeys {
			if !isIncluded[key] {
				united, isIncluded[key] = append(united, key), true
			}
		}
	}
	return united
}
