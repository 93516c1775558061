package eventstream

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func newRecord(clientID, id, eventType string, version int) eventlog.Record {
	return eventlog.NewRecord(&eventlog.Event{ClientID: clientID, ID: id, Type: eventType, Data: fmt.Appendf(nil, "%d", version)})
}

// model is a server, a device that can crash, and a consumer that checks every message.
type model struct {
	log     []eventlog.Record
	cursors []eventlog.Cursor
	// unpushed counts the last of commits that the server has not resolved.
	commits  []*commit
	unpushed int
	openID   int

	deviceSeq, checkpointSeq int
	drops                    []Drop

	filter   apiwire.Filter
	position *Position
	seq      int
	shown    []eventlog.Event
	// isOpen holds every event that was shown: true until its final message.
	isOpen map[string]bool
}

type commit struct {
	record eventlog.Record
	// isHidden marks an event that the device's latest rebase drops.
	isHidden bool
	// outcomeSeq is the position at which the device learns the outcome, or -1.
	outcomeSeq           int
	drop                 *Drop
	isResolved, isStored bool
}

func drawType(t *rapid.T) string {
	return rapid.SampledFrom([]string{"a", "a", "a", "b"}).Draw(t, "type")
}

func (m *model) appendToLog(record eventlog.Record) {
	record.Seq = uint64(len(m.log) + 1)
	m.log, m.cursors = append(m.log, record), append(m.cursors, m.cursors[len(m.log)].Advance(record.Bytes, 1))
}

func (m *model) commitEvents(t *rapid.T) {
	for range rapid.SampledFrom([]int{1, 2, 15}).Draw(t, "commitCount") {
		id := fmt.Sprintf("open%d.%d", m.openID, len(m.commits))
		m.commits = append(m.commits, &commit{record: newRecord("own", id, drawType(t), 0), outcomeSeq: -1})
		m.unpushed++
	}
}

func (m *model) appendForeignEvent(t *rapid.T) {
	// Another client may use the same ID as a pending event.
	m.appendToLog(newRecord("other", fmt.Sprintf("open%d.%d", m.openID, len(m.commits)-1), drawType(t), len(m.log)))
}

func (m *model) resolveOnServer(t *rapid.T) {
	for range min(m.unpushed, rapid.IntRange(1, 5).Draw(t, "resolveCount")) {
		resolved := m.commits[len(m.commits)-m.unpushed]
		m.unpushed--
		switch result := rapid.SampledFrom([]string{"keep", "keep", "keep", "replace", "dropped", "refused"}).Draw(t, "result"); result {
		case "keep":
			m.appendToLog(resolved.record)
		case "replace":
			m.appendToLog(newRecord("own", resolved.record.ID, drawType(t), -1))
		default:
			resolved.drop = &Drop{EventID: resolved.record.ID, Kind: syncstate.OutcomeKind(result), Reason: "reason of " + resolved.record.ID}
		}
		resolved.outcomeSeq = len(m.log)
	}
}

func (m *model) pull(t *rapid.T) { m.pullUntil(rapid.IntRange(m.deviceSeq, len(m.log)).Draw(t, "seq")) }

func (m *model) pullUntil(seq int) {
	m.deviceSeq = seq
	for _, candidate := range m.commits {
		candidate.isResolved = candidate.outcomeSeq >= 0 && candidate.outcomeSeq <= seq
	}
}

func (m *model) rebase(t *rapid.T) {
	if len(m.commits) > 0 {
		changed := rapid.SampledFrom(m.commits[max(0, len(m.commits)-20):]).Draw(t, "commit")
		changed.record = newRecord("own", changed.record.ID, drawType(t), rapid.IntRange(0, 2).Draw(t, "version"))
		changed.isHidden = rapid.Bool().Draw(t, "isHidden")
	}
}

func (m *model) saveCheckpoint(*rapid.T) {
	m.checkpointSeq = m.deviceSeq
	for _, candidate := range m.commits {
		if candidate.isResolved && !candidate.isStored && candidate.drop != nil {
			m.drops = append(m.drops, *candidate.drop)
		}
		candidate.isStored = candidate.isResolved
	}
}

func (m *model) crashDevice(*rapid.T) {
	m.deviceSeq = m.checkpointSeq
	m.openID++
	for _, candidate := range m.commits {
		candidate.isResolved = candidate.isStored
	}
}

func (m *model) getDevice() *Device {
	device := &Device{ClientID: "own", Cursor: m.cursors[m.deviceSeq], Drops: m.drops}
	for _, candidate := range m.commits {
		if !candidate.isStored {
			device.Unsettled.Append(candidate.record.ID)
		}
		if !candidate.isResolved && !candidate.isHidden {
			device.Pending = append(device.Pending, candidate.record)
		}
	}
	return device
}

func (m *model) read(t *rapid.T) {
	m.readMessages(t, rapid.IntRange(1, 30).Draw(t, "eventCount"), rapid.IntRange(1, 30).Draw(t, "messageCount"))
}

func (m *model) readMessages(t *rapid.T, eventCount, messageCount int) {
	device, confirmed := m.getDevice(), m.log[m.seq:max(m.seq, min(m.deviceSeq, m.seq+eventCount))]
	for message := range m.position.Advance(confirmed, device, m.filter) {
		m.applyMessage(t, message, device)
		if messageCount--; messageCount == 0 {
			return
		}
	}
	if m.seq == m.deviceSeq {
		expected := slices.DeleteFunc(device.Pending, func(record eventlog.Record) bool { return !m.filter.Matches(&record.Event) })
		require.Len(t, m.shown, len(expected))
		for index, record := range expected {
			require.Equal(t, record.Event, m.shown[index])
		}
	}
}

func (m *model) restartConsumer(t *rapid.T) {
	var err error
	m.position, err = ParsePosition(m.position.String())
	require.NoError(t, err)
}

func (m *model) applyMessage(t *rapid.T, message Message, device *Device) {
	position, err := ParsePosition(message.Cursor)
	require.NoError(t, err)
	seq := int(position.Confirmed.Seq)
	require.Equal(t, m.cursors[seq], position.Confirmed)
	for _, passed := range m.log[m.seq:seq] {
		isDelivered := message.Kind == Confirmed && passed.Seq == uint64(seq)
		isExpected := m.filter.Matches(&passed.Event) || (passed.ClientID == "own" && m.isOpen[passed.ID])
		require.Equal(t, isExpected, isDelivered, "event %d", passed.Seq)
		if passed.ClientID == "own" {
			m.isOpen[passed.ID] = false
		}
	}
	m.seq = seq

	switch message.Kind {
	case Confirmed:
		require.Equal(t, m.log[seq-1].Event, message.Event)
		if len(m.shown) > 0 {
			message.Event.Seq = 0
			require.Equal(t, m.shown[0], message.Event)
			m.shown = m.shown[1:]
		}
	case Pending:
		require.Equal(t, m.deviceSeq, seq)
		isOpen, isKnown := m.isOpen[message.Event.ID]
		require.True(t, isOpen || !isKnown, "event %s is pending after its final message", message.Event.ID)
		m.shown, m.isOpen[message.Event.ID] = append(m.shown, message.Event), true
	case Rollback:
		keptCount := len(m.shown) - len(message.EventIDs)
		require.NotEmpty(t, message.EventIDs)
		for index, id := range message.EventIDs {
			require.Equal(t, m.shown[keptCount+index].ID, id)
		}
		m.checkRollbackIsNeeded(t, keptCount, device)
		m.shown = m.shown[:keptCount]
	case Dropped, Refused:
		id := message.EventIDs[0]
		require.Contains(t, m.drops, Drop{id, syncstate.OutcomeKind(message.Kind), message.Reason})
		require.True(t, m.isOpen[id])
		require.False(t, slices.ContainsFunc(m.shown, func(event eventlog.Event) bool { return event.ID == id }))
		m.isOpen[id] = false
	}
}

// checkRollbackIsNeeded fails if the first retracted event is still in its position.
func (m *model) checkRollbackIsNeeded(t *rapid.T, keptCount int, device *Device) {
	if keptCount == tokenDigestCount || !m.filter.IsEmpty() {
		return
	}
	current := slices.Concat(m.log[m.seq:m.deviceSeq], device.Pending)
	if keptCount < len(current) {
		current[keptCount].Seq = 0
		require.NotEqual(t, current[keptCount].Event, m.shown[keptCount])
	}
}

func TestConsumerFollowsDevice(t *testing.T) {
	for range 10 {
		rapid.Check(t, func(t *rapid.T) {
			start := eventlog.StartCursor("store")
			m := &model{cursors: []eventlog.Cursor{start}, position: &Position{Confirmed: start}, isOpen: map[string]bool{}}
			if rapid.Bool().Draw(t, "hasFilter") {
				m.filter.Types = []string{"a"}
			}
			t.Repeat(map[string]func(*rapid.T){
				"commit": m.commitEvents, "foreign": m.appendForeignEvent, "resolve": m.resolveOnServer, "pull": m.pull,
				"rebase": m.rebase, "checkpoint": m.saveCheckpoint, "crash": m.crashDevice, "read": m.read, "read again": m.read,
				"restart consumer": m.restartConsumer,
			})
			for m.unpushed > 0 {
				m.resolveOnServer(t)
			}
			m.pullUntil(len(m.log))
			m.saveCheckpoint(t)
			m.readMessages(t, len(m.log), -1)
			require.Equal(t, m.cursors[len(m.log)].String(), m.position.String())
			for id, isOpen := range m.isOpen {
				require.False(t, isOpen, "event %s had no final message", id)
			}
		})
	}
}

func newBacklog(eventCount int) *Device {
	device := &Device{ClientID: "own", Cursor: eventlog.StartCursor("store")}
	for index := range eventCount {
		device.Pending = append(device.Pending, newRecord("own", fmt.Sprintf("prefix.%d", index+1), "a", 0))
		device.Unsettled.Append(device.Pending[index].ID)
	}
	return device
}

// showBacklog returns the position that a consumer resumes from after it has read device.
func showBacklog(t *testing.T, device *Device) *Position {
	position := &Position{Confirmed: device.Cursor}
	for message := range position.Advance(nil, device, apiwire.Filter{}) {
		require.Less(t, len(message.Cursor), 300)
	}
	resumed, err := ParsePosition(position.String())
	require.NoError(t, err)
	return resumed
}

func TestLongBacklogHasShortCursorsAndResumesWithoutRollback(t *testing.T) {
	device := newBacklog(20_000)
	require.Empty(t, slices.Collect(showBacklog(t, device).Advance(nil, device, apiwire.Filter{})))
}

func TestConfirmedOnlyStreamRollsBackShownEvents(t *testing.T) {
	device := newBacklog(2)
	expected := []Message{{Kind: Rollback, EventIDs: []string{"prefix.1", "prefix.2"}, Cursor: device.Cursor.String()}}
	require.Equal(t, expected, slices.Collect(showBacklog(t, device).Advance(nil, nil, apiwire.Filter{})))
}

func listKinds(messages iter.Seq[Message]) (kinds []Kind) {
	for message := range messages {
		kinds = append(kinds, message.Kind)
	}
	return kinds
}

func newDrops(prefix string, dropCount int) (drops []Drop) {
	for index := range dropCount {
		drops = append(drops, Drop{EventID: fmt.Sprintf("%s.%d", prefix, index+1)})
	}
	return drops
}

func TestOnlyTheServerEndsAnEventWithoutAStoredOutcome(t *testing.T) {
	position, device := showBacklog(t, newBacklog(3)), newBacklog(0)
	device.Drops = newDrops("prefix", MaxDropCount+3)[3:]
	require.Equal(t, []Kind{Rollback}, listKinds(position.Advance(nil, device, apiwire.Filter{})))
	ids := position.ListUnknownIDs(device)
	drops := []Drop{{EventID: ids[2], Kind: syncstate.Dropped}, {EventID: ids[0], Kind: syncstate.Refused}}
	require.Equal(t, []Kind{Refused, Unknown, Dropped}, listKinds(position.EndUnknownEvents(ids, drops)))
	require.Equal(t, device.Cursor.String(), position.String())
}

func TestEventConfirmedUnderAnotherClientIDIsNotDropped(t *testing.T) {
	const id = "Zk3vQ1x9bA2c.0"
	device := newBacklog(0)
	device.Pending = []eventlog.Record{newRecord("own", id, "a", 0)}
	device.Unsettled.Append(id)
	position, confirmed := showBacklog(t, device), device.Pending
	device = &Device{ClientID: "chosen", IsCopyable: eventlog.IsLegacyID, Cursor: device.Cursor.Advance(confirmed[0].Bytes, 1), Drops: newDrops("Zk3vQ1x9bA2c", MaxDropCount)}
	require.Equal(t, []Kind{Confirmed}, listKinds(position.Advance(confirmed, device, apiwire.Filter{})))
}

func TestAnotherClientsEventWithAChosenIDDoesNotHideADrop(t *testing.T) {
	const id = "legacy-event.1"
	device := newBacklog(0)
	device.Pending = []eventlog.Record{newRecord("own", id, "a", 0)}
	device.Unsettled.Append(id)
	position, confirmed := showBacklog(t, device), []eventlog.Record{newRecord("other", id, "a", 0)}
	device = &Device{ClientID: "own", Cursor: device.Cursor.Advance(confirmed[0].Bytes, 1), Drops: []Drop{{EventID: id}}}
	require.Equal(t, []Kind{Rollback, Confirmed, Dropped}, listKinds(position.Advance(confirmed, device, apiwire.Filter{})))
}

func TestIDListMatchesSlice(t *testing.T) {
	ids := []string{"a.1", "a.2", "a.3", "a.4", "a.0", "a.01", "a.", "b.3", "7", "8", "x", "a.+2", "a.99999999999999999999"}
	rapid.Check(t, func(t *rapid.T) {
		var list IDList
		var expected []string
		for _, id := range rapid.SliceOf(rapid.SampledFrom(ids)).Draw(t, "ids") {
			index := slices.Index(expected, id)
			if require.Equal(t, index >= 0, list.Remove(id)); index >= 0 {
				expected = slices.Delete(expected, index, index+1)
			} else {
				list.Append(id)
				expected = append(expected, id)
			}
			require.True(t, slices.Equal(expected, slices.Collect(list.all())))
		}
	})
}

func TestParsePositionRefusesDamagedTokens(t *testing.T) {
	for _, suffix := range []string{
		``, `{`, `{"v":2,"d":"AAAAAAAAAAA="}`, `{"v":3,"d":"AAAAAAAAAAA="}`, `{"v":2,"po":[{"p":"a.","f":1,"n":9,"b":"AQ=="}],"d":"AAAAAAAAAAA="}`, `{"v":1}`, `{"v":1,"s":[{"p":"a.","f":1,"n":1}],"d":"AAAAAAAAAAA="}`,
		`{"v":1,"o":[{"p":"a.","f":1,"n":99999999999}],"d":"AAAAAAAAAAA="}`, `{"v":1,"o":[{"p":"a","f":-1,"n":2}],"d":"AAAAAAAAAAA="}`,
	} {
		_, err := ParsePosition(eventlog.StartCursor("store").String() + "." + base64.RawURLEncoding.EncodeToString([]byte(suffix)))
		require.ErrorIs(t, err, eventlog.ErrInvalid, suffix)
	}
}

func TestMessageSurvivesJSON(t *testing.T) {
	for _, keys := range []eventlog.Scope{nil, {}, {"job/1"}} {
		data := []byte("{\"z\": 9007199254740993,\n\"a\":1.0,\"s\":\"<\u2028\\u0000😀\"}")
		message := Message{Kind: Pending, Event: eventlog.Event{ClientID: "c", ID: "e", Type: "t", Data: data, ConflictKeys: keys}, Cursor: "x"}
		encoded, err := json.Marshal(message)
		require.NoError(t, err)
		var decoded Message
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, message, decoded)
	}
}

// An online device skips a counter for each commit after an atomic one, and a recovery makes them all pending.
func TestBacklogWithSkippedCountersResumesWithoutRollback(t *testing.T) {
	device := &Device{ClientID: "own", Cursor: eventlog.StartCursor("store")}
	for index := range 3 * maxSegmentRangeCount {
		device.Pending = append(device.Pending, newRecord("own", fmt.Sprintf("prefix.%d", 2*index), "a", 0))
		device.Unsettled.Append(device.Pending[index].ID)
	}
	position := &Position{Confirmed: device.Cursor}
	require.Len(t, listKinds(position.Advance(nil, device, apiwire.Filter{})), len(device.Pending))
	resumed, err := ParsePosition(position.String())
	require.NoError(t, err)
	require.Empty(t, listKinds(resumed.Advance(nil, device, apiwire.Filter{})))
	require.Empty(t, resumed.ListUnknownIDs(device))
}
