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
	// needsWatch reports that a conflict query of batch relies on a keyWatch.
	needsWatch bool
	// unchecked lists the chains that the current Flush has found to need a logCheck.
	unchecked []*chain
	outcomeTable
}

// logIndex finds the duplicates and conflicts in the log, and holds the inputs that need a lookup for that.
type logIndex struct {
	config *Config
	output *flushOutput
	log    *proposalLog

	history  writeHistory
	watch    keyWatch
	lookups  lookupState
	heldSize int
}

// holdInput reports whether the store has room for input.
func (x *logIndex) holdInput(input *heldInput) bool {
	if x.heldSize > x.config.MaxSize {
		x.config.Counters.RefusalCount++
		return false
	}
	l := &x.lookups
	if l.heldCounts == nil {
		l.heldCounts = map[Origin]int{}
	}
	l.held = append(l.held, input)
	l.heldCounts[input.getOrderKey()]++
	x.heldSize += input.estimateSize()
	return true
}

func (h *heldInput) estimateSize() int {
	return h.size + heldInputOverhead + heldKeyOverhead*len(h.keys)
}

func (x *logIndex) releaseInput(input *heldInput) {
	counts, key := x.lookups.heldCounts, input.getOrderKey()
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
	x.heldSize -= input.estimateSize()
}

// holdAppend reports whether pending must wait, or was refused because it cannot.
func (x *logIndex) holdAppend(pending *pendingAppend) bool {
	input := heldInput{from: pending.from, size: pending.getSize(), append: pending}
	needsLookup := func(record eventlog.Record) bool { return x.needsLookup(record.Key()) }
	if x.lookups.heldCounts[input.getOrderKey()] == 0 && !slices.ContainsFunc(pending.records, needsLookup) && x.isAppendChecked(pending) {
		return false
	}
	input.keys = make([]eventlog.EventKey, len(pending.records))
	for index := range pending.records {
		input.keys[index] = pending.records[index].Key()
	}
	if !x.holdInput(new(input)) {
		x.log.reply(pending.from, AppendResult{Status: AppendUnavailable, Message: overloadMessage})
	}
	return true
}

// withdrawHeldInputs discards the inputs of matching origins.
func (x *logIndex) withdrawHeldInputs(isMatch func(Origin) bool) {
	l := &x.lookups
	for _, covered := range l.held[:l.coveredCount] {
		if isMatch(covered.from) {
			l.coveredCount--
		}
	}
	l.held = slices.DeleteFunc(l.held, func(input *heldInput) bool {
		if isMatch(input.from) {
			x.releaseInput(input)
		}
		return isMatch(input.from)
	})
}

// startLookup ends a Flush.
func (x *logIndex) startLookup() {
	l := &x.lookups
	unchecked := l.unchecked
	if l.unchecked = nil; l.batch != nil {
		return
	}
	if x.watch = (keyWatch{}); len(l.held)+len(unchecked) == 0 {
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
			x.addEventQuery(key, input.message != nil)
		}
		if pending := input.append; pending != nil && !x.isAppendChecked(pending) {
			x.addConflictQuery(&pending.check, pending.scope, pending.request.BaseSeq, nil)
		}
	}
	for _, c := range unchecked {
		x.addChainQueries(c)
	}
	if l.needsWatch {
		x.watchKeys(l.batch.Conflicts)
	}
	if l.coveredCount+len(l.checks) == 0 {
		l.batch = nil
	}
	x.output.effects.Lookup = l.batch
}

func (x *logIndex) completeLookup(err error) {
	l := &x.lookups
	l.isComplete, l.err = true, err
	for index, check := range l.checks {
		check.recordResult(&l.batch.Conflicts[index], err)
	}
	if err == nil {
		x.recordCounterLimits()
	}
}
