package sequencer

import (
	"slices"
	"sort"
	"strings"
	"time"
)

// A request for a turn may time out and be repeated, and a client may have several at once. Each keeps
// its age, or a client whose request timeout is shorter than the wait would starve.

// maxTurnAgeCount bounds the ages that are kept for one client, and turnAgeSize is the memory of one in bytes.
const maxTurnAgeCount, turnAgeSize = 256, 256

// turnAge is how far the push that starts with eventID has come.
type turnAge struct {
	eventID string
	// requestTime is when the client first asked for a turn.
	requestTime time.Time
	// queuePosition is 0, or the position in the rebase queue at which the request was withdrawn.
	queuePosition uint64
}

// saveAge follows the removal of a turn whose push has not committed.
func (t *turnTable) saveAge(removed *turn) {
	age, usage := removed.turnAge, &removed.link.turnUsage
	if removed.token != "" {
		age.queuePosition = 0
	} else if removed.isQueued {
		age.queuePosition = removed.position.position
	}
	if usage.ages = append(usage.ages, age); len(usage.ages) > maxTurnAgeCount {
		usage.ages = slices.Delete(usage.ages, 0, 1)
	} else {
		t.ageCount++
	}
}

// takeAge returns the saved age of eventID, or a new one.
func (t *turnTable) takeAge(now time.Time, usage *turnUsage, eventID string) turnAge {
	index := slices.IndexFunc(usage.ages, func(saved turnAge) bool { return saved.eventID == eventID })
	if index < 0 {
		return turnAge{eventID: strings.Clone(eventID), requestTime: now}
	}
	age := usage.ages[index]
	usage.ages, t.ageCount = slices.Delete(usage.ages, index, index+1), t.ageCount-1
	return age
}

// enqueueTurn gives added its earlier position, if it has had one. The devices do not see a turn, so it can enter
// anywhere: it blocks its dependents, and they are replayed again after its push.
func (q *rebaseQueue) enqueueTurn(added *turn) {
	if added.queuePosition == 0 {
		q.appendItem(added.position)
		return
	}
	position := added.queuePosition
	for _, key := range added.position.scope {
		// The items of a key are proposed in order.
		for _, queued := range q.byScope.findItems(key) {
			if queued.isProposed {
				position = max(position, queued.position)
			}
		}
	}
	index := sort.Search(len(q.items), func(index int) bool { return q.items[index].position > position })
	for ; index > 0 && q.items[index-1].hasSuccessor; index++ {
		position = q.items[index].position
	}
	added.position.position, q.needsSearch = position, true
	q.items = slices.Insert(q.items, index, added.position)
	q.byScope.addItem(added.position)
	// No replay validates a lazy item.
	for _, queued := range q.items[index:] {
		if queued.isLazy && !queued.isProposed && !queued.isRemoved && added.scopes.isDependencyOf(queued.scope) {
			q.returnItems(queued.chain, slices.Index(queued.chain.items, queued))
		}
	}
	if len(q.released) > 0 {
		q.removeReleasedItems()
		q.log.output.setDeadline(added.enqueueTime) // They enter again in the next Flush.
	}
}
