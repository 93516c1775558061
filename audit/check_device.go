package main

import (
	"maps"
	"slices"

	"github.com/wistera/lineal/client"
)

// generalDropReason is what the SDK reports if its latest replay kept an event that an earlier one dropped.
const generalDropReason = "an earlier replay dropped the event"

func (c *checker) checkDevice(process *observer) {
	hasOutcome := map[string]bool{}
	for _, record := range process.Records {
		event := record.Event
		if record.Kind == kindOutcome {
			if hasOutcome[event.ID] {
				c.report("P7", process, record, "one process got two outcomes of %s", event.ID)
			}
			hasOutcome[event.ID] = true
		}
		committed := c.getEvent(c.seqByIdentity[event.identity()])
		cause := c.findWithdrawalCause(event)
		switch isConfirmed := record.Result == string(client.Confirmed); {
		case record.Kind == kindCommit && committed.Seq != 0:
			if committed.DataDigest != event.DataDigest || committed.Type != event.Type || committed.Scope != event.Scope && event.Type != typeWidening {
				c.report("P6", process, record, "committed %+v, but the log has %+v", event, committed)
			}
		case record.Kind != kindOutcome:
		case isConfirmed && event != committed:
			c.report("P1", process, record, "confirmed %+v, but the log has %+v", event, committed)
		case !isConfirmed && committed.Seq != 0:
			c.report("P7", process, record, "%s %+v is in the log", record.Result, committed)
		case !isConfirmed && !isWithdrawable(cause):
			c.report("P7", process, record, "%s %+v, which no replay withdraws: %s", record.Result, event, record.Text)
		case !isConfirmed && cause.Type == typeConditional && len(c.dropPositions[cause.identity()]) == 0:
			c.report("P6", process, record, "dropped %+v, but no replay on a prefix of the log did", event)
		case !isConfirmed && cause.Type == typeConditional && record.Text != generalDropReason && !c.isDropReason[cause.identity()][record.Text]:
			c.report("P7", process, record, "dropped %+v for the reason %q, which no replay of it gave", event, record.Text)
		}
	}
	if process.IsComplete {
		var records []record
		for ancestor := process; ancestor != nil; ancestor = ancestor.Parent {
			records = slices.Concat(ancestor.Records, records)
		}
		c.checkOutcomeOrder(process, records)
		c.checkPendingStream(process)
	}
}

// findDropPositions finds the prefixes of the log on which a replay dropped each event, and its reasons.
func (c *checker) findDropPositions() {
	positionsByScope := map[string]map[string][]uint64{}
	for _, process := range c.Observers {
		for _, record := range process.Records {
			if record.Kind != kindDrop {
				continue
			}
			scope, identity := record.Event.Scope, record.Event.identity()
			if positionsByScope[scope] == nil {
				positionsByScope[scope] = map[string][]uint64{}
				for seq, digests := range c.states {
					stamp := digests.computeStamp(scope)
					positionsByScope[scope][stamp] = append(positionsByScope[scope][stamp], uint64(seq))
				}
			}
			if c.isDropReason[identity] == nil {
				c.isDropReason[identity] = map[string]bool{}
			}
			c.isDropReason[identity][formatDropReason(record.Text)] = true
			c.dropPositions[identity] = append(c.dropPositions[identity], positionsByScope[scope][record.Text]...)
		}
	}
}

// checkOutcomeOrder takes the records of all processes that led to one storage file.
func (c *checker) checkOutcomeOrder(process *observer, records []record) {
	outcomeIndexes := map[string]int{}
	for index, record := range slices.Backward(records) { // a crash may repeat an outcome: keep the first
		if record.Kind == kindOutcome {
			outcomeIndexes[record.Event.ID] = index
		}
	}
	previousIndex, previousSeq := -1, uint64(0)
	for _, record := range records {
		if record.Kind != kindCommit {
			continue
		}
		index, hasOutcome := outcomeIndexes[record.Event.ID]
		seq := c.seqByIdentity[record.Event.identity()]
		switch {
		case !hasOutcome:
			c.report("P7", process, record, "%+v has no outcome", record.Event)
		case index < previousIndex || seq != 0 && seq <= previousSeq:
			c.report("P7", process, record, "%+v, at seq=%d, precedes an earlier commit or the replay that dropped one", record.Event, seq)
		case seq == 0 && record.Event.Type == typeConditional:
			// The drop follows the device's earlier events, and precedes its later ones.
			positions := slices.Sorted(slices.Values(c.dropPositions[record.Event.identity()]))
			if positionIndex, _ := slices.BinarySearch(positions, previousSeq); positionIndex < len(positions) {
				seq = positions[positionIndex]
			} else {
				c.report("P6", process, record, "dropped %+v, but no replay on seq=%d or later did", record.Event, previousSeq)
			}
		}
		previousIndex, previousSeq = index, max(previousSeq, seq)
	}
}

// checkPendingStream applies the messages as docs/streams.md tells a consumer to.
func (c *checker) checkPendingStream(process *observer) {
	var position uint64
	var seqs []uint64
	var pending []eventSummary
	isOpen, hasEnded := map[string]bool{}, map[string]bool{}
	var processes []*observer
	for ancestor := process; ancestor != nil; ancestor = ancestor.StreamParent {
		processes = append(processes, ancestor)
	}
	slices.Reverse(processes)
	var previousSource *observer
	for source, message := range (&history{Observers: processes}).selectRecords(kindMessage) {
		for ancestor := source; ancestor != previousSource; ancestor = ancestor.StreamParent {
			if ancestor.Parent != ancestor.StreamParent { // a restored storage shows its dropped events as pending again
				maps.DeleteFunc(hasEnded, func(id string, _ bool) bool { return c.seqByIdentity[process.ClientID+" "+id] == 0 })
			}
		}
		previousSource = source
		switch event := message.Event; client.MessageKind(message.Result) {
		case client.MessageReset:
			if !process.HasChangingTopics {
				c.report("P4", process, message, "a device without topics has reset its stream")
			}
			// A storage from before the cursor resets the stream too, and may have confirmed events as pending.
			maps.DeleteFunc(hasEnded, func(id string, _ bool) bool { return c.seqByIdentity[process.ClientID+" "+id] != 0 })
			position, seqs, pending = 0, nil, nil
		case client.MessageConfirmed:
			if seqs = append(seqs, event.Seq); process.HasChangingTopics {
				position = max(position, event.Seq-1)
			}
			if position++; event != c.getEvent(position) {
				c.report("P4", process, message, "expected %+v, got %+v", c.getEvent(position), event)
			}
			if len(pending) > 0 {
				if pending[0] != event.withSeq(0) {
					c.report("P4", process, message, "confirmed %+v without a rollback of %+v", event, pending[0])
				}
				pending = pending[1:]
			}
			delete(isOpen, event.ID)
			hasEnded[event.ID] = true
		case client.MessagePending:
			if hasEnded[event.ID] || slices.Contains(listIDs(pending), event.ID) {
				c.report("P4", process, message, "pending %+v is already shown or has ended", event)
			}
			pending, isOpen[event.ID] = append(pending, event), true
		case client.MessageRollback:
			keptCount := max(0, len(pending)-len(message.EventIDs))
			if !slices.Equal(listIDs(pending[keptCount:]), message.EventIDs) {
				c.report("P4", process, message, "rollback of %v, but the consumer holds %v", message.EventIDs, listIDs(pending))
			}
			pending = pending[:keptCount]
		case client.MessageDropped, client.MessageRefused, client.MessageUnknown:
			id := message.EventIDs[0]
			if message.Result == string(client.MessageUnknown) {
				c.checkUnknownEvent(source, message)
			} else if seq := c.seqByIdentity[process.ClientID+" "+id]; seq != 0 {
				c.report("P4", process, message, "%s %s is at seq=%d", message.Result, id, seq)
			}
			if hasEnded[id] || slices.Contains(listIDs(pending), id) {
				c.report("P4", process, message, "%s %s is still shown or has already ended", message.Result, id)
			}
			delete(isOpen, id)
			hasEnded[id] = true
		}
	}
	if process.HasChangingTopics {
		c.checkFilteredStream(process, seqs)
		position = uint64(len(c.Log))
	}
	if position != uint64(len(c.Log)) || len(isOpen) > 0 {
		c.report("P4", process, record{}, "the stream ended at seq=%d of %d, without an end of %v", position, len(c.Log), slices.Sorted(maps.Keys(isOpen)))
	}
}

// checkUnknownEvent requires that the storage never had the event, and that no copy had its outcome when process began.
func (c *checker) checkUnknownEvent(process *observer, message record) {
	id := message.EventIDs[0]
	for ancestor := process; ancestor != nil; ancestor = ancestor.Parent {
		if slices.ContainsFunc(ancestor.Records, func(r record) bool { return r.Kind == kindCommit && r.Event.ID == id }) {
			c.report("P4", process, message, "%s is unknown, but the storage has committed it", id)
		}
	}
	if outcome, hasOutcome := c.firstOutcomes[process.ClientID+" "+id]; hasOutcome && outcome.Time.Before(process.Records[0].Time) {
		c.report("P4", process, message, "%s is unknown, but was %s before", id, outcome.Result)
	}
}

func (c *checker) findFirstOutcomes() {
	c.firstOutcomes = map[string]record{}
	for _, outcome := range c.selectRecords(kindOutcome) {
		if first, hasFirst := c.firstOutcomes[outcome.Event.identity()]; !hasFirst || outcome.Time.Before(first.Time) {
			c.firstOutcomes[outcome.Event.identity()] = outcome
		}
	}
}

func listIDs(events []eventSummary) (ids []string) {
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}
