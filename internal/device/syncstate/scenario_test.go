package syncstate_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// TestScenarios runs the files that the TypeScript SDK runs too.
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("../../../spec/scenarios/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			datadriven.RunTest(t, path, newScenario().runStep)
		})
	}
}

type scenario struct {
	now       time.Time
	server    scriptedServer
	machine   *syncstate.Machine
	hello     *wire.Hello
	saved     syncstate.State
	unsaved   []*syncstate.Checkpoint
	own       []syncstate.OwnEvent
	drops     []eventstream.Drop
	consumers map[string]*eventstream.Position
	output    []string
	// onEffects, if not nil, receives the result of each flush.
	onEffects func(syncstate.Effects)
	// onSaved, if not nil, receives each checkpoint before it is stored.
	onSaved      func(*syncstate.Checkpoint)
	discardedIDs []string
	delaysTopics bool
}

func newScenario() *scenario {
	s := &scenario{
		now: time.Unix(1000, 0), server: scriptedServer{queued: map[uint64]eventlog.Record{}},
		saved: syncstate.State{View: new(keyvalue.Table)}, consumers: map[string]*eventstream.Position{},
	}
	s.openDevice(command{})
	return s
}

func (s *scenario) printLine(format string, arguments ...any) {
	s.output = append(s.output, strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}

func (s *scenario) printList(title string, elements []string) {
	s.printLine("%s %s", title, strings.Join(abbreviateList(elements), " "))
}

func (s *scenario) runStep(t *testing.T, step *datadriven.TestData) string {
	s.output = nil
	for line := range strings.Lines(step.Input) {
		s.runCommand(t, parseCommand(line))
	}
	s.flushDevice()
	status, deadline := s.machine.Status(), s.machine.Deadline()
	line := fmt.Sprintf("status seq=%d head=%d pending=%d", status.Cursor.Seq, status.HeadSeq, status.PendingCount)
	if status.IsLive {
		line += " live"
	} else if status.IsWelcomed {
		line += " welcomed"
	}
	if status.IsChangingSubscription {
		line += " changing"
	}
	if status.UnresolvedCount > 0 {
		line += fmt.Sprintf(" unresolved=%d", status.UnresolvedCount)
	}
	if status.UnrecoverableCount > 0 {
		line += fmt.Sprintf(" unrecoverable=%d", status.UnrecoverableCount)
	}
	if !deadline.IsZero() {
		line += fmt.Sprintf(" deadline=%d", deadline.Sub(s.now).Milliseconds())
	}
	if status.PushError != nil {
		line += " push_error=" + classifyError(status.PushError)
	}
	return strings.Join(append(s.output, line), "\n")
}

func (s *scenario) runCommand(t *testing.T, c command) {
	switch c.name {
	case "open":
		s.openDevice(c)
	case "recover":
		s.flushDevice()
		s.recoverDevice(c)
	case "topics", "whole-store", "switch", "forbid":
		s.runTopicCommand(t, c)
	case "commit", "commit-atomic":
		records, metadata := parseEvents(c.words), syncstate.Metadata{BaseSeq: new(s.machine.Status().Cursor.Seq), RecoveryCount: s.machine.Status().RecoveryCount}
		if c.name == "commit-atomic" {
			metadata.GroupID = records[0].ID
		}
		if s.refuseCommit(records) {
			return
		}
		for _, record := range records {
			s.saved.Pending = append(s.saved.Pending, syncstate.Pending{Event: record.Event, Metadata: metadata})
			s.machine.CommitToGroup(record.Event, metadata.GroupID)
		}
	case "discard":
		for _, id := range c.words {
			ids, _ := s.machine.DiscardUnresolved([]string{id}) // A generated scenario names other events too.
			s.discardedIDs = append(s.discardedIDs, ids...)
		}
	case "connect":
		s.server.attach(s.machine.NewHello(""))
		s.machine.Connect(s.now, "")
	case "dial":
		s.hello = s.machine.NewHello("")
	case "attach":
		s.server.attach(s.hello)
		s.machine.Attach(s.hello)
	case "disconnect":
		s.machine.Disconnect()
	case "wait":
		s.now = s.now.Add(time.Duration(c.getNumber("ms")) * time.Millisecond)
	case "save":
		s.flushDevice()
		s.saveCheckpoints()
	case "show":
		s.flushDevice()
		s.printList("confirmed_view", formatView(s.machine.ConfirmedView()))
		s.printList("view", formatView(s.machine.View()))
		s.printList("pending", formatRecords(s.machine.PendingEvents()))
		if held := s.machine.GetHeldLog(); held != nil {
			s.printList("held", formatRecords(held.Records))
		}
		var unresolved []string
		for _, event := range s.machine.ListRecovered() {
			if event.Reason != "" {
				unresolved = append(unresolved, formatEvent(&event.Event))
			}
		}
		if len(unresolved) > 0 {
			s.printList("unresolved", unresolved)
		}
	case "can-skip":
		s.printLine("can_skip %t", s.machine.CanSkipEvents())
	case "stream":
		s.flushDevice()
		s.advanceStream(t, c)
	case "announce-topics":
		lists := []*wire.TopicList{{Seq: c.getNumber("seq"), Topics: s.server.log[c.getNumber("seq")-1].Topics}}
		s.receiveMessage(&wire.ServerMessage{Body: &wire.ServerMessage_TopicLists{TopicLists: &wire.TopicLists{Lists: lists}}})
	case "delay-topics":
		s.delaysTopics = true
	case "topic-lists":
		s.receiveMessage(s.server.listTopics(s.machine.GetTopicsRequest(), c.getNumber("end")))
	default:
		message, err := s.server.runCommand(c)
		require.NoError(t, err)
		s.receiveMessage(message)
	}
}

func (s *scenario) receiveMessage(message *wire.ServerMessage) {
	if err := s.machine.Receive(s.now, message); err != nil {
		s.printLine("error %s", classifyError(err))
	} else if request := s.machine.GetTopicsRequest(); request != nil && !s.delaysTopics {
		s.receiveMessage(s.server.listTopics(request, 0))
	}
}

func (s *scenario) openDevice(c command) {
	if seq := c.getNumber("at"); seq > 0 {
		s.saved.Cursor, s.saved.View = s.server.getCursor(seq), new(keyvalue.Table)
	}
	s.unsaved = nil
	isCopied := map[string]bool{}
	for _, pending := range s.saved.Pending {
		isCopied[pending.Event.ID] = c.getNumber("copied") == 1
	}
	s.machine = syncstate.New(syncstate.Config{
		StoreID: scenarioStoreID, ClientID: "me", FormerClientID: c.options["former"],
		Reduce: reduceScenarioEvent, Rebase: rebaseScenarioEvent,
		IsCopyable: func(id string) bool { return isCopied[id] },
		SkipEvent:  func(*eventlog.Event, error) bool { return c.getNumber("skip") == 1 },
	}, syncstate.State{
		Cursor: s.saved.Cursor, View: keyvalue.NewTable(s.saved.View.Entries()), Pending: s.saved.Pending, Recovery: s.saved.Recovery, Recovered: s.saved.Recovered,
		Subscription: s.saved.Subscription, RequestedSubscription: s.saved.RequestedSubscription, Held: slices.Clone(s.saved.Held),
	})
}

func (s *scenario) recoverDevice(c command) {
	s.saveCheckpoints()
	s.machine.Disconnect()
	var own syncstate.OwnLog
	own.Add(s.own, cmp.Or(int(c.getNumber("own_size")), math.MaxInt))
	s.unsaved = append(s.unsaved, s.machine.Recover(new(keyvalue.Table), &own))
	s.saved.View, s.saved.Recovered, s.saved.Held, s.own = new(keyvalue.Table), nil, nil, nil
	s.saveCheckpoints()
	s.openDevice(c)
}

func (s *scenario) saveCheckpoints() {
	for _, checkpoint := range s.unsaved {
		if s.onSaved != nil {
			s.onSaved(checkpoint)
		}
		s.saved.Cursor, s.saved.Recovery = checkpoint.Cursor, cmp.Or(checkpoint.Recovery, s.saved.Recovery)
		s.saved.View.Apply(checkpoint.ViewChanges)
		s.saved.ApplyTopicChanges(checkpoint)
		s.own = append(s.own, checkpoint.OwnEvents...)
		s.saved.Recovered = applyRecoveredChanges(s.saved.Recovered, checkpoint.RecoveredChanges)
		for _, outcome := range checkpoint.DeferredOutcomes {
			index := slices.IndexFunc(s.saved.Pending, func(pending syncstate.Pending) bool { return pending.Event.ID == outcome.Event.ID })
			s.saved.Pending[index].Outcome = &outcome
		}
		s.saved.Pending = s.saved.Pending[len(checkpoint.Outcomes):]
		for _, outcome := range checkpoint.Outcomes {
			if outcome.Kind == syncstate.Dropped || outcome.Kind == syncstate.Refused {
				s.drops = append(s.drops, eventstream.Drop{EventID: outcome.Event.ID, Kind: outcome.Kind, Reason: outcome.Reason})
			}
		}
	}
	s.unsaved = nil
}

func applyRecoveredChanges(events []syncstate.RecoveredEvent, changes []syncstate.RecoveredChange) []syncstate.RecoveredEvent {
	for _, change := range changes {
		switch index := slices.IndexFunc(events, func(event syncstate.RecoveredEvent) bool { return event.Event.ID == change.Event.ID }); {
		case change.IsRemoved:
			events = slices.Delete(events, index, index+1)
		case index < 0:
			events = append(events, change.RecoveredEvent)
		default:
			events[index] = change.RecoveredEvent
		}
	}
	return events
}

func (s *scenario) flushDevice() {
	effects := s.machine.Flush(s.now)
	if s.onEffects != nil {
		s.onEffects(effects)
	}
	for _, message := range effects.Messages {
		s.printMessage(message)
	}
	if len(effects.Confirmed) > 0 {
		s.printList("deliver", formatRecords(effects.Confirmed))
	}
	if checkpoint := effects.Checkpoint; checkpoint != nil {
		s.unsaved = append(s.unsaved, checkpoint)
		s.printOutcomes("outcome", checkpoint.Outcomes)
		s.printOutcomes("deferred", checkpoint.DeferredOutcomes)
	}
	if effects.Err != nil {
		s.printLine("error %s", classifyError(effects.Err))
	}
}

func (s *scenario) printOutcomes(title string, outcomes []syncstate.Outcome) {
	var lines []string
	for _, outcome := range outcomes {
		line := fmt.Sprintf("%s %s %s%s", title, outcome.Kind, formatEvent(&outcome.Event), formatReason(string(outcome.Kind), outcome.Reason))
		if outcome.IsReplaced {
			line += " replaced"
		}
		if outcome.Kind == syncstate.Confirmed && outcome.Reason != "" {
			line += " stale"
		}
		lines = append(lines, line)
	}
	s.output = append(s.output, abbreviateList(lines)...)
}

// formatReason omits the reason of a refusal, whose text is each SDK's own.
func formatReason(kind, reason string) string {
	if kind != "dropped" {
		return ""
	}
	return " (" + reason + ")"
}

func (s *scenario) printMessage(message *wire.ClientMessage) {
	switch body := message.GetBody().(type) {
	case *wire.ClientMessage_Hello:
		s.printLine("send hello seq=%d hash=%016x%s", body.Hello.GetCursorSeq(), body.Hello.GetCursorHash(), formatRoute(body.Hello))
	case *wire.ClientMessage_Progress:
		s.printLine("send progress seq=%d", body.Progress.GetSeq())
	case *wire.ClientMessage_TopicsRequest:
		if s.delaysTopics {
			s.printLine("send topics_request client=%s after=%d continuous=%t", body.TopicsRequest.GetClientId(), body.TopicsRequest.GetAfterSeq(), body.TopicsRequest.GetIsContinuous())
		}
	case *wire.ClientMessage_Pong:
		s.printLine("send pong ping=%d", body.Pong.GetPingId())
	case *wire.ClientMessage_Push:
		push := body.Push
		wait := ""
		if push.GetWaitMs() > 0 {
			wait = fmt.Sprint(" wait=", push.GetWaitMs())
		}
		s.printList(fmt.Sprintf("send push chain=%d base=%d speculative=%t", push.GetChain(), push.GetBaseSeq(), push.GetIsSpeculative())+formatLag(push)+wait,
			formatVersions(push.GetVersions()))
	case *wire.ClientMessage_Replay:
		replay := body.Replay
		s.printList(fmt.Sprintf("send replay chain=%d term=%d number=%d base=%d revision=%d",
			replay.GetChain(), replay.GetTerm(), replay.GetOfferNumber(), replay.GetBaseSeq(), replay.GetRevision())+formatPartial(replay.GetPartial())+formatLag(replay),
			formatVersions(replay.GetVersions()))
	}
}

func (s *scenario) advanceStream(t *testing.T, c command) {
	position := s.consumers[c.words[0]]
	start, cursor, held := s.server.getCursor(0), s.machine.Status().Cursor, s.machine.GetHeldLog()
	if held != nil {
		start, cursor = held.GetCursor(0), held.GetEnd()
	}
	if position == nil {
		position = &eventstream.Position{Confirmed: start}
	}
	if token := c.options["after"]; token != "" || c.getNumber("resume") == 1 {
		var err error
		position, err = eventstream.ParsePosition(cmp.Or(token, position.String()))
		require.NoError(t, err)
	}
	s.consumers[c.words[0]] = position
	device := &eventstream.Device{ClientID: "me", Cursor: cursor, Pending: s.machine.PendingEvents(), Drops: s.drops}
	device.FindOwnTopics = func(seq uint64) []string { return s.server.log[seq-1].Topics }
	for _, pending := range s.saved.Pending {
		device.Unsettled.Append(pending.Event.ID)
	}
	for _, event := range s.machine.ListRecovered() {
		if !event.IsRefused && !device.Unsettled.Contains(event.Event.ID) {
			device.Unsettled.Append(event.Event.ID)
		}
	}
	if c.getNumber("confirmed") == 1 {
		device = nil
	}
	var confirmed []eventlog.Record
	if position.IsLocal = held != nil; held != nil {
		confirmed = s.readHeldEvents(position, held)
	}
	for seq := position.Confirmed.Seq + 1; held == nil && seq <= cursor.Seq; seq++ {
		record := s.server.log[seq-1]
		record.Seq, record.Topics = seq, nil
		confirmed = append(confirmed, record)
	}
	var lines []string
	for message := range position.Advance(confirmed, device, apiwire.Filter{Types: strings.Fields(c.options["type"])}) {
		require.Equal(t, position.String(), message.Cursor)
		subject := strings.Join(abbreviateList(message.EventIDs), " ")
		if message.Event.ID != "" {
			subject = formatEvent(&message.Event)
		}
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("message %s %s%s", message.Kind, subject, formatReason(string(message.Kind), message.Reason))))
		if uint64(len(lines)) == c.getNumber("limit") {
			break
		}
	}
	s.output = append(s.output, abbreviateList(lines)...)
	s.printLine("cursor %s", position)
}

func formatLag(message interface{ GetIsLagging() bool }) string {
	if message.GetIsLagging() {
		return " lagging"
	}
	return ""
}

func formatRecords(records []eventlog.Record) (texts []string) {
	for _, record := range records {
		texts = append(texts, formatEvent(&record.Event))
	}
	return texts
}

func formatVersions(versions []*wire.Version) (texts []string) {
	for _, version := range versions {
		record, _ := version.DecodeRecord()
		text := fmt.Sprintf("[%d]%s", version.GetChainIndex(), formatEvent(&record.Event))
		if scope := version.GetOriginalScope(); scope != nil {
			text += "(was" + formatScope(scope.Decode()) + ")"
		}
		if version.GetIsFailure() {
			text += "(failure)"
		}
		if version.GetIsIndependent() {
			text += "(independent)"
		}
		if version.HasSuccessor() {
			text += "&"
		}
		texts = append(texts, text)
	}
	return texts
}

func formatView(view syncstate.View) (texts []string) {
	for key, value := range view.Scan("") {
		texts = append(texts, key+"="+string(value))
	}
	return texts
}

// classifyError returns the name of err that both SDKs can derive.
func classifyError(err error) string {
	if serverErr, isMatch := errors.AsType[*syncstate.ServerError](err); isMatch {
		return "server:" + serverErr.Code
	}
	if reducerErr, isMatch := errors.AsType[*syncstate.ReducerError](err); isMatch {
		return fmt.Sprintf("reducer:%d", reducerErr.Seq)
	}
	switch {
	case errors.Is(err, syncstate.ErrSubscriptionChanged):
		return "subscription_changed"
	case errors.Is(err, syncstate.ErrNotSubscribed):
		return "not_subscribed"
	case errors.Is(err, eventlog.ErrHistoryMismatch):
		return "history_mismatch"
	case errors.Is(err, errConstraint) || errors.Is(err, syncstate.ErrQueuedByCopy):
		return "reducer"
	case errors.Is(err, eventlog.ErrCorrupt) || errors.Is(err, eventlog.ErrInvalid):
		return "corrupt"
	case errors.Is(err, os.ErrDeadlineExceeded) || strings.Contains(err.Error(), "timed out") || strings.Contains(err.Error(), "no longer applies"):
		return "network"
	}
	return err.Error()
}

func formatPartial(partial *wire.PartialReplay) string {
	if partial == nil {
		return ""
	}
	return fmt.Sprintf(" partial(end=%d revision=%d)", partial.GetEndIndex(), partial.GetRevision())
}
