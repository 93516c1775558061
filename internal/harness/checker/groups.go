package checker

import (
	"iter"

	"github.com/wistera/lineal/internal/harness/history"
)

// splitGroups yields the index range of each atomic group and each other commit.
func splitGroups(commits []history.Commit) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, end := 0, 1; start < len(commits); start, end = end, end+1 {
			for end < len(commits) && commits[start].GroupID != "" && commits[end].GroupID == commits[start].GroupID {
				end++
			}
			if !yield(start, end) {
				return
			}
		}
	}
}

// checkGroup requires the log to hold the events of an atomic group at consecutive
// sequence numbers or not at all, and their outcomes to be of one kind. It reports whether they do.
func (c *storeCheck) checkGroup(actor *history.Actor, group []history.Commit, outcomes []*history.Outcome) bool {
	if len(group) == 1 {
		return true
	}
	c.countChecks(Atomicity, 1)
	first := &group[0]
	firstSeq := c.log.seqs[eventKey{actor.ClientID, first.ID}]
	for offset, commit := range group {
		key := eventKey{actor.ClientID, commit.ID}
		at := observation{actor.Name, commit.Time, c.log.seqs[key], key}
		switch {
		case (at.seq == 0) != (firstSeq == 0):
			at.seq = max(at.seq, firstSeq)
			c.report(Atomicity, at, "the log has only one of the events %q and %q of an atomic commit", first.ID, commit.ID)
		case at.seq != 0 && at.seq != firstSeq+uint64(offset):
			c.report(Atomicity, at, "event %d of the atomic commit from seq %d is at seq %d", offset, firstSeq, at.seq)
		case getKind(outcomes[offset]) != getKind(outcomes[0]):
			c.report(Atomicity, at, "the event has the outcome %q, but %q of the same atomic commit has %q", getKind(outcomes[offset]), first.ID, getKind(outcomes[0]))
		default:
			continue
		}
		return false
	}
	return true
}

func getKind(outcome *history.Outcome) string {
	if outcome == nil {
		return ""
	}
	return outcome.Kind
}
