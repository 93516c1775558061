package checker

import (
	"slices"

	"github.com/wistera/lineal/internal/harness/history"
)

// consumer applies an actor's steps as a consumer of a stream would. It holds a
// confirmed prefix, followed by pending events.
type consumer struct {
	*storeCheck
	actor *history.Actor
	// rule is P2 for a device and P4 for a reader.
	rule      string
	seq       uint64
	pending   []history.Step
	isShown   map[string]bool
	selection *selection
}

// checkSteps checks what an actor received.
func (c *storeCheck) checkSteps(actor *history.Actor) {
	state := consumer{storeCheck: c, actor: actor, rule: P2, seq: actor.StartSeq}
	if actor.IsReader {
		state.rule, state.isShown = P4, map[string]bool{}
	}
	for step := range actor.ListSteps {
		at := observation{actor: actor.Name, time: step.Time, seq: state.seq + 1}
		switch {
		case step.Kind == history.StepConfirmed && step.FirstSeq != 0 && step.FirstSeq <= step.LastSeq && state.selection == nil:
			state.applyConfirmed(at, step)
		case step.Kind == history.StepPending && actor.IsReader && len(step.IDs) == 1:
			state.applyPending(at, step)
		case step.Kind == history.StepRollback && actor.IsReader:
			state.applyRollback(at, step)
		case step.Kind == history.StepSnapshot && !actor.IsReader && state.selection == nil:
			state.applySnapshot(at, step)
		case step.Kind == history.StepExcerpt && state.selection != nil:
			state.applyExcerpt(at, step)
		case step.Kind == history.StepView && !actor.IsReader:
			state.applyView(at, step)
			c.hasBeenFiltered[actor.ClientID] = c.hasBeenFiltered[actor.ClientID] || state.selection != nil
		case step.Kind == history.StepRestart && !actor.IsReader:
			if step.LastSeq > state.seq {
				c.report(P2, at, "the device restarted at seq %d but had received only seq %d", step.LastSeq, state.seq)
			}
			state.seq = step.LastSeq
		default:
			c.report(state.rule, at, "step %+v is not valid for this actor", step)
		}
	}
	at := observation{actor: actor.Name, time: actor.EndTime, seq: state.seq + 1}
	switch {
	case !actor.MustReachHead:
	case state.seq < c.log.headSeq:
		c.report(Completeness, at, "the actor ended at seq %d, before the head at seq %d", state.seq, c.log.headSeq)
	case len(state.pending) > 0:
		at.event = eventKey{actor.ClientID, state.pending[0].IDs[0]}
		c.report(P4, at, "the stream ended with %d pending events that were neither confirmed nor rolled back", len(state.pending))
	}
}

func (c *consumer) applyConfirmed(at observation, step history.Step) {
	c.countChecks(c.rule, step.LastSeq-step.FirstSeq+1)
	switch {
	case step.FirstSeq > c.seq+1:
		c.report(c.rule, at, "seq %d follows seq %d: %d events were skipped", step.FirstSeq, c.seq, step.FirstSeq-c.seq-1)
	case step.FirstSeq <= c.seq:
		c.report(c.rule, at, "seq %d follows seq %d: events were repeated", step.FirstSeq, c.seq)
	}
	c.seq, at.seq = step.LastSeq, step.FirstSeq
	startSum, isStartKnown := c.log.findSum(step.FirstSeq - 1)
	endSum, isEndKnown := c.log.findSum(step.LastSeq)
	switch {
	case step.LastSeq > c.log.headSeq:
		c.report(c.rule, at, "seq %d was delivered, but the final log ends at seq %d", step.LastSeq, c.log.headSeq)
	case !isStartKnown || !isEndKnown:
		c.report(Completeness, at, "no recorded log has digests for the preloaded events from seq %d to seq %d", step.FirstSeq, step.LastSeq)
	case endSum-startSum != step.Digest:
		c.report(c.rule, at, "the delivered events from seq %d to seq %d differ from the final log", step.FirstSeq, step.LastSeq)
	}
	// While pending events are shown, only the first may be confirmed, as it was shown.
	for seq := step.FirstSeq; seq <= step.LastSeq && len(c.pending) > 0; seq++ {
		shown := c.pending[0]
		if entry := c.log.findEntry(seq); entry == nil || entry.Hash != shown.Digest {
			at.seq, at.event = seq, eventKey{c.actor.ClientID, shown.IDs[0]}
			c.report(P4, at, "seq %d was confirmed without a rollback of the %d pending events shown before it", seq, len(c.pending))
			c.retractFrom(0)
			return
		}
		c.pending = c.pending[1:]
		delete(c.isShown, shown.IDs[0])
	}
}

func (c *consumer) applySnapshot(at observation, step history.Step) {
	c.countChecks(P2, 1)
	if step.LastSeq <= c.seq {
		c.report(P2, at, "a snapshot moved the device from seq %d back to seq %d", c.seq, step.LastSeq)
	}
	c.seq, at.seq = step.LastSeq, step.LastSeq
	for _, log := range c.store.Logs {
		if expected, isKnown := log.ViewDigests[step.LastSeq]; isKnown {
			if step.Digest != expected {
				c.report(P2, at, "the installed view at seq %d differs from a full replay of the log", step.LastSeq)
			}
			return
		}
	}
	c.report(P2, at, "a view was installed at seq %d, which no replay of a final log has reached", step.LastSeq)
}

func (c *consumer) applyPending(at observation, step history.Step) {
	c.countChecks(P4, 1)
	at.event = eventKey{c.actor.ClientID, step.IDs[0]}
	switch seq := c.log.seqs[at.event]; {
	case c.isShown[at.event.id]:
		c.report(P4, at, "the pending event was shown again without a rollback")
	case seq != 0 && seq <= c.seq:
		c.report(P4, at, "the event was shown as pending after its confirmation at seq %d", seq)
	case c.commits[at.event] == nil:
		c.report(P4, at, "the stream shows a pending event that no device committed")
	default:
		c.pending, c.isShown[at.event.id] = append(c.pending, step), true
	}
}

func (c *consumer) applyRollback(at observation, step history.Step) {
	c.countChecks(P4, 1)
	keptCount := max(0, len(c.pending)-len(step.IDs))
	var expectedIDs []string
	for _, shown := range c.pending[keptCount:] {
		expectedIDs = append(expectedIDs, shown.IDs[0])
	}
	if !slices.Equal(expectedIDs, step.IDs) && !slices.Equal(slices.Sorted(slices.Values(expectedIDs)), slices.Sorted(slices.Values(step.IDs))) {
		c.report(P4, at, "the rollback names %q, but the last pending events shown are %q", step.IDs, expectedIDs)
	}
	c.retractFrom(keptCount)
}

func (c *consumer) retractFrom(index int) {
	for _, shown := range c.pending[index:] {
		delete(c.isShown, shown.IDs[0])
	}
	c.pending = c.pending[:index]
}
