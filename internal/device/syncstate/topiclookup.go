package syncstate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Blocks and frames have no topics, but outcomes and recoveries need those of the device's own events. Unless its
// pushes determine them, it asks the node before it applies such an event: journal/own-topics.md.

// errNeedsTopics means that checkDecision has made the topics of an event unknown, and that none was applied.
var errNeedsTopics = errors.New("the topics of an own event are in doubt")

// topicLookup holds the answers of one connection.
type topicLookup struct {
	// topicsBySeq has the events with topics of each client in endSeqByClient, up to that seq, and the announced events.
	topicsBySeq    map[uint64][]string
	endSeqByClient map[string]uint64
	// request is nil unless records, which lead from the cursor to end, and then messages wait for its answer.
	request  *wire.TopicsRequest
	records  []eventlog.Record
	end      eventlog.Cursor
	messages []*wire.ServerMessage
}

// deferMessage reports whether message waits for the answer.
func (l *topicLookup) deferMessage(message *wire.ServerMessage) bool {
	if l.request == nil || message.GetTopicLists() != nil || message.GetHeartbeat() != nil || message.GetError() != nil {
		return false
	}
	l.messages = append(l.messages, message)
	return true
}

// findTopics returns the topics that the device keeps of a confirmed event, unless only a node knows them.
func (m *Machine) findTopics(logged *eventlog.Record) (topics []string, isKnown bool) {
	if logged.ConflictKeys.IsWholeStore() || m.GetSubscription() != nil {
		return logged.Topics, true
	}
	own := m.findPending(logged.ClientID, logged.ID)
	if own == nil && !m.IsOwnClient(logged.ClientID) && (m.recovery == nil || m.recovery.entryByID[logged.ID] == nil || !m.isCopyable(logged.ID)) {
		return logged.Topics, true
	}
	if own != nil && m.hasBeenLive && !own.hasOtherTopics && own.lastSent != nil && bytes.Equal(own.lastSent.Bytes, logged.Bytes) {
		return own.lastSent.Topics, true
	}
	l := &m.connection.lookup
	topics, isKnown = l.topicsBySeq[logged.Seq]
	return topics, isKnown || logged.Seq <= l.endSeqByClient[logged.ClientID]
}

// restoreTopics returns logged, or a copy with the result of findTopics.
func (m *Machine) restoreTopics(logged *eventlog.Record) *eventlog.Record {
	topics, _ := m.findTopics(logged)
	if len(topics) == len(logged.Topics) {
		return logged
	}
	restored := *logged
	restored.Topics = topics
	return &restored
}

// requestMissingTopics reports whether records, which lead from the cursor to end, must wait for an answer.
func (m *Machine) requestMissingTopics(records []eventlog.Record, end eventlog.Cursor) (isWaiting bool) {
	for index := range records {
		if _, isKnown := m.findTopics(&records[index]); !isKnown {
			l := &m.connection.lookup
			l.request, l.records, l.end = &wire.TopicsRequest{ClientId: records[index].ClientID, AfterSeq: records[index].Seq - 1}, slices.Clone(records), end
			// Another storage may keep committing, and a wait for each of its events would outdate every replay.
			l.request.IsContinuous = m.connection.isInStep() && m.findPending(records[index].ClientID, records[index].ID) == nil
			m.send(&wire.ClientMessage{Body: &wire.ClientMessage_TopicsRequest{TopicsRequest: l.request}})
			return true
		}
	}
	return false
}

func (m *Machine) receiveTopicLists(now time.Time, answer *wire.TopicLists) error {
	l := &m.connection.lookup
	isAnnouncement := answer.GetEndSeq() == 0
	if !isAnnouncement && (l.request == nil || answer.GetEndSeq() <= l.request.GetAfterSeq()) {
		return fmt.Errorf("the topic lists up to seq %d answer no request: %w", answer.GetEndSeq(), eventlog.ErrCorrupt)
	}
	if l.topicsBySeq == nil {
		l.topicsBySeq, l.endSeqByClient = map[uint64][]string{}, map[string]uint64{}
	}
	for seq := range l.topicsBySeq {
		if seq <= m.cursor.Seq {
			delete(l.topicsBySeq, seq)
		}
	}
	for _, list := range answer.GetLists() {
		l.topicsBySeq[list.GetSeq()] = list.GetTopics()
	}
	if isAnnouncement {
		return nil
	}
	l.endSeqByClient[l.request.GetClientId()] = answer.GetEndSeq()
	records, messages := l.records, l.messages
	l.request, l.records, l.messages, m.connection.waitStartTime = nil, nil, nil, time.Time{}
	err := m.applyConfirmed(decoding.Concatenate(m.effects.Confirmed, records), l.end)
	// Each Flush may find the device waiting, as while another storage with its client ID commits.
	if err == nil && slices.ContainsFunc(messages, func(message *wire.ServerMessage) bool { return message.GetFrame() != nil }) {
		m.advanceConnection(now)
	}
	for index := 0; index < len(messages) && err == nil; index++ {
		err = m.Receive(now, messages[index])
	}
	return err
}
