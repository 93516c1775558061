// Package eventstream computes the messages that take a stream's consumer from
// what it holds to a device's current log.
//
// A consumer that applies the messages always holds a confirmed prefix followed
// by pending events. The cursor of each message describes that state completely,
// so nothing is stored for a consumer. journal/streams.md gives the reasons.
//
// The package does no I/O and reads no clock. A Position is not safe for
// concurrent use.
package eventstream

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Device is a device's state at one instant.
type Device struct {
	ClientID string
	// IsCopyable, if not nil, reports whether the log may have the event under another client ID.
	IsCopyable func(eventID string) bool
	Cursor     eventlog.Cursor
	// Pending holds the versions that follow Cursor in the device's view.
	Pending []eventlog.Record
	// Unsettled lists the recovered events and those whose outcome is not stored yet.
	// Any of them can become pending again.
	Unsettled IDList
	// Drops holds the latest MaxDropCount stored drops.
	Drops []Drop
	// FindOwnTopics, if not nil, returns the topics of an own confirmed event, which its record lacks without a
	// subscription. If it has none, the confirmation of a pending event with topics follows a rollback.
	FindOwnTopics func(seq uint64) []string
}

// Advance yields the messages for confirmed, which must directly follow
// p.Confirmed, and then, if that reaches device.Cursor, for the device's pending
// events. A nil device gives a confirmed-only stream. p moves with each message,
// so the caller may stop at any of them. All calls for p must have the same filter.
func (p *Position) Advance(confirmed []eventlog.Record, device *Device, filter apiwire.Filter) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		s := step{Position: p, device: device, filter: &filter, yield: yield}
		if !s.prepare(confirmed) {
			return
		}
		for index := range confirmed {
			if !s.confirm(&confirmed[index]) {
				return
			}
		}
		if device != nil && p.Confirmed == device.Cursor && !s.showPending() {
			return
		}
		if s.hasSkipped {
			s.emit(Message{Kind: Progress})
		}
	}
}

// Reset yields the messages that empty the consumer, and moves p to start. The open events stay open.
func (p *Position) Reset(start eventlog.Cursor) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		if s := (step{Position: p, yield: yield}); s.rollBack(0) {
			p.Confirmed = start
			s.emit(Message{Kind: Reset})
		}
	}
}

// step is one run of Advance. Its methods return false once the consumer stops.
type step struct {
	*Position
	device *Device
	filter *apiwire.Filter
	yield  func(Message) bool
	// hasSkipped reports that the position has moved since the last message.
	hasSkipped bool
}

func (s *step) emit(message Message) bool {
	message.Cursor, s.hasSkipped = s.String(), false
	return s.yield(message)
}

// prepare rolls back the shown events that this step cannot identify.
func (s *step) prepare(confirmed []eventlog.Record) bool {
	if s.device == nil {
		s.open = segmentedList{}
		return s.rollBack(0)
	}
	if len(s.digests) == s.shown.idCount {
		return true
	}
	// The token held only the sum of the later digests. If the versions at hand
	// give that sum, they are the ones that were shown.
	digestByID := map[string]uint64{}
	for _, record := range slices.Concat(confirmed, s.device.Pending) {
		if record.ClientID == s.device.ClientID {
			digestByID[record.ID] = s.computeDigest(&record)
		}
	}
	digests := slices.Clone(s.digests)
	for _, id := range slices.Collect(s.shown.listRanges().all())[len(digests):] {
		digests = append(digests, digestByID[id])
	}
	if sumDigests(digests) == s.digestSum {
		s.digests = digests
	}
	return s.rollBack(len(s.digests))
}

// computeDigest identifies a version of an own event.
func (s *step) computeDigest(record *eventlog.Record) uint64 {
	topics := record.Topics
	if record.Seq != 0 && !s.IsLocal && !record.ConflictKeys.IsWholeStore() && s.device.FindOwnTopics != nil {
		topics = s.device.FindOwnTopics(record.Seq)
	}
	return eventlog.HashEvent(0, record.Bytes, topics)
}

func sumDigests(digests []uint64) (sum uint64) {
	for _, digest := range digests {
		sum += digest
	}
	return sum
}

// rollBack retracts the shown events after the first keptCount, if there are any.
func (s *step) rollBack(keptCount int) bool {
	if keptCount == s.shown.idCount {
		return true
	}
	s.digests, s.shownRecords = s.digests[:keptCount], nil
	s.digestSum = sumDigests(s.digests)
	retractedIDs := s.shown.truncate(keptCount)
	return planted.IsActive(planted.OmitRollback) || s.emit(Message{Kind: Rollback, EventIDs: retractedIDs})
}

func (s *step) confirm(record *eventlog.Record) bool {
	// The log may have the event under the former client ID, or under that of a copy of the storage.
	isOpen := s.open.containsID(record.ID) && (record.ClientID == s.device.ClientID || (s.device.IsCopyable != nil && s.device.IsCopyable(record.ID)))
	// An event that was shown needs its final message, even if its replacement has left the filter.
	isMatch := isOpen || s.filter.Matches(&record.Event)
	switch {
	case isOpen && len(s.digests) > 0 && s.digests[0] == s.computeDigest(record):
		s.shown.removeID(record.ID)
		s.digestSum -= s.digests[0]
		s.digests, s.shownRecords = s.digests[1:], nil
	case isMatch:
		if !s.rollBack(0) {
			return false
		}
	}
	if isOpen {
		s.open.removeID(record.ID)
	}
	if s.IsLocal {
		s.Confirmed = eventlog.AdvanceLocalCursor(s.Confirmed, record)
	} else {
		s.Confirmed = s.Confirmed.Advance(record.Bytes, 1)
	}
	if !isMatch {
		s.hasSkipped = true
		return true
	}
	return s.emit(Message{Kind: Confirmed, Event: record.Event})
}

func (s *step) showPending() bool {
	pending, keptCount := s.device.Pending, 0
	if count := len(s.shownRecords); count > 0 && count <= len(pending) && slices.EqualFunc(s.shownRecords, pending[:count], areVersionsEqual) {
		pending, keptCount = pending[count:], len(s.digests)
	}
	s.shownRecords = nil
	for ; len(pending) > 0 && keptCount < len(s.digests); pending = pending[1:] {
		if s.filter.Matches(&pending[0].Event) {
			if s.computeDigest(&pending[0]) != s.digests[keptCount] {
				break
			}
			keptCount++
		}
	}
	if !s.rollBack(keptCount) || !s.reportDrops() {
		return false
	}
	for index := range pending {
		record := &pending[index]
		if !s.filter.Matches(&record.Event) {
			continue
		}
		digest := s.computeDigest(record)
		s.shown.appendID(record.ID)
		s.digests, s.digestSum = append(s.digests, digest), s.digestSum+digest
		if !s.open.containsID(record.ID) {
			s.open.appendID(record.ID)
		}
		if !s.emit(Message{Kind: Pending, Event: record.Event}) {
			return false
		}
	}
	s.shownRecords = s.device.Pending
	return true
}

// areVersionsEqual takes constant time for records that share their memory.
func areVersionsEqual(a, b eventlog.Record) bool {
	return bytes.Equal(a.Bytes, b.Bytes) && slices.Equal(a.Topics, b.Topics)
}

// reportDrops ends the open events that the device has resolved. The consumer is
// at the device's cursor, so it has already passed those that were confirmed.
func (s *step) reportDrops() bool {
	unsettled := newIDSet(s.device.Unsettled)
	for _, part := range slices.DeleteFunc(s.open.listRanges(), unsettled.containsRange) {
		// Unknown events stay open, so a search for each would be repeated at every step.
		if !slices.ContainsFunc(s.device.Drops, func(drop Drop) bool { return strings.HasPrefix(drop.EventID, part.Prefix) }) {
			continue
		}
		for id := range (IDList{part}).all() {
			if unsettled.containsID(id) {
				continue
			}
			index := slices.IndexFunc(s.device.Drops, func(drop Drop) bool { return drop.EventID == id })
			if index >= 0 && !s.endEvent(id, &s.device.Drops[index]) {
				return false
			}
		}
	}
	return true
}

// endEvent takes a nil drop for an event with an unknown outcome.
func (s *step) endEvent(id string, drop *Drop) bool {
	s.open.removeID(id)
	message := Message{Kind: Unknown, EventIDs: []string{id}}
	if drop != nil {
		if message.Kind, message.Reason = Dropped, drop.Reason; drop.Kind == syncstate.Refused {
			message.Kind = Refused
		}
	}
	return s.emit(message)
}

// ListUnknownIDs returns the open events of which device has no record, once Advance has reached its cursor.
// Another copy of the storage has committed them, or their drops are older than device.Drops.
func (p *Position) ListUnknownIDs(device *Device) []string {
	if device == nil || p.Confirmed != device.Cursor {
		return nil
	}
	unsettled := newIDSet(device.Unsettled)
	candidates := slices.DeleteFunc(p.open.listRanges(), unsettled.containsRange)
	return slices.DeleteFunc(slices.Collect(candidates.all()), unsettled.containsID)
}

// EndUnknownEvents yields the final messages for the result of ListUnknownIDs.
// drops holds those of the events that the server has a tombstone for.
func (p *Position) EndUnknownEvents(ids []string, drops []Drop) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		s, dropByID := step{Position: p, yield: yield}, map[string]*Drop{}
		for index := range drops {
			dropByID[drops[index].EventID] = &drops[index]
		}
		for _, id := range ids {
			if !s.endEvent(id, dropByID[id]) {
				return
			}
		}
	}
}
