package simulator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// requestTimeout is when an appender abandons an attempt, which may still commit.
	requestTimeout = 12 * time.Second
	maxBatchLength = 4
)

// An HTTP client cannot write a tombstone, so it drops nothing.
var appenderTypes = []string{history.OnConflictRewrite, history.OnConflictRetry}

// appender writes as an HTTP client does: it pulls, replays, and pushes atomically,
// with turns if it is rejected. Some of its pushes are imports.
type appender struct {
	world     *world
	store     *store
	name      string
	recorder  *history.ActorRecorder
	roundTrip time.Duration

	cursor  eventlog.Cursor
	view    mapView
	pending []eventlog.Event
	// commitCount counts the events; the first resolvedCount have outcomes.
	commitCount, resolvedCount int

	// attempt is the lifetime of the current pull and push, or nil while idle.
	attempt *process
	// minSeq is the head that the last answer reported, and turn its token.
	minSeq uint64
	turn   string
	// duplicateSeqs holds the positions that were reported for duplicates, by event ID.
	duplicateSeqs map[string]uint64
}

func (w *world) addAppender(store *store) {
	a := &appender{
		world: w, store: store, name: fmt.Sprintf("appender%d", len(w.writers)), roundTrip: w.drawDuration(time.Millisecond, 80*time.Millisecond),
		cursor: eventlog.StartCursor(store.id), view: mapView{}, duplicateSeqs: map[string]uint64{},
	}
	a.recorder = store.recorder.AddDevice(a.name, a.name, 0)
	w.writers = append(w.writers, a)
}

func (a *appender) getProgress() progress {
	return progress{a.name, a.store, a.commitCount, a.resolvedCount, a.roundTrip}
}

func (a *appender) commit() {
	a.commitCount++
	event, onConflict := a.world.drawEvent(a.view, a.name, fmt.Sprintf("%s-%d-event", a.name, a.commitCount), appenderTypes)
	a.recorder.RecordCommit(a.world.now, &event, onConflict)
	a.pending = append(a.pending, event)
	if a.attempt == nil {
		a.startAttempt(0)
	}
}

// startAttempt abandons the current attempt and, after delay, starts one on any node.
func (a *appender) startAttempt(delay time.Duration) {
	w := a.world
	if a.attempt != nil {
		a.attempt.isStopped, a.attempt = true, nil
	}
	if len(a.pending) == 0 {
		return
	}
	attempt := &process{scheduler: &w.scheduler}
	a.attempt = attempt
	attempt.schedule(delay+requestTimeout, func() { a.startAttempt(0) })
	attempt.schedule(delay+a.roundTrip, func() {
		switch target := w.drawMember().nodeProcess; {
		case target.isStopped:
			a.retry()
		case a.turn == "" && w.drawChance(0.3):
			a.readHead(target)
		default:
			a.pull(target)
		}
	})
}

func (a *appender) retry() {
	a.startAttempt(a.world.drawDuration(time.Millisecond, 200*time.Millisecond))
}

func (a *appender) readHead(target *nodeProcess) {
	attempt := a.attempt
	target.schedule(0, func() {
		target.readHead(a.store, func(head eventlog.Cursor, err error) {
			attempt.schedule(0, func() {
				if a.minSeq = max(a.minSeq, head.Seq); err != nil {
					a.retry()
				} else {
					a.pull(target)
				}
			})
		})
	})
}

// pull reads the log up to minSeq and then pushes.
func (a *appender) pull(target *nodeProcess) {
	w, attempt := a.world, a.attempt
	if a.cursor.Seq >= a.minSeq {
		a.push(target)
		return
	}
	target.readBlocks(a.store, a.cursor.Seq, eventlog.TargetBlockSize, w.now+readFailureTimeout, func(blocks []eventlog.Block) {
		if attempt.isStopped {
			return
		}
		if len(blocks) == 0 {
			a.retry()
			return
		}
		for _, block := range blocks {
			records, err := block.AppendRecords(nil, a.cursor.Seq)
			w.require(err)
			for index := range records {
				a.applyEvent(&records[index].Event)
			}
			a.cursor = block.End
		}
		a.pull(target)
	})
}

func (a *appender) applyEvent(event *eventlog.Event) {
	a.recorder.RecordDelivery(a.world.now, event)
	a.world.observeEvent(a.store, a.name, event)
	reduce(a.view, event)
	if len(a.pending) > 0 && event.ID == a.pending[0].ID {
		acknowledged := *event
		if seq, isDuplicate := a.duplicateSeqs[event.ID]; isDuplicate {
			acknowledged.Seq = seq
		}
		a.resolve(&acknowledged)
	}
}

func (a *appender) resolve(event *eventlog.Event) {
	a.world.log("%s resolves %s at seq %d", a.name, event.ID, event.Seq)
	a.recorder.RecordOutcome(a.world.now, history.Confirmed, event)
	a.world.observeEvent(a.store, a.name, event)
	a.pending = a.pending[1:]
	a.resolvedCount++
}

func (a *appender) push(target *nodeProcess) {
	w, attempt := a.world, a.attempt
	if len(a.pending) == 0 {
		a.startAttempt(0)
		return
	}
	view, versions := maps.Clone(a.view), slices.Clone(a.pending[:min(len(a.pending), maxBatchLength)])
	request := sequencer.AppendRequest{BaseSeq: a.cursor.Seq, Turn: a.turn, WaitForTurn: w.isCalm || w.drawChance(0.7)}
	var topics eventlog.TopicListBuilder
	for index := range versions {
		result := w.scenario.rebase(view, &versions[index])
		a.recorder.RecordReplay(view, &versions[index], result)
		versions[index] = *result
		reduce(view, result)
		request.Records = eventlog.AppendRecord(request.Records, result)
		topics.AddEvent(result.Topics)
	}
	request.TopicLists = topics.Build()
	if a.turn == "" && !w.isCalm && w.drawChance(w.scenario.importShare) {
		block := eventlog.NewBlock(a.cursor, request.Records, len(versions)).Compress()
		if len(request.TopicLists) > 0 {
			var metadata eventlog.MetadataBuilder
			metadata.AddRun(len(versions), eventlog.MaxCommitTimeMs, request.TopicLists)
			block.Metadata = metadata.Build()
		}
		request = sequencer.AppendRequest{Import: &block}
	}
	a.turn = ""
	w.log("%s pushes %d events from %s to %s at seq %d, turn %q", a.name, len(versions), versions[0].ID, target.name, a.cursor.Seq, request.Turn)
	target.schedule(a.roundTrip/2, func() {
		confirmedSeq := a.store.getHeadSeq()
		requestID := target.submit(peerwire.NewAppendRequest(a.store.id, request), func(response *peerwire.Response, err error) {
			if result := response.GetAppendResult().Decode(); result.Status == sequencer.AppendServerAhead && result.HeadSeq < confirmedSeq {
				w.fail(checker.P5, a.store, a.name, "a push was rejected at head %d, but seq %d was confirmed before it began", result.HeadSeq, confirmedSeq)
			}
			attempt.schedule(a.roundTrip/2, func() {
				if err != nil {
					a.retry()
				} else {
					a.handleResult(response.GetAppendResult().Decode(), versions, request.Import != nil)
				}
			})
		})
		if !w.isCalm && w.drawChance(0.1) {
			target.schedule(w.drawDuration(0, 300*time.Millisecond), func() { a.withdraw(attempt, target, requestID) })
		}
	})
}

func (a *appender) withdraw(attempt *process, target *nodeProcess, requestID uint64) {
	if !attempt.isStopped {
		a.world.cover("append: withdrawn")
		target.relay.Withdraw(requestID)
		target.requestFlush()
		a.retry()
	}
}

func (a *appender) handleResult(result sequencer.AppendResult, versions []eventlog.Event, isImport bool) {
	w := a.world
	w.log("%s receives %+v", a.name, result)
	a.minSeq, a.turn = max(a.minSeq, result.HeadSeq), result.Turn
	switch result.Status {
	case sequencer.AppendCommitted:
		if isImport {
			w.cover("append: import")
		}
		for index := range versions {
			versions[index].Seq = result.FirstSeq + uint64(index)
			a.resolve(&versions[index])
		}
	case sequencer.AppendDuplicate:
		w.cover("append: duplicate")
		for _, duplicate := range result.Duplicates {
			a.duplicateSeqs[versions[duplicate.Index].ID] = duplicate.Outcome.Seq
		}
	case sequencer.AppendServerAhead:
		if result.Turn != "" {
			w.cover("append: turn granted")
		}
	case sequencer.AppendInvalid:
		w.fail(checker.P7, a.store, a.name, "a valid push was refused: %s", result.Message)
	default:
		a.retry()
		return
	}
	a.startAttempt(0)
}
