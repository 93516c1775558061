package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// pendingAppend is a decoded request without an answer.
type pendingAppend struct {
	from    Origin
	request AppendRequest
	records []eventlog.Record
	// scope is the union of the scopes of a push, and empty for an import.
	scope eventlog.Scope
	check logCheck
}

func (p *pendingAppend) getSize() int {
	if block := p.request.Import; block != nil {
		return block.GetSize()
	}
	return len(p.request.Records) + len(p.request.TopicLists)
}

// appender executes HTTP pushes and imports.
type appender struct {
	config *Config
	output *flushOutput
	log    *proposalLog
	index  *logIndex
	queue  *rebaseQueue
	links  *linkMonitor
	chains *chainTable
	turns  *turnTable

	deferred []*pendingAppend // they wait for the confirmation of earlier proposals
}

func (a *appender) executeAppend(now time.Time, pending *pendingAppend) {
	switch refusal := pending.request.StoreRefusal; {
	case a.rejectDuplicateRecords(pending.from, pending.records):
	case pending.request.IsLookup && refusal.Code == "":
		a.log.reply(pending.from, AppendResult{Status: AppendRefused})
	case refusal.Code != "":
		a.turns.removeTurn(a.turns.redeemTurn(now, pending.request.Turn, a.links.byClient.getLink(now, pending.records[0].ClientID)))
		a.log.reply(pending.from, AppendResult{Status: AppendRefused, Code: refusal.Code, Message: refusal.Message})
	case pending.request.Import != nil:
		a.appendImport(now, pending.from, *pending.request.Import, pending.records)
	default:
		a.appendPush(now, pending)
	}
}

func decodeRequest(request AppendRequest) (records []eventlog.Record, err error) {
	if block := request.Import; block != nil {
		records, err = block.AppendRecords(make([]eventlog.Record, 0, min(block.EventCount(), 1<<12)), block.Start.Seq)
	} else if records, err = eventlog.DecodeRecords(request.Records); err == nil {
		err = eventlog.AttachTopics(records, request.TopicLists)
	}
	switch {
	case err != nil:
		return nil, err
	case len(records) == 0:
		return nil, fmt.Errorf("request has no events: %w", eventlog.ErrInvalid)
	case len(records) == 1:
		return records, nil
	}
	keys := make(map[eventlog.EventKey]struct{}, len(records))
	for index := range records {
		if keys[records[index].Key()] = struct{}{}; len(keys) <= index {
			return nil, fmt.Errorf("request has event %q of client %q twice: %w", records[index].ID, records[index].ClientID, eventlog.ErrInvalid)
		}
	}
	return records, nil
}

func (a *appender) rejectDuplicateRecords(from Origin, records []eventlog.Record) bool {
	var duplicates []Duplicate
	for index := range records {
		outcome, isFound, err := a.index.findOutcome(records[index].Key())
		if err != nil {
			a.log.reply(from, AppendResult{Status: AppendUnavailable, Message: err.Error()})
			return true
		}
		if isFound || a.index.isStoredAlias(records[index].Key()) {
			duplicates = append(duplicates, Duplicate{index, outcome})
		}
	}
	if len(duplicates) > 0 {
		a.config.Counters.DuplicateEventCount += uint64(len(duplicates))
		a.log.replyAfterConfirmation(from, AppendResult{Status: AppendDuplicate, HeadSeq: a.log.proposedHead.Seq, Duplicates: duplicates})
	}
	return len(duplicates) > 0
}

func (a *appender) appendPush(now time.Time, pending *pendingAppend) {
	from, request, records, scope := pending.from, pending.request, pending.records, pending.scope
	if request.BaseSeq > a.log.head.Seq {
		a.log.reply(from, AppendResult{Status: AppendBaseUnknown})
		return
	}
	link, items := a.links.byClient.getLink(now, records[0].ClientID), make([]*item, len(records))
	held, turnScope := a.turns.redeemTurn(now, request.Turn, link), scope
	if held == nil && request.RequiresTurn {
		a.log.reply(from, AppendResult{Status: AppendTurnInvalid})
		return
	}
	if held != nil && !held.scopes.covers(scope) {
		// The replay chose other keys and may do so each time, so only the whole store ensures progress.
		a.turns.removeTurn(held)
		held, turnScope = nil, nil
	}
	// The events that fill the store may be waiting for this turn. MaxProposedSize bounds the excess.
	if (held == nil || !a.log.canPropose()) && !a.chains.reserveSize(pending.getSize()) {
		a.turns.removeTurn(held) // or its expiry would count against the client
		a.log.reply(from, AppendResult{Status: AppendUnavailable, Message: overloadMessage})
		return
	}
	for index, record := range records {
		items[index] = &item{record: record, scope: record.ConflictKeys, baseSeq: request.BaseSeq, refusal: request.Refusal}
	}
	conflictSeq, _ := a.index.findConflict(scope, request.BaseSeq, nil, &pending.check)
	isStale := conflictSeq > 0
	isBlocked, isDependent := false, false
	if held == nil {
		isBlocked, isDependent = a.queue.findQueueConflicts(scope, nil)
	}
	switch {
	case isStale && held != nil:
		a.log.rejectAppend(from, held.token)
	case (isStale || isDependent) && request.WaitForTurn:
		a.turns.requestTurn(now, from, link, records[0].ID, turnScope)
	case isStale || isDependent:
		a.turns.recordRejection(scope)
		a.log.rejectAppend(from, "")
	case isBlocked:
		// Its events depend on nothing, but they may not pass a whole-store entry.
		c := a.chains.startChain(now, from, link, 0)
		c.isAppend = true
		a.chains.addItems(c, items)
	case !a.log.canPropose() && held == nil:
		a.chains.unproposedSize += pending.getSize()
		a.deferred = append(a.deferred, pending)
	default:
		a.proposeAppend(now, from, items)
		link.recordProgress()
		if held != nil {
			a.turns.endTurn(now, held, scope)
		}
	}
}

func (a *appender) proposeAppend(now time.Time, from Origin, items []*item) {
	// Turn holders do not wait for canPropose, and together they could exceed eventlog.MaxPlainSize.
	if !a.log.canPropose() {
		a.log.closeBatch()
	}
	firstSeq := a.log.proposedHead.Seq + 1
	for _, appended := range items {
		a.chains.supersedeItem(now, appended.record.Key())
		a.chains.proposeItem(appended, noChain)
	}
	a.log.replyAfterConfirmation(from, AppendResult{Status: AppendCommitted, FirstSeq: firstSeq, HeadSeq: a.log.proposedHead.Seq})
}

func (a *appender) retryDeferredAppends(now time.Time) {
	for len(a.deferred) > 0 && a.log.canPropose() {
		retried := a.deferred[0]
		a.deferred = slices.Delete(a.deferred, 0, 1)
		a.chains.unproposedSize -= retried.getSize()
		if !a.index.holdAppend(retried) {
			a.executeAppend(now, retried)
		}
	}
}

// withdrawAppends forgets the requests from matching origins that wait for an answer.
func (a *appender) withdrawAppends(isMatch func(Origin) bool) {
	a.deferred = slices.DeleteFunc(a.deferred, func(waiting *pendingAppend) bool {
		if isMatch(waiting.from) {
			a.chains.unproposedSize -= waiting.getSize()
		}
		return isMatch(waiting.from)
	})
	a.turns.withdrawTurns(isMatch)
	a.index.withdrawHeldInputs(isMatch)
}

// appendImport proposes block as a commit of its own, so that it is stored as it is.
func (a *appender) appendImport(now time.Time, from Origin, block eventlog.Block, records []eventlog.Record) {
	isBlocked, _ := a.queue.findQueueConflicts(nil, nil)
	switch {
	case block.Start.Seq > a.log.proposedHead.Seq:
		a.log.reply(from, AppendResult{Status: AppendBaseUnknown})
		return
	case block.Start != a.log.proposedHead || isBlocked:
		a.log.rejectAppend(from, "")
		return
	case !a.chains.reserveSize(block.GetSize()):
		a.log.reply(from, AppendResult{Status: AppendUnavailable, Message: overloadMessage})
		return
	}
	keys := make([]eventlog.EventKey, len(records))
	for index := range records {
		keys[index] = records[index].Key()
		a.chains.supersedeItem(now, keys[index])
		a.log.proposed[keys[index]] = eventlog.Outcome{Seq: records[index].Seq}
	}
	a.log.closeBatch()
	commit := eventlog.Commit{Block: block}
	a.log.batches = append(a.log.batches, &batch{commit: commit, imported: keys})
	a.output.effects.Commits = append(a.output.effects.Commits, commit)
	a.log.proposedHead, a.log.reorderedSeq = block.End, block.End.Seq
	a.log.proposedSize += block.GetSize()
	a.index.recordImport(block.End.Seq)
	a.index.watch.recordWrites(records)
	a.log.replyAfterConfirmation(from, AppendResult{Status: AppendCommitted, FirstSeq: block.Start.Seq + 1, HeadSeq: block.End.Seq})
}
