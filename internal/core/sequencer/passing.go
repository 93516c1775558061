package sequencer

// An item with several keys or the whole store was replayed on its dependencies in the order of the queue,
// although they may be independent of each other. If one passed another, the item would need a new replay, and
// the items behind it would commit one round trip later each. So its dependencies keep their order instead.
// They then wait for no more than they would without conflict keys. spec/lazy.pml is the model.

// needsOrder reports whether the replay of the queued item depends on the order of items with different keys.
// A filtered chain replays only on the log.
func (i *item) needsOrder() bool {
	return i.isDependent && len(i.scope) != 1 && !i.chain.isFiltered
}

// orderConstraint keeps the items with one key that are ahead of endPosition behind predecessor.
type orderConstraint struct {
	predecessor *item
	endPosition uint64
}

// orderCheck serves one pass over the queue from its front, and takes linear time for the whole pass.
type orderCheck struct {
	queue *rebaseQueue
	// The constraints of the unproposed items before nextIndex have been collected.
	nextIndex    int
	wholeStore   orderConstraint
	byKey        map[string]orderConstraint
	visitedKeys  map[string]bool
	visitedItems map[*item]bool
}

// holdItem reports whether the item at index must wait to keep the order, and marks the item that it waits for.
func (o *orderCheck) holdItem(index int) bool {
	predecessor := o.findPredecessor(index)
	if predecessor != nil {
		predecessor.blocksByOrder, o.queue.needsSearch = true, true
	}
	return predecessor != nil
}

// findPredecessor returns an unproposed item that the one at index may not pass, because a later item depends on both.
// It returns nil if there is none. The indexes of the calls must ascend.
func (o *orderCheck) findPredecessor(index int) *item {
	items := o.queue.items
	passing := items[index]
	// The dependents of a lazy item or a turn are replayed again after its proposal anyway.
	if o.queue.byScope.orderedCount == 0 || passing.isLazy || passing.record.IsTombstone() {
		return nil
	}
	for ; o.nextIndex < index; o.nextIndex++ {
		if ahead := items[o.nextIndex]; !ahead.isProposed && !ahead.isLazy && ahead.turn == nil {
			o.addConstraints(ahead)
		}
	}
	if o.wholeStore.endPosition > passing.position {
		return o.wholeStore.predecessor
	}
	for _, key := range passing.scope {
		if constraint := o.byKey[key]; constraint.endPosition > passing.position {
			return constraint.predecessor
		}
	}
	return nil
}

func (o *orderCheck) addConstraints(predecessor *item) {
	if o.wholeStore.predecessor == nil {
		o.wholeStore.predecessor = predecessor
		o.byKey, o.visitedKeys, o.visitedItems = map[string]orderConstraint{}, map[string]bool{}, map[*item]bool{}
		for _, queued := range o.queue.items {
			if queued.scope.IsWholeStore() && queued.needsOrder() {
				o.wholeStore.endPosition = queued.position
			}
		}
	}
	for _, key := range predecessor.scope {
		if o.visitedKeys[key] {
			continue
		}
		o.visitedKeys[key] = true
		for _, dependent := range o.queue.byScope.findItems(key) {
			if dependent.position <= predecessor.position || !dependent.needsOrder() || o.visitedItems[dependent] {
				continue
			}
			o.visitedItems[dependent] = true
			for _, otherKey := range dependent.scope {
				if dependent.position > o.byKey[otherKey].endPosition {
					o.byKey[otherKey] = orderConstraint{predecessor, dependent.position}
				}
			}
		}
	}
}
