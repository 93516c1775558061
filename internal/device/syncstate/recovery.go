package syncstate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ErrAwaitingRecovery marks a recovered event that waits for the lost events of other devices.
var ErrAwaitingRecovery = errors.New("waiting for other devices to recover")

// A new commit waits behind a recovered event for Config.RecoveryTimeout divided by
// blockTimeoutDivisor, or for minBlockTimeout if that is longer.
const (
	minBlockTimeout     = time.Hour
	blockTimeoutDivisor = 24
)

// Recovery is what a device knows of the history that the server has lost. Its
// recovered events are the pending ones without a BaseSeq. It is stored as JSON.
type Recovery struct {
	// StartTime is when Config.RecoveryTimeout began.
	StartTime time.Time `json:"start_time"`
	// BlockTime is when a waiting event first blocked a commit that was made after StartTime.
	// It is cleared once no recovered event is pending.
	BlockTime time.Time `json:"block_time,omitzero"`
	// Anchor is the position in the old history after which Awaited is complete. It
	// is nil once the new history has passed through it.
	Anchor *eventlog.Cursor `json:"anchor,omitempty"`
	// Awaited lists the events that the new history has not shown yet.
	Awaited []AwaitedEvent `json:"awaited,omitempty"`
	// Discarded counts the own events that the device has not retained and the new history has not shown yet.
	Discarded EventRange `json:"discarded"`
	// HasReachedHead reports that the device has read the new history to its end.
	HasReachedHead bool `json:"has_reached_head,omitempty"`
}

// AwaitedEvent is another client's event that preceded the recovered event DependentID.
type AwaitedEvent struct {
	ClientID    string `json:"client_id"`
	ID          string `json:"id"`
	DependentID string `json:"dependent_id"`
	// IsLater reports that it followed DependentID, the snapshot's last event or "", and so
	// precedes only the events that later snapshots add.
	IsLater bool `json:"is_later,omitempty"`
}

// EventRange counts a client's events from FirstSeq to LastSeq.
type EventRange struct {
	FirstSeq   uint64 `json:"first_seq"`
	LastSeq    uint64 `json:"last_seq"`
	EventCount int    `json:"event_count"`
}

// Merge returns a range with the events of both.
func (r EventRange) Merge(other EventRange) EventRange {
	switch {
	case r.EventCount == 0:
		return other
	case other.EventCount == 0:
		return r
	}
	return EventRange{min(r.FirstSeq, other.FirstSeq), max(r.LastSeq, other.LastSeq), r.EventCount + other.EventCount}
}

// OwnEvent is a confirmed event of this client.
type OwnEvent struct {
	Seq     uint64
	Record  []byte
	GroupID string
	// IsFromOtherStorage is not stored. It reports that the event was never pending here, so GroupID is unknown.
	IsFromOtherStorage bool
}

type eventIdentity struct{ clientID, id string }

// recoveryProgress compares the new history with a Recovery.
type recoveryProgress struct {
	Recovery
	// isMissing holds the events of Awaited that have not arrived since it was last updated.
	isMissing map[eventIdentity]bool
	// dependentPosition caches findDependentPosition until Awaited changes.
	dependentPosition *int
	hasChanged        bool
}

func newRecoveryProgress(recovery *Recovery) *recoveryProgress {
	if recovery == nil {
		return nil
	}
	r := &recoveryProgress{Recovery: *recovery, isMissing: map[eventIdentity]bool{}}
	for _, awaited := range r.Awaited {
		r.isMissing[eventIdentity{awaited.ClientID, awaited.ID}] = true
	}
	return r
}

// IsOwnClient reports whether this device has committed under clientID.
func (m *Machine) IsOwnClient(clientID string) bool {
	return clientID == m.config.ClientID || clientID == m.config.FormerClientID
}

// observeConfirmed runs before record resolves a pending event.
func (m *Machine) observeConfirmed(record *eventlog.Record) {
	r := m.recovery
	if !m.IsOwnClient(record.ClientID) {
		if identity := (eventIdentity{record.ClientID, record.ID}); r != nil && r.isMissing[identity] {
			delete(r.isMissing, identity)
			r.hasChanged = true
		}
		return
	}
	if m.findUnresolved(record.ClientID, record.ID) != nil {
		// The discarded events preceded every pending one, so later own events are another storage's.
		if r != nil && r.Discarded.LastSeq > record.Seq {
			r.Discarded.LastSeq, r.hasChanged = record.Seq, true
		}
		return
	}
	m.ownEvents = append(m.ownEvents, OwnEvent{Seq: record.Seq, Record: bytes.Clone(record.Bytes), IsFromOtherStorage: true})
	if r != nil && r.Discarded.EventCount > 0 && r.Discarded.FirstSeq <= record.Seq && record.Seq <= r.Discarded.LastSeq {
		r.Discarded.FirstSeq, r.hasChanged = record.Seq+1, true
		r.Discarded.EventCount--
	}
}

// checkAnchor looks for the anchor among the positions from start to the end of records.
func (r *recoveryProgress) checkAnchor(start eventlog.Cursor, records []eventlog.Record) {
	if r == nil || r.Anchor == nil || r.Anchor.Seq < start.Seq || r.Anchor.Seq > start.Seq+uint64(len(records)) {
		return
	}
	for _, record := range records[:r.Anchor.Seq-start.Seq] {
		start = start.Advance(record.Bytes, 1)
	}
	if start == *r.Anchor {
		r.Anchor, r.hasChanged = nil, true
	}
}

// takeRecovery returns the state of the recovery if it has changed.
func (m *Machine) takeRecovery(now time.Time) *Recovery {
	r := m.recovery
	if r == nil {
		return nil
	}
	if m.hasBeenLive && !r.HasReachedHead {
		r.HasReachedHead, r.hasChanged = true, true
	}
	if !r.BlockTime.IsZero() && !slices.ContainsFunc(m.pending.events, (*pendingEvent).isRecovered) {
		r.BlockTime, r.hasChanged = time.Time{}, true
	}
	// Until the timeout, a later snapshot may add events that must wait.
	if r.isAwaiting() && !m.isRecoveredEventNext() && !now.Before(r.StartTime.Add(m.config.RecoveryTimeout)) {
		r.Anchor, r.Awaited, r.isMissing, r.hasChanged = nil, nil, nil, true
	}
	if !r.hasChanged {
		return nil
	}
	r.hasChanged, r.dependentPosition = false, nil
	r.Awaited = slices.DeleteFunc(slices.Clone(r.Awaited), func(awaited AwaitedEvent) bool {
		return !r.isMissing[eventIdentity{awaited.ClientID, awaited.ID}]
	})
	return new(r.Recovery)
}

func (r *recoveryProgress) isAwaiting() bool { return r.Anchor != nil || len(r.Awaited) > 0 }

func (p *pendingEvent) isRecovered() bool { return p.metadata.BaseSeq == nil }

func (m *Machine) isRecoveredEventNext() bool {
	return len(m.pending.events) > 0 && m.pending.events[0].isRecovered()
}

// findDependentPosition returns the first position of a pending event that an awaited one has preceded.
func (r *recoveryProgress) findDependentPosition(pending *pendingList) int {
	if r.dependentPosition == nil {
		first := math.MaxInt
		for _, awaited := range r.Awaited {
			if dependent := pending.byID[awaited.DependentID]; dependent == nil {
				first = 0
			} else if awaited.IsLater {
				first = min(first, dependent.position+1)
			} else {
				first = min(first, dependent.position)
			}
		}
		r.dependentPosition = &first
	}
	return *r.dependentPosition
}

func (r *recoveryProgress) countUnrecoverable() int {
	if r == nil || !r.HasReachedHead {
		return 0
	}
	return r.Discarded.EventCount
}

// holdVersion reports whether result must not be sent yet: it withdraws, replaces or
// ignores a recovered event, and the log may still lack an event that preceded it.
func (m *Machine) holdVersion(now time.Time, pending *pendingEvent, result *version) bool {
	r := m.recovery
	if r == nil || !pending.isRecovered() || (!result.isIgnored && bytes.Equal(result.record.Bytes, pending.original.Bytes)) {
		return false
	}
	if r.Anchor == nil && pending.position < r.findDependentPosition(&m.pending) {
		return false
	}
	deadline := m.updateRecoveryDeadline(now)
	if !now.Before(deadline) {
		return false
	}
	m.setDeadline(deadline)
	err := fmt.Errorf("%w until %s, because event %q does not apply to the log (%s)", ErrAwaitingRecovery,
		deadline.UTC().Format(time.RFC3339), pending.original.ID, cmp.Or(result.dropReason, "it would be replaced or have no effect"))
	// A new error value would announce a change of the status at every flush.
	if m.pushError == nil || m.pushError.Error() != err.Error() {
		m.pushError = err
	}
	return true
}

// updateRecoveryDeadline returns the end of the wait of a held event, which new commits shorten.
func (m *Machine) updateRecoveryDeadline(now time.Time) time.Time {
	r, timeout := m.recovery, m.config.RecoveryTimeout
	if r.BlockTime.IsZero() && m.pending.events[len(m.pending.events)-1].metadata.BaseSeq != nil {
		r.BlockTime, r.hasChanged = now.Round(0), true
	}
	if !r.BlockTime.IsZero() {
		timeout = min(timeout, r.BlockTime.Sub(r.StartTime)+max(minBlockTimeout, timeout/blockTimeoutDivisor))
	}
	return r.StartTime.Add(timeout)
}

// holdGroup reports whether holdVersion applies to any of members, whose versions are results.
func (m *Machine) holdGroup(now time.Time, members group, results []version) bool {
	for index, member := range members {
		if m.holdVersion(now, member, &results[index]) {
			return true
		}
	}
	return false
}

// holdReplay ends the connection if a sent version must be held. Nothing else
// takes a chain out of the rebase queue without deciding its events.
func (m *Machine) holdReplay(now time.Time) bool {
	isHeld := m.recovery != nil && slices.ContainsFunc(m.pending.events[:m.findUnsentIndex()], func(pending *pendingEvent) bool {
		return pending.sent != nil && m.holdVersion(now, pending, pending.sent)
	})
	if isHeld {
		m.failChain(now, maxRetryDelay)
		m.effects.Err = m.pushError
	}
	return isHeld
}

// DescribeHistory returns the Recovery for a new storage. retained holds the
// confirmed events from the position start to the cursor. lastOwnID is that of the
// client's last confirmed event that the snapshot has, or "".
func (m *Machine) DescribeHistory(start eventlog.Cursor, retained []eventlog.Record, lastOwnID string, discarded EventRange) Recovery {
	recovery := Recovery{Anchor: &start, Discarded: discarded}
	var dependentID string
	for _, pending := range slices.Backward(m.pending.events) {
		dependentID = pending.original.ID
		if base := pending.metadata.BaseSeq; base != nil && *base > m.cursor.Seq {
			// The events up to base are unknown, so no history must match.
			recovery.Anchor = &eventlog.Cursor{Seq: *base}
		}
	}
	isLater := dependentID == ""
	if isLater {
		dependentID = lastOwnID
	}
	// No event stands for another, because an HTTP writer may push its own again in any order.
	for _, record := range slices.Backward(retained) {
		if m.IsOwnClient(record.ClientID) {
			dependentID, isLater = record.ID, false
		} else {
			recovery.Awaited = append(recovery.Awaited, AwaitedEvent{record.ClientID, record.ID, dependentID, isLater})
		}
	}
	slices.Reverse(recovery.Awaited)
	if r := m.recovery; r != nil {
		// An earlier recovery may be unfinished.
		if slices.ContainsFunc(m.pending.events, (*pendingEvent).isRecovered) {
			recovery.Anchor, recovery.Awaited = cmp.Or(r.Anchor, recovery.Anchor), slices.Concat(r.Awaited, recovery.Awaited)
		}
		recovery.Discarded = r.Discarded.Merge(discarded)
	}
	if recovery.Anchor.Seq == 0 {
		recovery.Anchor = nil
	}
	return recovery
}
