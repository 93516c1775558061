package checker

import (
	"slices"

	"github.com/wistera/lineal/internal/harness/history"
)

// checkDrop requires the drop of an event or an atomic group to have been decided on the log as it
// stood at some position from firstSeq to lastSeq, and the job of one event to have had another revision there.
// canRefuse allows that for a replacement too, which a filtered device must refuse if it lacks the keys.
func (c *storeCheck) checkDrop(at observation, group []history.Commit, canRefuse bool, firstSeq, lastSeq uint64) {
	c.countChecks(P6, 1)
	c.countChecks(ConflictRule, 1)
	var replayed *history.Commit
	isAllowed := false
	for index := range group {
		commit := &group[index]
		if commit.Condition == nil || (commit.OnConflict != history.OnConflictDrop && !canRefuse) {
			continue
		}
		isAllowed = true
		var positions []uint64
		if commit.Keys != nil {
			positions = c.log.listChanges(commit.Keys, firstSeq, lastSeq)
		}
		for _, replay := range c.replays[eventKey{at.event.clientID, commit.ID}] {
			if replay.Hash != 0 || len(replay.Predecessors) != index {
				continue
			}
			if commit.Keys == nil {
				positions = append(positions[:0], replay.Position-uint64(index))
			}
			for _, seq := range positions {
				if seq < firstSeq || seq > lastSeq || c.log.computeSeen(commit.Keys, seq, replay.Predecessors) != replay.Seen {
					continue
				}
				if replayed, at.seq = commit, seq; c.hasConflict(commit, seq, replay.Predecessors) {
					return
				}
			}
		}
	}
	switch {
	case !isAllowed:
		c.report(ConflictRule, at, "the event was dropped, which on_conflict %q does not allow", group[0].OnConflict)
	case replayed != nil:
		c.report(ConflictRule, at, "the event was dropped although job %q had the expected revision %q", replayed.Condition.Job, replayed.Condition.ExpectedRevision)
	default:
		at.seq = firstSeq
		c.report(P6, at, "the drop was not decided on the log at any position from seq %d to seq %d", firstSeq, lastSeq)
	}
}

// hasConflict reports whether the condition of commit fails after event seq and then predecessors.
func (c *storeCheck) hasConflict(commit *history.Commit, seq uint64, predecessors []history.Version) bool {
	for _, earlier := range slices.Backward(predecessors) {
		if earlier.Condition != nil && earlier.Condition.Job == commit.Condition.Job {
			return earlier.Condition.Revision != commit.Condition.ExpectedRevision
		}
	}
	return c.log.findRevision(commit.Condition.Job, seq) != commit.Condition.ExpectedRevision
}
