// Package delivery decides what each connection of one store receives next.
//
// A session is either live or lagging. After a full flush, all live sessions have been sent
// the log up to the feed's head and a copy of its queue, so they share every frame. A
// lagging session is only a cursor: its owner sends it blocks until Feed.Resume
// makes it live. No session is sent a frame that does not follow from what it was
// sent before, and none is sent a sequencer's message beside an outdated copy of the queue.
// A filtered session gets excerpts of its own instead, and has no queue; see filter.go.
//
// The package does no I/O and reads no clock. Its types are not safe for
// concurrent use.
package delivery

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// maxMergedSize is the size of the records at which merging starts a new frame.
	maxMergedSize = 1 << 20
	// maxResumeSize bounds the records that Resume compresses itself, because its
	// caller holds up the live sessions meanwhile.
	maxResumeSize = 32 << 10
	// maxUnsentSize bounds the frames that partial flushes leave for the next full one.
	maxUnsentSize = 256 << 10
	// A typical update fits these, and so needs no allocation besides its frame.
	updateBufferSize  = 32 << 10
	recordBufferCount = 256
)

var (
	updateBuffers = sync.Pool{New: func() any { return new([updateBufferSize]byte) }}
	recordBuffers = sync.Pool{New: func() any { return new([recordBufferCount]eventlog.Record) }}
)

// Sink is a connection as its feed sees it. Its methods must not block or call the feed.
type Sink interface {
	// Send transmits the concatenation of prefix and suffix, an encoded
	// wire.ServerEnvelope. It may retain both but must not modify them.
	Send(prefix, suffix []byte)
	// IsCongested reports whether the connection has too much unsent data for a frame.
	IsCongested() bool
	// AcceptsStructure reports whether the device decodes the structured encoding.
	AcceptsStructure() bool
	// Prefetch announces a likely Send, whose cache misses can then overlap other work.
	Prefetch()
	// OnOffer reports an offer that the next Send carries. The device's replay should be read at once.
	OnOffer(offer *wire.Offer)
	// OnLag reports that the session stopped being live after it was sent the log up to cursor.
	OnLag(cursor eventlog.Cursor)
}

// Message is a sequencer's message for one connection.
type Message struct {
	ConnectionID uint64
	Message      *wire.ServerMessage
}

// Input is what a backend.Listener has received since the previous flush.
type Input struct {
	Updates  []*wire.Update
	Messages []Message
	// IsPartial lets the flush write only to the recipients of Messages. A full flush must follow.
	IsPartial bool
	// IsStale is true while the leader has no recent contact with a majority.
	IsStale bool
	// MinMargin is announced in the following heartbeats.
	MinMargin time.Duration
	// Key signs the head in the following heartbeats. It is zero until it is known.
	Key eventlog.EpochKey
}

type session struct {
	sink    Sink
	index   int // in Feed.sessions
	isLive  bool
	encoder *frameEncoder
	// A live session has been sent the log up to head, and sentSize bytes of its encoder's envelope.
	head     eventlog.Cursor
	sentSize int
	// hasQueue means that the device may hold a copy of the queue. It is outdated unless the session is live.
	hasQueue bool
	// direct holds the messages for this session alone during a flush.
	direct []byte
	// contact is nil unless the device has asked for a contact interval.
	contact *contact
	// filter is nil unless the device has a subscription.
	filter *filter
	// announced holds the topics that precede the next frames; see AnnounceTopics.
	announced []*wire.TopicList
}

// Feed is one node's copy of a store's live state, and the sessions that follow it.
type Feed struct {
	// OnConfirmed, if it is not nil, gets each newly confirmed event during its flush.
	OnConfirmed func(now time.Time, key eventlog.EventKey)

	queue   tentative.Queue
	isStale bool
	// hasUpdates covers the time since the latest full flush.
	hasUpdates bool
	tail       tail
	heartbeat  heartbeatSchedule
	signer     headSigner
	// encoders serves the sessions without the structured encoding, and those with it.
	encoders [2]frameEncoder

	sessions     []*session
	sessionsByID map[uint64]*session
	router       router
	// announcedClientIDs has the sessions of AnnounceTopics, which are rare.
	announcedClientIDs map[*session]string
	followerCount      int
}

// NewFeed returns a feed that waits for its first reset. streams may be nil, in
// which case every frame is compressed by itself.
func NewFeed(now time.Time, storeID string, streams StreamPool) *Feed {
	encoders := [2]frameEncoder{{pool: streams}, {pool: streams, isStructured: true}}
	return &Feed{heartbeat: newHeartbeatSchedule(now), signer: headSigner{storeID: storeID}, encoders: encoders, sessionsByID: map[uint64]*session{}}
}

// IsReady reports whether the feed has a head.
func (f *Feed) IsReady() bool { return f.queue.Term != 0 }

// IsStale returns Input.IsStale of the latest flush.
func (f *Feed) IsStale() bool { return f.isStale }

// Head returns the latest confirmed position that the feed has flushed.
func (f *Feed) Head() eventlog.Cursor { return f.queue.Head }

// Key returns Input.Key of the latest flush.
func (f *Feed) Key() eventlog.EpochKey { return f.signer.key }

// LiveCount returns the number of live sessions that get the shared frames.
func (f *Feed) LiveCount() int { return f.encoders[0].liveCount + f.encoders[1].liveCount }

// GetQueuedCount returns the number of events in the rebase queue.
func (f *Feed) GetQueuedCount() int { return len(f.queue.Entries) }

// GetQueueSize returns the memory of the copy of the rebase queue, in bytes.
func (f *Feed) GetQueueSize() int { return f.queue.EstimateSize() }

// GetTailSize returns the memory of the recent events that the feed keeps for lagging readers, in bytes.
func (f *Feed) GetTailSize() int { return cap(f.tail.data) + f.tail.metadataSize }

// DiscardTail frees that memory.
func (f *Feed) DiscardTail() { f.tail = tail{} }

// Deadline returns the time at which Flush is due even without input.
func (f *Feed) Deadline() time.Time { return f.heartbeat.getDeadline() }

// Close releases the feed's compression stream and removes all sessions. It returns their sinks.
func (f *Feed) Close() []Sink {
	for index := range f.encoders {
		f.encoders[index].releaseStream()
		f.encoders[index].liveCount = 0
	}
	sinks := make([]Sink, len(f.sessions))
	for index, removed := range f.sessions {
		sinks[index] = removed.sink
		removed.encoder.releaseStream()
	}
	f.sessions, f.router, f.announcedClientIDs = nil, router{}, nil
	clear(f.sessionsByID)
	return sinks
}

// Add sends Welcome to a connection whose cursor has been verified, and makes it
// a lagging session. The feed must be ready. welcome holds the fields that the feed does not know.
func (f *Feed) Add(now time.Time, connectionID uint64, sink Sink, cursor eventlog.Cursor, welcome *wire.Welcome) {
	added := &session{sink: sink, encoder: &f.encoders[0]}
	if sink.AcceptsStructure() {
		added.encoder = &f.encoders[1]
	}
	f.addSession(now, connectionID, added, cursor, welcome)
}

// signHead returns nil for a filtered session, which must not learn the prefix hash.
func (f *Feed) signHead(recipient *session) []byte {
	if recipient.filter != nil {
		return nil
	}
	return f.signer.signHead(f.queue.Head)
}

func (f *Feed) addSession(now time.Time, connectionID uint64, added *session, cursor eventlog.Cursor, welcome *wire.Welcome) {
	sink := added.sink
	added.index, f.sessions = len(f.sessions), append(f.sessions, added)
	f.sessionsByID[connectionID] = added

	heartbeat := f.heartbeat.describe(now, max(f.queue.Head.Seq, cursor.Seq), !f.isStale)
	heartbeat.PingId, heartbeat.SignedHead = encodePingID(now), f.signHead(added)
	welcome.HeadSeq, welcome.HeartbeatIntervalMs = heartbeat.GetHeadSeq(), heartbeat.GetHeartbeatIntervalMs()
	welcome.AcceptsReports, welcome.AcceptsPing = true, true
	if sink.AcceptsStructure() {
		welcome.StructureVersion = structure.Version
	}
	sink.Send(AppendMessage(nil, &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: welcome}}), appendHeartbeat(nil, heartbeat))
}

// Remove ends the session of connectionID, if it has one.
func (f *Feed) Remove(connectionID uint64) {
	removed := f.sessionsByID[connectionID]
	if removed == nil {
		return
	}
	delete(f.sessionsByID, connectionID)
	delete(f.announcedClientIDs, removed)
	lastIndex := len(f.sessions) - 1
	f.sessions[removed.index] = f.sessions[lastIndex]
	f.sessions[removed.index].index = removed.index
	f.sessions[lastIndex] = nil
	f.sessions = f.sessions[:lastIndex]
	if removed.isLive {
		removed.encoder.liveCount--
	}
	if removed.filter != nil {
		removed.encoder.releaseStream()
		f.router.removeSession(removed)
	}
}

// AddFollower registers a caller of Read that has no session, so that the feed
// retains recent events for it.
func (f *Feed) AddFollower() { f.followerCount++ }

// RemoveFollower undoes AddFollower.
func (f *Feed) RemoveFollower() { f.followerCount-- }

// Action is what a reader that is not live does next.
type Action int

const (
	// ActionWait means that the reader retries after the next flush.
	ActionWait Action = iota
	// ActionReadLog means that the next event is confirmed, but only in the stored log.
	ActionReadLog
	// ActionSendBlock means that the returned block holds the next event.
	ActionSendBlock
	// ActionLive means that the session now receives frames, or is paused at the head.
	ActionLive
)

// Read returns the next step for a reader at cursor. A block is uncompressed and
// may start before cursor.
func (f *Feed) Read(cursor eventlog.Cursor) (Action, eventlog.Block) {
	if !f.IsReady() || cursor.Seq >= f.queue.Head.Seq {
		return ActionWait, eventlog.Block{}
	}
	if block, isFound := f.tail.readAfter(cursor.Seq); isFound {
		return ActionSendBlock, block
	}
	return ActionReadLog, eventlog.Block{}
}

// Resume makes a lagging session live if it has been sent the log up to cursor
// and little or nothing is missing. Otherwise it is like Read.
func (f *Feed) Resume(connectionID uint64, cursor eventlog.Cursor) (Action, eventlog.Block) {
	resumed := f.sessionsByID[connectionID]
	action, block := f.Read(cursor)
	var envelope []byte
	switch {
	case resumed == nil || !f.IsReady():
		return ActionWait, eventlog.Block{}
	case resumed.filter != nil:
		if !f.resumeFiltered(resumed, cursor) {
			return action, block
		}
		f.startLive(resumed)
		return ActionLive, eventlog.Block{}
	case f.isStale && f.queue.EstimateSize() > maxResumeSize:
		// The next leader replaces the queue. Devices leave a stale node within seconds, and
		// a copy for each of their connections would take the bandwidth that the election needs.
		return action, block
	case action == ActionSendBlock && block.End == f.queue.Head && block.PlainSize <= maxResumeSize:
		prefix, data := EncodeBlock(block)
		envelope = append(prefix, data...)
	case cursor.Seq != f.queue.Head.Seq:
		return action, block
	}
	resumed.sink.Send(envelope, appendFrame(nil, resumed.encoder.encodeSingleFrame(marshalUpdate(nil, f.queue.Snapshot()), 1)))
	resumed.hasQueue = true
	f.startLive(resumed)
	return ActionLive, eventlog.Block{}
}

// startLive follows the sending of the log up to the head.
func (f *Feed) startLive(resumed *session) {
	if resumed.head = f.queue.Head; resumed.isPaused() {
		resumed.contact.isIdle = true
		return
	}
	resumed.isLive, resumed.sentSize = true, len(resumed.encoder.envelope)
	resumed.encoder.liveCount++
	resumed.encoder.restartStream()
}

// Flush applies input and sends each session at most one envelope. After an
// error, the feed must be discarded together with its sessions.
func (f *Feed) Flush(now time.Time, input Input) error {
	if len(f.sessions) > 0 {
		f.sessions[0].sink.Prefetch()
	}
	isDeliverable, hasReset := true, false
	for updates := input.Updates; len(updates) > 0; {
		var update *wire.Update
		update, updates = mergeUpdates(updates)
		previousHead := f.queue.Head
		if err := f.apply(now, update); err != nil {
			return fmt.Errorf("feed at seq %d: %w", previousHead.Seq, err)
		}
		if update.GetResetTerm() != 0 {
			hasReset = true
			// A reset that moves the head skips events, which only the log holds.
			isDeliverable = isDeliverable && f.queue.Head == previousHead
		}
		if isDeliverable && f.LiveCount() > 0 {
			buffer := updateBuffers.Get().(*[updateBufferSize]byte)
			plain := marshalUpdate(buffer[:], update)
			if isDeliverable = len(plain) <= eventlog.MaxPlainSize; isDeliverable {
				for index := range f.encoders {
					f.encoders[index].addFrame(now, plain, f.LiveCount())
				}
			}
			updateBuffers.Put(buffer)
		}
	}

	for _, message := range input.Messages {
		if recipient := f.sessionsByID[message.ConnectionID]; recipient != nil {
			recipient.direct = AppendMessage(recipient.direct, message.Message)
			// A paused session loses its queue with this message, and needs a new one.
			f.PostponePause(now, message.ConnectionID)
			if offer := message.Message.GetOffer(); offer != nil {
				recipient.sink.OnOffer(offer)
			}
		}
	}
	f.hasUpdates = f.hasUpdates || len(input.Updates) > 0
	if input.IsPartial && isDeliverable && !hasReset && input.IsStale == f.isStale && f.getFrameSize() <= maxUnsentSize && now.Before(f.Deadline()) {
		f.sendMessages(now, input.Messages)
		return nil
	}
	var notices []byte
	f.heartbeat.minMargin, f.signer.key = input.MinMargin, input.Key
	if hasReset {
		notices = AppendRestart(notices, wire.CodeUnavailable, "the subscription to the leader restarted", 0)
	}
	restart, filteredNotices := notices, notices
	if isDue := f.heartbeat.advance(now, f.hasUpdates); isDue || input.IsStale != f.isStale {
		f.isStale = input.IsStale
		heartbeat := f.heartbeat.describe(now, f.queue.Head.Seq, !f.isStale)
		if heartbeat.PingId = f.heartbeat.takePingID(now); len(f.router.sessions) > 0 {
			filteredNotices = appendHeartbeat(slices.Clip(notices), heartbeat)
		}
		heartbeat.SignedHead = f.signer.takeChangedHead(f.queue.Head)
		notices = appendHeartbeat(notices, heartbeat)
		for index := range f.encoders {
			f.encoders[index].releaseIdleStream(now)
		}
	}
	f.fanOut(now, notices, filteredNotices, restart, isDeliverable)
	if f.hasUpdates && f.LiveCount() == len(f.sessions) {
		f.heartbeat.writtenAt = now // A frame is a sign of life too.
	}
	f.hasUpdates = false
	f.tail.trim(now)
	return nil
}

func (f *Feed) apply(now time.Time, update *wire.Update) error {
	start, buffer := f.queue.Head, recordBuffers.Get().(*[recordBufferCount]eventlog.Record)
	confirmed, err := f.queue.Apply(update, buffer[:0])
	defer func() {
		clear(buffer[:min(len(confirmed), recordBufferCount)])
		recordBuffers.Put(buffer)
	}()
	for index := 0; index < len(confirmed) && f.OnConfirmed != nil; index++ {
		f.OnConfirmed(now, confirmed[index].Key())
	}
	if err == nil && len(f.announcedClientIDs) > 0 {
		f.collectTopics(start.Seq, confirmed, update.GetMetadata())
	}
	switch {
	case err != nil:
		return err
	case update.GetResetTerm() != 0 && f.queue.Head != start, f.followerCount == 0 && f.LiveCount() == len(f.sessions):
		f.tail = tail{}
	case len(confirmed) > 0:
		f.tail.add(now, start, f.queue.Head, confirmed, update.GetMetadata())
		return f.router.routeRecords(start.Seq, confirmed, update.GetMetadata())
	}
	return nil
}

func (f *Feed) getFrameSize() int {
	return len(f.encoders[0].envelope) + len(f.encoders[1].envelope) + f.router.routedSize
}

// sendMessages writes to the recipients of messages, with the frames that those follow.
func (f *Feed) sendMessages(now time.Time, messages []Message) {
	for _, message := range messages {
		if recipient := f.sessionsByID[message.ConnectionID]; recipient != nil && len(recipient.direct) > 0 {
			recipient.checkLag(true)
			recipient.send(now, nil, f.queue.Head)
		}
	}
}

// fanOut sends the encoders' frames to the live sessions, and notices to all. A paused one gets only restart, their prefix.
// filteredNotices lacks the signed head.
func (f *Feed) fanOut(now time.Time, notices, filteredNotices, restart []byte, isDeliverable bool) {
	// Without system calls between them, the cache misses for these sessions overlap.
	for _, recipient := range f.sessions {
		recipient.checkLag(isDeliverable)
	}
	for index := range f.encoders {
		f.encoders[index].envelope = append(f.encoders[index].envelope, notices...)
	}
	for index, recipient := range f.sessions {
		if index+1 < len(f.sessions) {
			f.sessions[index+1].sink.Prefetch()
		}
		switch {
		case recipient.isPaused():
			recipient.send(now, restart, f.queue.Head)
		case recipient.filter != nil:
			recipient.send(now, filteredNotices, f.queue.Head)
		default:
			recipient.send(now, notices, f.queue.Head)
		}
		recipient.sentSize = 0
	}
	f.encoders[0].envelope, f.encoders[1].envelope, f.router.routedSize = nil, nil, 0
}

// checkLag returns a live session to its cursor if it cannot get the frames that it lacks.
func (s *session) checkLag(isDeliverable bool) {
	if !s.isLive {
		return
	}
	hasUnsentEvents := len(s.encoder.envelope) > s.sentSize
	if s.filter != nil {
		hasUnsentEvents, isDeliverable = s.filter.builder.GetSize() > 0, isDeliverable && !s.filter.hasGap
	}
	if !isDeliverable || hasUnsentEvents && s.sink.IsCongested() {
		s.isLive = false
		s.encoder.liveCount--
		if s.filter != nil {
			s.filter.builder = nil // Resume makes a new one.
		}
		s.sink.OnLag(s.head)
	}
}

// send writes the session's messages after the rest of its encoder's envelope, which ends at head, or after notices if it lags.
func (s *session) send(now time.Time, notices []byte, head eventlog.Cursor) {
	if s.filter != nil {
		s.sendFiltered(now, notices, head)
		return
	}
	shared := notices
	if s.isLive {
		shared, s.head, s.sentSize = s.encoder.envelope[s.sentSize:], head, len(s.encoder.envelope)
	} else if s.hasQueue && len(s.direct) > 0 {
		// The messages describe a state after frames that the device lacks. Any block invalidates its queue.
		emptyBlock, _ := EncodeBlock(eventlog.Block{Start: s.head, End: s.head})
		s.direct, s.hasQueue = append(emptyBlock, s.direct...), false
	}
	s.write(s.prependTopics(shared))
}

func (s *session) write(shared []byte) {
	if len(shared)+len(s.direct) > 0 {
		s.sink.Send(shared, s.direct)
		if s.direct = nil; s.contact != nil {
			s.contact.hasSent = true
		}
	}
}

// mergeUpdates merges a prefix of updates, without modifying them. A reset is
// never merged, because its head is the position before any later change.
func mergeUpdates(updates []*wire.Update) (merged *wire.Update, rest []*wire.Update) {
	if len(updates) == 1 || updates[0].GetResetTerm() != 0 {
		return updates[0], updates[1:]
	}
	const confirmRecords = wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS
	merged = &wire.Update{}
	var metadata eventlog.MetadataBuilder
	var run *wire.Change // the last change, if it confirms records
	for size := 0; len(updates) > 0 && updates[0].GetResetTerm() == 0 && size < maxMergedSize; updates = updates[1:] {
		update := updates[0]
		metadata.Add(update.GetMetadata(), 0)
		for _, change := range update.GetChanges() {
			size += len(change.GetRecords())
			if change.GetKind() != confirmRecords {
				merged.Changes, run = append(merged.Changes, change), nil
				continue
			}
			if run == nil {
				run = &wire.Change{Kind: confirmRecords}
				merged.Changes = append(merged.Changes, run)
			}
			run.Records = append(run.Records, change.GetRecords()...)
		}
		merged.HeadSeq, merged.HeadHash, merged.Revision = update.GetHeadSeq(), update.GetHeadHash(), update.GetRevision()
	}
	merged.Metadata = metadata.Build()
	return merged, updates
}
