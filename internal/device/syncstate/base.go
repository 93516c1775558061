package syncstate

import (
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A live connection may lack events that the device has seen before for maxBaseMissCount
// intervals. A node that is cut off reports so much sooner. Counting intervals keeps a
// suspension of the device from using up that time.
const (
	baseCheckInterval = 10 * time.Second
	maxBaseMissCount  = 6
)

// hasReachedBase reports whether the confirmed view is as recent as the one that
// pending was committed on. The server checks a replay only within the event's
// scope, so it would accept a decision that an older view has caused.
func (m *Machine) hasReachedBase(pending *pendingEvent) bool {
	if pending.metadata.BaseSeq == nil || pending.isFromLostHistory {
		return m.hasBeenLive
	}
	return m.cursor.Seq >= *pending.metadata.BaseSeq
}

// checkBase detects a log that was restored to a position between the stored
// cursor and the base of a pending event, which the handshake cannot notice.
func (m *Machine) checkBase(now time.Time) {
	c, index := &m.connection, m.findUnsentIndex()
	if !c.isLive() || m.headSeq > m.cursor.Seq || index == len(m.pending.events) || m.hasReachedBase(m.pending.events[index]) {
		c.baseCheckTime, c.baseMissCount = time.Time{}, 0
		return
	}
	if c.baseCheckTime.IsZero() {
		c.baseCheckTime = now.Add(baseCheckInterval)
	} else if !now.Before(c.baseCheckTime) {
		c.baseCheckTime, c.baseMissCount = now.Add(baseCheckInterval), c.baseMissCount+1
	}
	if c.baseMissCount < maxBaseMissCount {
		m.setDeadline(c.baseCheckTime)
		return
	}
	pending := m.pending.events[index]
	m.effects.Err = fmt.Errorf("event %q was committed at seq %d, but the log ends at seq %d: %w",
		pending.original.ID, *pending.metadata.BaseSeq, m.cursor.Seq, eventlog.ErrHistoryMismatch)
}
