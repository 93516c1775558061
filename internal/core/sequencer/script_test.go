package sequencer

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup"
	"github.com/wistera/lineal/internal/storage/lookup/lookuptest"
)

// TestScripts runs the files in testdata. An event is written ID[:SCOPE][=DATA]:
// the scope is "none" or keys joined by "+", and the data "drop" is a tombstone.
// "refuse" is the tombstone for a forbidden event.
// A final "&" puts the next event in the same atomic group, and a "!" before that sets is_independent.
// The argument "random-id" sets random_client_id for all events.
// A connection is named by its client ID, with "#2" for a clone or "#moved" for one on
// another node. Commits are confirmed at once, unless the command has the argument "hold".
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newTestStore()
		s.config.TimeoutMargin = 125 * time.Millisecond // A fast link's timeout is then 250 ms.
		s.startTerm(1)
		datadriven.RunTest(t, path, s.runCommand)
	})
}

type testStore struct {
	sequencer *Sequencer
	config    Config
	now       time.Time
	head      eventlog.Cursor
	log       lookuptest.Log
	// While isDiskStalled, the results of lookup are ready but not reported.
	lookup        *lookup.Batch
	lookupCount   int
	isDiskStalled bool
	outstanding   []eventlog.Commit
	queue         tentative.Queue
	names         []string // by Origin.ID
	offers        map[string]*wire.Offer
	turns         map[string]string
	lastTurn      string
	output        strings.Builder
	// showsFailure adds Dropped.IsFailure to the output, from the first push with the option "failure" on.
	showsFailure bool
}

func newTestStore() *testStore {
	s := &testStore{
		config: DefaultConfig(), now: time.Unix(1000, 0), head: eventlog.StartCursor("store"),
		offers: map[string]*wire.Offer{}, turns: map[string]string{},
	}
	s.config.MaxOfferCount, s.config.OfferInterval = 1, 0
	s.startTerm(1)
	return s
}

func (s *testStore) startTerm(term uint64) {
	s.sequencer, s.outstanding, s.lookup = New(s.config, term, s.head), nil, nil
	s.queue = tentative.Queue{Term: term, Head: s.head}
}

func (s *testStore) getOrigin(name string) Origin {
	for index, known := range s.names {
		if known == name {
			return Origin{1 + uint64(strings.Count(name, "#moved")), uint64(index)}
		}
	}
	s.names = append(s.names, name)
	return s.getOrigin(name)
}

func parseEvent(clientID, text string) []byte {
	text, data, hasData := strings.Cut(text, "=")
	id, keys, hasKeys := strings.Cut(text, ":")
	event := eventlog.Event{ClientID: clientID, ID: id, Type: "t", Data: []byte("0")}
	if hasData {
		event.Data = []byte(strings.TrimPrefix(strings.TrimPrefix(data, "drop"), "refuse"))
	}
	if keys == "none" {
		event.ConflictKeys = eventlog.Scope{}
	} else if hasKeys {
		event.ConflictKeys = strings.Split(keys, "+")
	}
	return eventlog.AppendRecord(nil, &event)
}

func decodeEvent(t *testing.T, clientID, text string) eventlog.Record {
	record, err := eventlog.DecodeRecord(parseEvent(clientID, text))
	require.NoError(t, err)
	return record
}

// proposeEvent commits an event without the lookup that a push would wait for.
func (s *testStore) proposeEvent(t *testing.T, clientID, text string) {
	s.sequencer.chains.proposeItem(&item{record: decodeEvent(t, clientID, text)}, noChain)
}

func (s *testStore) runCommand(t *testing.T, command *datadriven.TestData) string {
	var name string
	var events []string
	var base, index uint64
	chainNumber, roundTripMs, revision := uint64(1), 50, s.queue.Revision
	for key, value := range map[string]any{
		"client": &name, "events": &events, "base": &base, "index": &index, "chain": &chainNumber, "rtt": &roundTripMs, "revision": &revision,
	} {
		command.MaybeScanArgs(t, key, value)
	}
	var offerNumber uint64
	command.MaybeScanArgs(t, "offer", &offerNumber)
	clientID, _, _ := strings.Cut(name, "#")
	var versions []*wire.Version
	var records []byte
	for offset, text := range events {
		text, hasSuccessor := strings.CutSuffix(text, "&")
		text, isIndependent := strings.CutSuffix(text, "!")
		versions = append(versions, &wire.Version{Index: index + uint64(offset), Record: parseEvent(clientID, text), IsIndependent: isIndependent})
		if strings.HasSuffix(text, "=refuse") {
			versions[offset].Refusal = "forbidden"
		}
		if command.HasArg("failure") {
			s.showsFailure = true
			command.ScanArgs(t, "failure", &versions[offset].IsFailure)
		}
		command.MaybeScanArgs(t, "random-id", &versions[offset].RandomClientId)
		if hasSuccessor {
			versions[offset].Index |= wire.SuccessorFlag
		}
		records = append(records, parseEvent(clientID, text)...)
	}
	receive := func(message *wire.ClientMessage) {
		s.sequencer.Receive(s.now, s.getOrigin(name), clientID, time.Duration(roundTripMs)*time.Millisecond, message)
	}
	replay := func(revision uint64) {
		offer := s.offers[name]
		if offerNumber > 0 {
			offer = &wire.Offer{Chain: offer.GetChain(), Term: offer.GetTerm(), Number: offerNumber}
		}
		var partial *wire.PartialReplay
		if command.HasArg("end-index") {
			partial, revision = &wire.PartialReplay{Revision: revision}, 0
			command.ScanArgs(t, "end-index", &partial.EndIndex)
		}
		receive(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: &wire.Replay{
			Chain: offer.GetChain(), Term: offer.GetTerm(), OfferNumber: offer.GetNumber(), BaseSeq: cmp.Or(base, s.head.Seq), Revision: revision, Versions: versions,
			IsLagging: command.HasArg("lagging"), Partial: partial,
		}}})
	}

	switch command.Cmd {
	case "push":
		push := &wire.Push{Chain: chainNumber, BaseSeq: base, Versions: versions, IsSpeculative: command.HasArg("speculative"), IsLagging: command.HasArg("lagging")}
		command.MaybeScanArgs(t, "wait-ms", &push.WaitMs)
		if command.HasArg("instance") {
			push.Order = new(wire.ConnectionOrder)
			command.ScanArgs(t, "instance", &push.Order.InstanceId)
			command.ScanArgs(t, "connection", &push.Order.Number)
		}
		receive(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}})
	case "replay":
		replay(revision)
	case "answer-probes":
		// It ends with the answer that admits the chain.
		start := s.now
		for c := s.sequencer.chains.byOrigin[s.getOrigin(name)]; c.queuedCount == 0 && s.now.Sub(start) < 10*time.Minute; s.flush(t, true) {
			s.sleep(t, command)
			s.output.Reset()
			replay(s.queue.Revision)
		}
		fmt.Fprintf(&s.output, "after %v\n", s.now.Sub(start))
	case "append":
		request := AppendRequest{Records: records, BaseSeq: base, WaitForTurn: command.HasArg("wait")}
		if command.HasArg("turn") {
			request.Turn = cmp.Or(s.turns[name], s.lastTurn)
		}
		s.sequencer.Append(s.now, s.getOrigin(name), request)
	case "import":
		block := eventlog.NewBlock(s.sequencer.log.proposedHead, records, len(events)).Compress()
		s.sequencer.Append(s.now, s.getOrigin(name), AppendRequest{Import: &block})
	case "disconnect":
		if command.HasArg("no-grace-period") {
			s.sequencer.chains.byOrigin[s.getOrigin(name)].expiryTime = s.now
		}
		s.sequencer.Disconnect(s.getOrigin(name))
	case "sleep":
		s.sleep(t, command)
	case "configure":
		command.MaybeScanArgs(t, "window", &s.config.WindowEntryCount)
		command.MaybeScanArgs(t, "max-size", &s.config.MaxSize)
		if command.MaybeScanArgs(t, "window-size", &s.config.WindowSize) {
			s.config.MaxExtensionFactor = 0
		}
		command.MaybeScanArgs(t, "unpublished-size", &s.config.UnpublishedSize)
		command.MaybeScanArgs(t, "generation", &s.config.GenerationKeyCount)
		command.MaybeScanArgs(t, "old-conflict", &s.config.OldConflictEventCount)
		command.MaybeScanArgs(t, "max-lag", &s.config.MaxLagEventCount)
		command.MaybeScanArgs(t, "max-demotions", &s.config.MaxDemotionCount)
		command.MaybeScanArgs(t, "slow-wait", &s.config.SlowWait)
		command.MaybeScanArgs(t, "max-offers", &s.config.MaxOfferCount)
		s.startTerm(s.sequencer.log.term)
	case "add-fast-links":
		// They hold the median, so the threshold stays at SlowRoundTrip.
		for index := range 16 {
			fast := s.sequencer.links.byClient.getLink(s.now.Add(time.Hour), fmt.Sprint("fast", index))
			fast.setInitialRoundTrip(time.Millisecond)
			fast.isConnected = true
		}
	case "fail-over":
		s.startTerm(s.sequencer.log.term + 1)
	case "stall-disk", "resume-disk":
		s.isDiskStalled = command.Cmd == "stall-disk"
	case "fail-lookup":
		s.lookup = nil
		s.sequencer.CompleteLookup(io.ErrUnexpectedEOF)
	case "count-lookups":
		return fmt.Sprint(s.lookupCount)
	case "show-staged":
		return s.formatStaged(t)
	case "show-published":
		var ids []string
		for _, entry := range s.queue.Entries {
			ids = append(ids, entry.ID)
		}
		return fmt.Sprintf("published %v", ids)
	case "release-idle-state":
		s.sequencer.ReleaseIdleState()
	case "is-idle":
		return fmt.Sprint(s.sequencer.IsIdle())
	case "confirm":
	default:
		t.Fatalf("unknown command %q", command.Cmd)
	}
	s.flush(t, !command.HasArg("hold"))
	defer s.output.Reset()
	return s.output.String() + s.formatQueue()
}

func (s *testStore) sleep(t *testing.T, command *datadriven.TestData) {
	var milliseconds int
	command.ScanArgs(t, "ms", &milliseconds)
	end := s.now.Add(time.Duration(milliseconds) * time.Millisecond)
	for deadline := s.sequencer.Deadline(); !deadline.IsZero() && !deadline.After(end); deadline = s.sequencer.Deadline() {
		s.now = deadline
		s.flush(t, true)
	}
	s.now = end
}

func (s *testStore) flush(t *testing.T, isConfirming bool) {
	for {
		effects := s.sequencer.Flush(s.now)
		s.printEffects(t, effects)
		s.outstanding = append(s.outstanding, effects.Commits...)
		if effects.Lookup != nil {
			require.Nil(t, s.lookup)
			s.lookup, s.lookupCount = effects.Lookup, s.lookupCount+1
			s.log.RunLookup(s.lookup)
		}
		if s.lookup != nil && !s.isDiskStalled {
			s.lookup = nil
			s.sequencer.CompleteLookup(nil)
			continue
		}
		if !isConfirming || len(s.outstanding) == 0 {
			return
		}
		for _, commit := range s.outstanding {
			require.Equal(t, s.head, commit.Block.Start)
			require.NoError(t, s.log.ApplyCommit(commit))
			s.head = commit.Block.End
			s.sequencer.Confirm()
		}
		s.outstanding = nil
	}
}

// completeEffects answers the lookup and confirms the commits. It reports whether there were any.
func (s *testStore) completeEffects(t testing.TB, effects Effects) bool {
	if effects.Lookup != nil {
		s.log.RunLookup(effects.Lookup)
		s.sequencer.CompleteLookup(nil)
	}
	for _, commit := range effects.Commits {
		require.NoError(t, s.log.ApplyCommit(commit))
		s.sequencer.Confirm()
	}
	return effects.Lookup != nil || len(effects.Commits) > 0
}

func (s *testStore) printEffects(t *testing.T, effects Effects) {
	if effects.Update != nil {
		confirmed, err := s.queue.Apply(effects.Update, nil)
		require.NoError(t, err)
		if effects.Update.GetResetTerm() != 0 {
			fmt.Fprintf(&s.output, "reset head=%d\n", s.queue.Head.Seq)
		}
		for _, record := range confirmed {
			fmt.Fprintf(&s.output, "confirmed %d %s=%s\n", record.Seq, record.ID, record.Data)
		}
	}
	require.Equal(t, s.queue.Snapshot().GetChanges(), s.sequencer.Snapshot().GetChanges())
	for _, message := range effects.Messages {
		name := s.names[message.To.ID]
		if acknowledgement := message.Message.GetAcknowledgement(); acknowledgement != nil {
			fmt.Fprintf(&s.output, "%s: acknowledged end=%d\n", name, acknowledgement.GetEndIndex())
		} else if offer := message.Message.GetOffer(); offer != nil && offer.GetTerm() == 0 {
			s.offers[name] = offer
			fmt.Fprintf(&s.output, "%s: log offer index=%d min_seq=%d\n", name, offer.GetFirstIndex(), offer.GetMinSeq())
		} else if offer != nil {
			s.offers[name] = offer
			fmt.Fprintf(&s.output, "%s: offer index=%d min_seq=%d revision=%d\n", name, offer.GetFirstIndex(), offer.GetMinSeq(), offer.GetMinRevision())
		} else if restart := message.Message.GetRestart(); restart != nil {
			fmt.Fprintf(&s.output, "%s: restart %s min_seq=%d retry_after_ms=%d", name, restart.GetCode(), restart.GetMinSeq(), restart.GetRetryAfterMs())
			for _, duplicate := range restart.GetDuplicates() {
				fmt.Fprintf(&s.output, " %s=%d", duplicate.GetEventId(), duplicate.GetSeq())
			}
			s.output.WriteString("\n")
		} else if deferral := message.Message.GetDeferral(); deferral != nil {
			fmt.Fprintf(&s.output, "%s: deferral %s\n", name, deferral.GetCode())
		} else if dropped := message.Message.GetDropped(); dropped.GetRefusal() != "" {
			fmt.Fprintf(&s.output, "%s: refused %v: %s\n", name, dropped.GetEventIds(), dropped.GetRefusal())
		} else if s.showsFailure {
			fmt.Fprintf(&s.output, "%s: dropped %v failure=%t\n", name, dropped.GetEventIds(), dropped.GetIsFailure())
		} else {
			fmt.Fprintf(&s.output, "%s: dropped %v\n", name, message.Message.GetDropped().GetEventIds())
		}
	}
	for _, reply := range effects.Replies {
		result := reply.Result
		status := []string{"committed", "duplicate", "server_ahead", "base_unknown", "invalid", "unavailable"}[result.Status]
		fmt.Fprintf(&s.output, "%s: %s first_seq=%d head=%d duplicates=%v has_turn=%t\n",
			s.names[reply.To.ID], status, result.FirstSeq, result.HeadSeq, result.Duplicates, result.Turn != "")
		if result.Turn != "" {
			s.turns[s.names[reply.To.ID]], s.lastTurn = result.Turn, result.Turn
		}
	}
}

func (s *testStore) formatQueue() string {
	var parts []string
	for _, event := range s.sequencer.Stats().Events {
		parts = append(parts, cmp.Or(event.ID, event.ClientID)+"/"+event.State)
	}
	return fmt.Sprintf("queue %v", parts)
}

func (s *testStore) formatStaged(t *testing.T) string {
	var parts []string
	for _, change := range s.queue.Snapshot().GetChanges() {
		records, err := eventlog.DecodeRecords(change.GetRecords())
		require.NoError(t, err)
		for _, record := range records {
			if change.GetKind() == wire.ChangeKind_CHANGE_KIND_STAGE {
				parts = append(parts, fmt.Sprintf("%s=%s", record.ID, record.Data))
			}
		}
	}
	return fmt.Sprintf("staged %v", parts)
}
