package sequencer

const (
	// An event's first replacements are the normal result of conflicts. Further ones
	// are excess: they come from a cascade, in which each change causes the next.
	normalReplacementCount = 2
	minExcessCount         = 32
)

// window limits the entries that get offers. If every replay changes the events
// behind it, as with a counter, one entry commits per round trip whatever the
// queue's length. A short window then merges each device's pushes into one entry.
type window struct {
	entryLimit int
	// excessCount is the number of excess replacements less the commits since.
	excessCount int
}

func (q *rebaseQueue) hasWindowRoom() bool {
	if q.config.Policy == PolicyTurns {
		return q.entryCount == 0
	}
	return q.entryCount < q.window.entryLimit && !q.isFull()
}

func (q *rebaseQueue) isFull() bool {
	return q.size >= q.getExtendedSize() || q.unpublishedSize >= q.config.UnpublishedSize
}

func (w *window) recordReplacement(queued *item) {
	if queued.replacementCount++; queued.replacementCount > normalReplacementCount {
		w.excessCount++
	}
}

func (w *window) recordProposal(queued *item, maxEntryLimit int) {
	w.excessCount = max(w.excessCount-1, 0)
	if queued.endsEntry && queued.replacementCount <= normalReplacementCount {
		w.entryLimit = min(w.entryLimit+1, maxEntryLimit)
	}
}

// shrinkWindow ends a cascade: all but the first entries go back to waiting.
func (q *rebaseQueue) shrinkWindow() {
	if q.window.excessCount < len(q.items)+minExcessCount {
		return
	}
	q.window = window{entryLimit: max(q.entryCount/8, 1)}
	for index := len(q.items) - 1; index >= 0 && q.entryCount > q.window.entryLimit; index = min(index, len(q.items)) - 1 {
		if last := q.items[index]; last.endsEntry {
			c := last.chain
			offset := c.queuedCount - 1
			for offset > 0 && !c.items[offset-1].endsEntry {
				offset--
			}
			q.dequeueItems(c, offset)
			q.markWaiting(c)
		}
	}
}
