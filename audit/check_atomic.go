package main

import "slices"

func isWithdrawable(event eventSummary) bool {
	return event.Type == typeConditional || event.Type == typeFailing || event.Type == typeForbidden
}

// findWithdrawalCause returns the event whose replay may drop or refuse event.
func (c *checker) findWithdrawalCause(event eventSummary) eventSummary {
	events := c.atomicCommits[event.DataDigest]
	if index := slices.IndexFunc(events, isWithdrawable); index >= 0 {
		return events[index]
	}
	return event
}

// findAtomicCommits matches events by their random payloads, because a process
// may be killed before it has recorded their IDs.
func (c *checker) findAtomicCommits() {
	c.atomicCommits = map[string][]eventSummary{}
	droppedEvents := map[string]eventSummary{}
	for _, drop := range c.selectRecords(kindDrop) {
		droppedEvents[drop.Event.DataDigest] = drop.Event
	}
	for _, commit := range c.selectRecords(kindAtomic) {
		events := slices.Clone(commit.Events)
		for index, event := range events {
			if dropped, isDropped := droppedEvents[event.DataDigest]; isDropped {
				events[index] = dropped
			}
			c.atomicCommits[event.DataDigest] = events
		}
	}
}

func (c *checker) checkAtomicCommits() {
	c.findAtomicCommits()
	seqByDigest := map[string]uint64{}
	for _, event := range c.Log {
		seqByDigest[event.DataDigest] = event.Seq
	}
	for process, commit := range c.selectRecords(kindAtomic) {
		firstSeq := seqByDigest[commit.Events[0].DataDigest]
		for index, event := range commit.Events {
			if seq := seqByDigest[event.DataDigest]; (firstSeq != 0 || seq != 0) && (firstSeq == 0 || seq != firstSeq+uint64(index)) {
				c.report("atomicity", process, commit, "event %d is at seq=%d, but its commit starts at seq=%d", index, seq, firstSeq)
			}
		}
	}
	for process, view := range c.selectRecords(kindView) {
		digest := c.getEvent(view.Seq).DataDigest
		if events := c.atomicCommits[digest]; events != nil && events[len(events)-1].DataDigest != digest {
			c.report("atomicity", process, view, "the view at seq=%d has a part of an atomic commit", view.Seq)
		}
	}
	type commitKey struct {
		process *observer
		digest  string
	}
	previousOutcomes := map[commitKey]record{}
	for process, outcome := range c.selectRecords(kindOutcome) {
		events := c.atomicCommits[outcome.Event.DataDigest]
		if events == nil {
			continue
		}
		key := commitKey{process, events[0].DataDigest}
		if previous, hasPrevious := previousOutcomes[key]; hasPrevious && (previous.Result != outcome.Result || previous.Text != outcome.Text) {
			c.report("atomicity", process, outcome, "%s is %s (%q), but %s of its commit is %s (%q)", outcome.Event.ID, outcome.Result, outcome.Text, previous.Event.ID, previous.Result, previous.Text)
		}
		previousOutcomes[key] = outcome
	}
}
