package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// filter is the state of a session with a subscription. Such a session has an encoder of its own, and gets
// excerpts instead of the shared frames. While it is live, builder has the selected events after session.head.
type filter struct {
	subscription *eventlog.Subscription
	builder      *eventlog.ExcerptBuilder
	// routedSeq is the last event that the router has offered, which may match several times.
	routedSeq uint64
	// requiredSeq is an event that the device waits for, although it may skip it.
	requiredSeq uint64
	// hasGap means that builder lacks an event, so that the session must lag.
	hasGap bool
}

// AddFiltered is Add for a connection with a subscription. cursor is not masked. streams may be nil.
func (f *Feed) AddFiltered(
	now time.Time, connectionID uint64, sink Sink, cursor eventlog.Cursor, welcome *wire.Welcome, subscription *eventlog.Subscription, streams StreamPool,
) {
	encoder := &frameEncoder{isStructured: sink.AcceptsStructure(), isFiltered: true}
	if encoder.isStructured {
		encoder.pool = streams
	}
	added := &session{sink: sink, encoder: encoder, filter: &filter{subscription: subscription}}
	f.router.addSession(added)
	welcome.HasSubscription = true
	f.addSession(now, connectionID, added, cursor, welcome)
}

// RequireSeq advances the cursor of a live filtered session as soon as the feed has event seq.
func (f *Feed) RequireSeq(now time.Time, connectionID, seq uint64) {
	if s := f.sessionsByID[connectionID]; s != nil && s.filter != nil {
		s.filter.requiredSeq = max(s.filter.requiredSeq, seq)
		s.checkLag(true)
		s.sendFiltered(now, nil, f.queue.Head)
	}
}

// resumeFiltered sends one excerpt from cursor to the head, unless that needs the log or is large.
func (f *Feed) resumeFiltered(s *session, cursor eventlog.Cursor) (isResumed bool) {
	builder := eventlog.NewExcerptBuilder(s.filter.subscription, cursor)
	if cursor != f.queue.Head {
		action, block := f.Read(cursor)
		if action != ActionSendBlock || block.End != f.queue.Head {
			return false
		}
		block, err := block.ResumeAt(cursor)
		if err == nil {
			cursor, err = builder.AddBlock(block, maxResumeSize)
		}
		if err != nil || cursor != f.queue.Head {
			return false // The caller meets the error too.
		}
	}
	excerpt := builder.Build(cursor)
	s.filter.builder, s.filter.hasGap = builder, false
	s.sink.Send(EncodeExcerpt(wire.EncodeExcerpt(&excerpt), s.encoder.isStructured), nil)
	return true
}

// sendFiltered is session.send for a filtered session. The excerpt precedes the messages, which may name any event up to head.
func (s *session) sendFiltered(now time.Time, notices []byte, head eventlog.Cursor) {
	var envelope []byte
	if s.isLive && s.head != head {
		isRequired := s.head.Seq < s.filter.requiredSeq && s.filter.requiredSeq <= head.Seq
		if isRequired || s.filter.builder.GetSize()+len(notices)+len(s.direct) > 0 {
			excerpt := s.filter.builder.Build(head)
			s.encoder.addFrame(now, marshalExcerpt(wire.EncodeExcerpt(&excerpt)), 1)
			envelope, s.encoder.envelope, s.head = s.encoder.envelope, nil, head
		}
	}
	if len(notices) > 0 {
		s.encoder.releaseIdleStream(now)
	}
	s.write(append(envelope, notices...))
}

func marshalExcerpt(update *wire.Update) []byte {
	plain, _ := update.MarshalVT() // The generated encoder has no failure.
	return plain
}

// EncodeExcerpt returns an envelope with update, a result of wire.EncodeExcerpt. It does not affect the connection's stream.
func EncodeExcerpt(update *wire.Update, acceptsStructure bool) []byte {
	encoder := frameEncoder{isStructured: acceptsStructure}
	return appendFrameAs(nil, messageExcerptField, encoder.encodeSingleFrame(marshalExcerpt(update), 1))
}
