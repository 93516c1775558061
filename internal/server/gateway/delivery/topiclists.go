package delivery

import (
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// The device applies no event while it waits for an answer, so that covers enough to make the next wait rare.
const (
	maxTopicAnswerEventCount = 1 << 15
	maxTopicAnswerSize       = 256 << 10
)

// TopicAnswer collects the answer to a TopicsRequest.
type TopicAnswer struct {
	request *wire.TopicsRequest
	lists   *wire.TopicLists
	size    int
}

// NewTopicAnswer returns an answer that covers no event yet.
func NewTopicAnswer(request *wire.TopicsRequest) *TopicAnswer {
	return &TopicAnswer{request: request, lists: &wire.TopicLists{EndSeq: request.GetAfterSeq()}}
}

// GetEndSeq returns the last event that a covers.
func (a *TopicAnswer) GetEndSeq() uint64 { return a.lists.GetEndSeq() }

// IsFull reports whether a takes no further block.
func (a *TopicAnswer) IsFull() bool {
	return a.size >= maxTopicAnswerSize || a.GetEndSeq()-a.request.GetAfterSeq() >= maxTopicAnswerEventCount
}

// AddBlock takes the block with the event after GetEndSeq. It decodes only one with topics.
func (a *TopicAnswer) AddBlock(block eventlog.Block) error {
	authors, _, err := block.ListTopicAuthors()
	if err != nil {
		return err
	}
	return a.AddAuthors(block, authors)
}

// AddAuthors is AddBlock for a caller that has the result of block.ListTopicAuthors.
func (a *TopicAnswer) AddAuthors(block eventlog.Block, authors []string) error {
	if err := block.Metadata.Verify(block.EventCount()); err != nil || len(authors) == 0 {
		a.lists.EndSeq = block.End.Seq
		return err
	}
	lists, afterSeq := block.Metadata.ReadTopics(), a.GetEndSeq()
	for index := 0; index < len(authors) && a.size < maxTopicAnswerSize; index++ {
		event, seq := eventlog.Event{Topics: lists.Next()}, block.Start.Seq+uint64(index)+1
		if a.lists.EndSeq = max(seq, afterSeq); seq > afterSeq && authors[index] == a.request.GetClientId() && len(event.Topics) > 0 {
			a.lists.Lists, a.size = append(a.lists.Lists, &wire.TopicList{Seq: seq, Topics: slices.Clone(event.Topics)}), a.size+event.GetTopicSize()
		}
	}
	return nil
}

// GetMessage requires a successful call of AddBlock.
func (a *TopicAnswer) GetMessage() *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_TopicLists{TopicLists: a.lists}}
}

// AnnounceTopics sends a session the topics of the keyed events of clientID before each later frame that confirms some.
func (f *Feed) AnnounceTopics(connectionID uint64, clientID string) {
	if f.announcedClientIDs == nil {
		f.announcedClientIDs = map[*session]string{}
	}
	if recipient := f.sessionsByID[connectionID]; recipient != nil {
		f.announcedClientIDs[recipient] = clientID
	}
}

// collectTopics takes the confirmed records after afterSeq. Without valid metadata, the device asks instead.
func (f *Feed) collectTopics(afterSeq uint64, records []eventlog.Record, metadata eventlog.Metadata) {
	if len(metadata) == 0 || metadata.Verify(len(records)) != nil {
		return
	}
	for recipient, clientID := range f.announcedClientIDs {
		lists := metadata.ReadTopics()
		for index := 0; index < len(records) && recipient.isLive; index++ {
			if topics := lists.Next(); records[index].ClientID == clientID && !records[index].ConflictKeys.IsWholeStore() {
				recipient.announced = append(recipient.announced, &wire.TopicList{Seq: afterSeq + uint64(index) + 1, Topics: slices.Clone(topics)})
			}
		}
	}
}

// prependTopics returns the announcement, if there is one, followed by envelope.
func (s *session) prependTopics(envelope []byte) []byte {
	if len(s.announced) == 0 {
		return envelope
	}
	message := &wire.ServerMessage{Body: &wire.ServerMessage_TopicLists{TopicLists: &wire.TopicLists{Lists: s.announced}}}
	s.announced = nil
	return append(AppendMessage(nil, message), envelope...)
}
