package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// targetQueryCount is the number of queries of one kind from which the others wait for the next batch.
	targetQueryCount = 8192
	// heldInputOverhead and heldKeyOverhead estimate the memory of a heldInput apart from its records, in bytes.
	heldInputOverhead = 512
	heldKeyOverhead   = 256
)

// heldInput is a device's message or an append that waits for a lookup, or for an earlier input.
type heldInput struct {
	from Origin
	keys []eventlog.EventKey
	size int

	clientID  string
	roundTrip time.Duration
	message   *wire.ClientMessage
	// append is set instead of message.
	append *pendingAppend
}

// getOrderKey is equal for inputs that must keep their order: those of a connection, and the blocks of imports.
func (h *heldInput) getOrderKey() Origin {
	if h.append != nil && h.append.request.Import != nil {
		return Origin{}
	}
	return h.from
}

// lookupState is what waits for the disk. A store has one batch at a time, and what arrives meanwhile forms the next.
type lookupState struct {
	// held is in the order of arrival. batch has the queries of the first coveredCount.
	held         []*heldInput
	coveredCount int
	heldCounts   map[Origin]int // by order key

	// batch belongs to the caller until isComplete, and is kept until the covered inputs have run.
	batch      *lookup.Batch
	isComplete bool
	err        error
	// checks[i] gets the result of batch.Conflicts[i]. Each reaches checkedSeq.
	checks     []*logCheck
	checkedSeq uint64
	// unchecked lists the chains that the current Flush has found to need a logCheck.
	unchecked []*chain
	outcomeTable
}

// holdInput reports whether the store has room for input.
func (s *Sequencer) holdInput(input *heldInput) bool {
	if s.heldSize > s.config.MaxSize {
		s.config.Counters.RefusalCount++
		return false
	}
	l := &s.lookups
	if l.heldCounts == nil {
		l.heldCounts = map[Origin]int{}
	}
	l.held = append(l.held, input)
	l.heldCounts[input.getOrderKey()]++
	s.heldSize += input.estimateSize()
	return true
}

func (h *heldInput) estimateSize() int {
	return h.size + heldInputOverhead + heldKeyOverhead*len(h.keys)
}

func (s *Sequencer) releaseInput(input *heldInput) {
	counts, key := s.lookups.heldCounts, input.getOrderKey()
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
	s.heldSize -= input.estimateSize()
}

// holdMessage reports whether message must wait, or was refused because it cannot.
func (s *Sequencer) holdMessage(from Origin, clientID string, roundTrip time.Duration, message *wire.ClientMessage) bool {
	versions := message.GetPush().GetVersions()
	needsLookup := func(version *wire.Version) bool { return s.needsLookup(eventlog.DecodeKey(version.GetRecord())) }
	if s.lookups.heldCounts[from] == 0 && !slices.ContainsFunc(versions, needsLookup) {
		return false
	}
	input := &heldInput{from: from, size: message.SizeVT(), clientID: clientID, roundTrip: roundTrip, message: message}
	for _, version := range versions {
		input.keys = append(input.keys, eventlog.DecodeKey(version.GetRecord()))
	}
	if !s.holdInput(input) {
		s.Disconnect(from)
		s.sendAfterConfirmation(from, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: &wire.Restart{
			Chain: max(message.GetPush().GetChain(), message.GetReplay().GetChain()), Code: wire.CodeOverloaded, Message: overloadMessage, RetryAfterMs: 1000,
		}}})
	}
	return true
}

// holdAppend reports whether pending must wait, or was refused because it cannot.
func (s *Sequencer) holdAppend(pending *pendingAppend) bool {
	input := heldInput{from: pending.from, size: pending.getSize(), append: pending}
	needsLookup := func(record eventlog.Record) bool { return s.needsLookup(record.Key()) }
	if s.lookups.heldCounts[input.getOrderKey()] == 0 && !slices.ContainsFunc(pending.records, needsLookup) && s.isAppendChecked(pending) {
		return false
	}
	input.keys = make([]eventlog.EventKey, len(pending.records))
	for index := range pending.records {
		input.keys[index] = pending.records[index].Key()
	}
	if !s.holdInput(new(input)) {
		s.reply(pending.from, AppendResult{Status: AppendUnavailable, Message: overloadMessage})
	}
	return true
}

// withdrawHeldInputs discards the inputs of matching origins.
func (s *Sequencer) withdrawHeldInputs(isMatch func(Origin) bool) {
	l := &s.lookups
	for _, covered := range l.held[:l.coveredCount] {
		if isMatch(covered.from) {
			l.coveredCount--
		}
	}
	l.held = slices.DeleteFunc(l.held, func(input *heldInput) bool {
		if isMatch(input.from) {
			s.releaseInput(input)
		}
		return isMatch(input.from)
	})
}

// startLookup ends a Flush.
func (s *Sequencer) startLookup() {
	l := &s.lookups
	unchecked := l.unchecked
	if l.unchecked = nil; l.batch != nil || len(l.held)+len(unchecked) == 0 {
		return
	}
	l.batch = &lookup.Batch{}
	keyCount := 0
	for ; l.coveredCount < len(l.held) && keyCount < targetQueryCount; l.coveredCount++ {
		keyCount += len(l.held[l.coveredCount].keys)
	}
	l.batch.Events, l.queryIndexes = make([]lookup.EventQuery, 0, keyCount), make(map[eventlog.EventKey]int, keyCount)
	for _, input := range l.held[:l.coveredCount] {
		for _, key := range input.keys {
			s.addEventQuery(key, input.message != nil)
		}
		if pending := input.append; pending != nil && !s.isAppendChecked(pending) {
			s.addConflictQuery(&pending.check, pending.scope, pending.request.BaseSeq, nil)
		}
	}
	for _, c := range unchecked {
		s.addChainQueries(c)
	}
	if l.coveredCount+len(l.checks) == 0 {
		l.batch = nil
	}
	s.effects.Lookup = l.batch
}

// CompleteLookup reports that the latest Effects.Lookup has its results, or has failed with err.
func (s *Sequencer) CompleteLookup(err error) {
	l := &s.lookups
	l.isComplete, l.err = true, err
	for index, check := range l.checks {
		check.recordResult(&l.batch.Conflicts[index], err)
	}
	if err == nil {
		s.recordCounterLimits()
	}
}

// runHeldInputs runs the inputs whose lookup is complete, as far as the store can propose.
func (s *Sequencer) runHeldInputs(now time.Time) {
	l := &s.lookups
	for l.isComplete && l.coveredCount > 0 && s.canPropose() {
		input := l.held[0]
		l.held[0], l.held, l.coveredCount = nil, l.held[1:], l.coveredCount-1
		s.releaseInput(input)
		switch pending := input.append; {
		case pending == nil:
			s.executeMessage(now, input.from, input.clientID, input.roundTrip, input.message)
		case l.err != nil || s.isAppendChecked(pending):
			s.executeAppend(now, pending)
		default:
			s.holdAppend(pending)
		}
	}
	if l.isComplete && l.coveredCount == 0 {
		*l = lookupState{held: l.held, heldCounts: l.heldCounts}
	}
}
