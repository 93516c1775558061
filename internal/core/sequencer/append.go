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
		return block.PlainSize
	}
	return len(p.request.Records)
}

// Append handles an atomic push or one block of an import.
func (s *Sequencer) Append(now time.Time, from Origin, request AppendRequest) {
	records, err := decodeRequest(request)
	if err != nil {
		s.reply(from, AppendResult{Status: AppendInvalid, Message: err.Error()})
		return
	}
	pending := &pendingAppend{from: from, request: request, records: records, scope: eventlog.Scope{}}
	for index := 0; index < len(records) && request.Import == nil && !pending.scope.IsWholeStore(); index++ {
		if pending.scope = append(pending.scope, records[index].ConflictKeys...); records[index].ConflictKeys.IsWholeStore() {
			pending.scope = nil
		}
	}
	if !s.holdAppend(pending) {
		s.executeAppend(now, pending)
	}
}

func (s *Sequencer) executeAppend(now time.Time, pending *pendingAppend) {
	switch {
	case s.rejectDuplicateRecords(pending.from, pending.records):
	case pending.request.Import != nil:
		s.appendImport(pending.from, *pending.request.Import, pending.records)
	default:
		s.appendPush(now, pending)
	}
}

func (s *Sequencer) reply(to Origin, result AppendResult) {
	result.HeadSeq = s.head.Seq
	s.effects.Replies = append(s.effects.Replies, Reply{to, result})
}

func decodeRequest(request AppendRequest) (records []eventlog.Record, err error) {
	if block := request.Import; block != nil {
		records, err = block.AppendRecords(make([]eventlog.Record, 0, min(block.EventCount(), 1<<12)), block.Start.Seq)
	} else {
		records, err = eventlog.DecodeRecords(request.Records)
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

func (s *Sequencer) rejectDuplicateRecords(from Origin, records []eventlog.Record) bool {
	var duplicates []Duplicate
	for index := range records {
		outcome, isFound, err := s.findOutcome(records[index].Key())
		if err != nil {
			s.reply(from, AppendResult{Status: AppendUnavailable, Message: err.Error()})
			return true
		}
		if isFound {
			duplicates = append(duplicates, Duplicate{index, outcome})
		}
	}
	if len(duplicates) > 0 {
		s.config.Counters.DuplicateEventCount += uint64(len(duplicates))
		s.replyAfterConfirmation(from, AppendResult{Status: AppendDuplicate, HeadSeq: s.proposedHead.Seq, Duplicates: duplicates})
	}
	return len(duplicates) > 0
}

func (s *Sequencer) rejectAppend(from Origin, turnToken string) {
	s.config.Counters.RejectionCount++
	s.replyAfterConfirmation(from, AppendResult{Status: AppendServerAhead, HeadSeq: s.proposedHead.Seq, Turn: turnToken})
}

func (s *Sequencer) appendPush(now time.Time, pending *pendingAppend) {
	from, request, records, scope := pending.from, pending.request, pending.records, pending.scope
	if request.BaseSeq > s.head.Seq {
		s.reply(from, AppendResult{Status: AppendBaseUnknown})
		return
	}
	link, items := s.links.getLink(now, records[0].ClientID), make([]*item, len(records))
	held, turnScope := s.redeemTurn(now, request.Turn, link), scope
	if held != nil && !held.scopes.covers(scope) {
		// The replay chose other keys and may do so each time, so only the whole store ensures progress.
		s.removeTurn(held)
		held, turnScope = nil, nil
	}
	// The events that fill the store may be waiting for this turn. MaxProposedSize bounds the excess.
	if (held == nil || !s.canPropose()) && !s.reserveSize(len(request.Records)) {
		s.removeTurn(held) // or its expiry would count against the client
		s.reply(from, AppendResult{Status: AppendUnavailable, Message: overloadMessage})
		return
	}
	for index, record := range records {
		items[index] = &item{record: record, scope: record.ConflictKeys, baseSeq: request.BaseSeq, refusal: request.Refusal}
	}
	conflictSeq, _ := s.findConflict(scope, request.BaseSeq, nil, &pending.check)
	isStale := conflictSeq > 0
	isBlocked, isDependent := false, false
	if held == nil {
		isBlocked, isDependent = s.findQueueConflicts(scope, nil)
	}
	switch {
	case isStale && held != nil:
		s.rejectAppend(from, held.token)
	case (isStale || isDependent) && request.WaitForTurn:
		s.requestTurn(from, link, records[0].ID, turnScope)
	case isStale || isDependent:
		s.rejectAppend(from, "")
	case isBlocked:
		// Its events depend on nothing, but they may not pass a whole-store entry.
		c := s.startChain(now, from, link, 0)
		c.isAppend = true
		s.addItems(c, items)
	case !s.canPropose() && held == nil:
		s.unproposedSize += len(request.Records)
		s.deferred = append(s.deferred, pending)
	default:
		s.proposeAppend(from, items)
		link.recordProgress()
		if held != nil {
			s.endTurn(now, held, scope)
		}
	}
}

func (s *Sequencer) proposeAppend(from Origin, items []*item) {
	firstSeq := s.proposedHead.Seq + 1
	for _, appended := range items {
		s.supersedeItem(appended.record.Key())
		s.proposeItem(appended, noChain)
	}
	s.replyAfterConfirmation(from, AppendResult{Status: AppendCommitted, FirstSeq: firstSeq, HeadSeq: s.proposedHead.Seq})
}

func (s *Sequencer) retryDeferredAppends(now time.Time) {
	for len(s.deferred) > 0 && s.canPropose() {
		retried := s.deferred[0]
		s.deferred = slices.Delete(s.deferred, 0, 1)
		s.unproposedSize -= len(retried.request.Records)
		if !s.holdAppend(retried) {
			s.executeAppend(now, retried)
		}
	}
}

// withdrawAppends forgets the requests from matching origins that wait for an answer.
func (s *Sequencer) withdrawAppends(isMatch func(Origin) bool) {
	s.deferred = slices.DeleteFunc(s.deferred, func(waiting *pendingAppend) bool {
		if isMatch(waiting.from) {
			s.unproposedSize -= len(waiting.request.Records)
		}
		return isMatch(waiting.from)
	})
	s.withdrawTurns(isMatch)
	s.withdrawHeldInputs(isMatch)
}

// appendImport proposes block as a commit of its own, so that it is stored as it is.
func (s *Sequencer) appendImport(from Origin, block eventlog.Block, records []eventlog.Record) {
	isBlocked, _ := s.findQueueConflicts(nil, nil)
	switch {
	case block.Start.Seq > s.proposedHead.Seq:
		s.reply(from, AppendResult{Status: AppendBaseUnknown})
		return
	case block.Start != s.proposedHead || isBlocked:
		s.rejectAppend(from, "")
		return
	case !s.reserveSize(block.PlainSize):
		s.reply(from, AppendResult{Status: AppendUnavailable, Message: overloadMessage})
		return
	}
	keys := make([]eventlog.EventKey, len(records))
	for index := range records {
		keys[index] = records[index].Key()
		s.supersedeItem(keys[index])
		s.proposed[keys[index]] = eventlog.Outcome{Seq: records[index].Seq}
	}
	s.closeBatch()
	commit := eventlog.Commit{Block: block}
	s.batches = append(s.batches, &batch{commit: commit, imported: keys})
	s.effects.Commits = append(s.effects.Commits, commit)
	s.proposedHead, s.reorderedSeq = block.End, block.End.Seq
	s.proposedSize += block.PlainSize
	s.recordImport(block.End.Seq)
	s.replyAfterConfirmation(from, AppendResult{Status: AppendCommitted, FirstSeq: block.Start.Seq + 1, HeadSeq: block.End.Seq})
}
