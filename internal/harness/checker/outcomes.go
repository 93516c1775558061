package checker

import "github.com/wistera/lineal/internal/harness/history"

// checkOutcomes checks a device's commits and outcomes for P1, P5, P7 and Atomicity.
func (c *storeCheck) checkOutcomes(actor *history.Actor) {
	if len(actor.Commits)+len(actor.Outcomes) == 0 {
		return
	}
	c.countChecks(P7, uint64(len(actor.Commits)))
	indexes := make(map[string]int, len(actor.Commits))
	for index, commit := range actor.Commits {
		indexes[commit.ID] = index
	}
	outcomes := make([]*history.Outcome, len(actor.Commits))
	previousIndex := -1
	for outcomeIndex := range actor.Outcomes {
		outcome := &actor.Outcomes[outcomeIndex]
		at := observation{actor.Name, outcome.Time, outcome.Seq, eventKey{actor.ClientID, outcome.ID}}
		index, isCommitted := indexes[outcome.ID]
		switch {
		case !isCommitted:
			c.report(P7, at, "outcome %q is for an event that the device did not commit", outcome.Kind)
			continue
		case outcomes[index] != nil:
			c.report(P7, at, "outcome %q follows the outcome %q of the same event", outcome.Kind, outcomes[index].Kind)
			continue
		case index < previousIndex:
			c.report(P7, at, "the outcome follows that of the later commit %q", actor.Commits[previousIndex].ID)
		}
		outcomes[index], previousIndex = outcome, index
		c.checkOutcomeAgainstLog(at, outcome)
	}
	c.checkCommitOrder(actor, outcomes)
}

func (c *storeCheck) checkOutcomeAgainstLog(at observation, outcome *history.Outcome) {
	seq := c.log.seqs[at.event]
	if outcome.Kind != history.Confirmed {
		if at.seq = seq; seq != 0 {
			c.report(P7, at, "the event was reported as %s but is in the log", outcome.Kind)
		}
		return
	}
	c.countChecks(P1, 1)
	c.countChecks(P5, 1)
	switch {
	case seq == 0:
		c.report(P5, at, "the event was acknowledged at seq %d but is in no replica's final log", outcome.Seq)
	case seq != outcome.Seq:
		c.report(P1, at, "the event was acknowledged at seq %d but is at seq %d", outcome.Seq, seq)
	case c.log.findEntry(seq).Hash != outcome.Hash:
		c.report(P1, at, "the log holds another version than the acknowledged one")
	case seq > c.majorityHeadSeq:
		c.report(P1, at, "the event was acknowledged, but a majority of the replicas end at seq %d", c.majorityHeadSeq)
	}
}

// checkCommitOrder requires the log to hold the device's events in commit order,
// and each drop to lie between the neighboring events.
func (c *storeCheck) checkCommitOrder(actor *history.Actor, outcomes []*history.Outcome) {
	// nextSeqs holds the seq of the first later commit that is in the log.
	nextSeqs, nextSeq := make([]uint64, len(actor.Commits)), c.log.headSeq+1
	for index := len(actor.Commits) - 1; index >= 0; index-- {
		nextSeqs[index] = nextSeq
		if seq := c.log.seqs[eventKey{actor.ClientID, actor.Commits[index].ID}]; seq != 0 {
			nextSeq = seq
		}
	}
	previousSeq, isStalled := c.store.Preload.EventCount, false
	for start, end := range splitGroups(actor.Commits) {
		var at observation
		for index := start; index < end; index++ {
			key := eventKey{actor.ClientID, actor.Commits[index].ID}
			at = observation{actor.Name, actor.Commits[index].Time, c.log.seqs[key], key}
			if at.seq != 0 && at.seq < previousSeq {
				c.report(P7, at, "the event precedes an earlier commit of its device, at seq %d", previousSeq)
			}
			previousSeq = max(previousSeq, at.seq)
			if outcomes[index] == nil && actor.MustReachHead && !isStalled {
				isStalled = true
				c.report(P7, at, "the event had no outcome at %v; the device has %d commits and %d outcomes", actor.EndTime, len(actor.Commits), len(actor.Outcomes))
			}
		}
		group, outcome := actor.Commits[start:end], outcomes[start]
		if c.checkGroup(actor, group, outcomes[start:end]) && outcome != nil && outcome.Kind != history.Confirmed && at.seq == 0 {
			if at.time = outcome.Time; outcome.Kind == history.Forbidden {
				c.checkRefusal(at, group)
			} else {
				c.checkDrop(at, group, outcome.Kind == history.Refused && c.hasBeenFiltered[actor.ClientID], previousSeq, nextSeqs[start]-1)
			}
		}
	}
}
