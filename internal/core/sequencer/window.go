package sequencer

import "slices"

// If every replay changes the events behind it, as with a counter, one entry commits per round trip whatever
// the queue's length. That is a cascade. The chains in its scopes then wait outside the queue, oldest first,
// where each device's pushes merge into one entry and no replay is wasted.
const (
	// An event's first replacements are the normal result of conflicts. cascadeReplacementCount shows a cascade.
	normalReplacementCount, cascadeReplacementCount = 2, 8
	// A cascade leaves one in shrinkDivisor of its entries queued.
	shrinkDivisor = 8
	// maxCascadeKeyCount is the number of keys beyond which a cascade covers the whole store.
	maxCascadeKeyCount = 4096
)

// cascadeWindow limits the queued entries that depend on scopes. The zero value limits nothing.
type cascadeWindow struct {
	// scopes has keys only: a whole-store event depends on any set, and events with other keys are no part of its cascade.
	scopes scopeSet
	// replacedKeys are the keys of scopes with a replacement since the last shrinkWindow. The next one drops the others.
	replacedKeys           scopeSet
	entryCount, entryLimit int
	needsShrinking         bool
}

func (q *rebaseQueue) hasWindowRoom() bool {
	if q.config.Policy == PolicyTurns {
		return q.entryCount == 0
	}
	return q.entryCount < q.config.WindowEntryCount && !q.isFull()
}

func (q *rebaseQueue) isFull() bool {
	return q.size >= q.getExtendedSize() || q.unpublishedSize >= q.config.UnpublishedSize
}

func (w *cascadeWindow) coversAny(items []*item) bool {
	return w.scopes.hasAny && slices.ContainsFunc(items, func(other *item) bool { return w.scopes.isDependencyOf(other.scope) })
}

// addEntry takes the items of one queued entry.
func (w *cascadeWindow) addEntry(items []*item) {
	last := items[len(items)-1]
	if !last.isInCascade && w.coversAny(items) {
		last.isInCascade = true
		w.entryCount++
	}
}

func (w *cascadeWindow) removeItem(removed *item) {
	if removed.isInCascade {
		removed.isInCascade = false
		w.entryCount--
	}
}

func (w *cascadeWindow) recordReplacement(queued *item) {
	queued.replacementCount++
	w.needsShrinking = w.needsShrinking || queued.replacementCount >= cascadeReplacementCount
	for index, key := range queued.scope {
		if w.scopes.hasKey(key) && !w.replacedKeys.hasKey(key) {
			w.replacedKeys.add(cloneScope(queued.scope[index : index+1]))
		}
	}
}

// recordBlockage takes the items that a partial answer has omitted. That counts as a replacement, once for each change ahead.
func (w *cascadeWindow) recordBlockage(omitted []*item) {
	for _, queued := range omitted {
		if !queued.isValid && queued.blockedRevision != queued.minRevision {
			queued.blockedRevision = queued.minRevision
			w.recordReplacement(queued)
		}
	}
}

func (w *cascadeWindow) recordProposal(queued *item) {
	if queued.isInCascade && queued.replacementCount <= normalReplacementCount {
		w.entryLimit++
	}
}

// shrinkWindow follows the detection of a cascade: all but its first entries go back to waiting, with their age.
func (q *rebaseQueue) shrinkWindow() {
	w := &q.cascade
	if !w.needsShrinking {
		return
	}
	unproposed := slices.DeleteFunc(slices.Clone(q.items), func(queued *item) bool { return queued.isProposed || queued.turn != nil })
	w.scopes, w.replacedKeys = w.replacedKeys, scopeSet{}
	for _, queued := range unproposed {
		if queued.replacementCount > normalReplacementCount {
			w.scopes.add(cloneScope(queued.scope))
		}
		queued.replacementCount = 0
	}
	if w.scopes.hasWholeStore = len(w.scopes.keys) > maxCascadeKeyCount; w.scopes.hasWholeStore {
		w.scopes.keys = nil
	}
	// The items of an entry are consecutive in the queue.
	var firstItems []*item
	startIndex := 0
	for index, queued := range unproposed {
		if queued.chain != unproposed[startIndex].chain {
			startIndex = index
		}
		if queued.endsEntry {
			if w.addEntry(unproposed[startIndex : index+1]); queued.isInCascade {
				firstItems = append(firstItems, unproposed[startIndex])
			}
			startIndex = index + 1
		}
	}
	w.entryLimit, w.needsShrinking = max(len(firstItems)/shrinkDivisor, 1), false
	for _, first := range firstItems[min(w.entryLimit, len(firstItems)):] {
		if !first.isRemoved {
			q.returnItems(first.chain, slices.Index(first.chain.items, first))
		}
	}
	q.removeReleasedItems()
}

// endCascade follows the admissions of a Flush, and lifts the limit once no chain needs it.
func (q *rebaseQueue) endCascade() {
	if q.cascade.entryCount == 0 && !q.hasHeldChain {
		q.cascade = cascadeWindow{}
	}
}
