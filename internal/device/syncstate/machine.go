// Package syncstate is the sync state machine of a device.
//
// It holds a prefix of the confirmed log as a cursor and a view, and the pending
// events as they were committed. Those are replayed in two ways, each from the
// original: on the confirmed view for the app, and on the confirmed view plus the
// rebase queue for the server. The app never sees the second.
//
// The package does no I/O and reads no clock but Config.GetTime. A Machine is not
// safe for concurrent use.
package syncstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Machine synchronizes one store on one device.
type Machine struct {
	config Config

	cursor, checkpointCursor, failedCursor eventlog.Cursor
	// confirmed holds the writes since the last checkpoint, on top of the rest.
	confirmed *layer
	pending   pendingList

	local   *localView
	scratch scratchView

	// recovery and topics may be nil.
	recovery *recoveryProgress
	topics   *topicState
	// ownEvents belongs to the next checkpoint.
	ownEvents   []OwnEvent
	hasBeenLive bool

	staleDecisionCount int
	lastStaleReason    string

	connection connection
	headSeq    uint64
	pushError  error
	deadline   time.Time
	effects    Effects
	// lastBatchSize is the capacity that the next Effects.Confirmed starts with.
	lastBatchSize int
}

// connection is the state that ends with a connection.
type connection struct {
	isWelcomed, isCurrent bool
	excerpts              excerptState
	lookup                topicLookup
	decoder               decoding.Decoder
	queue                 tentative.Queue
	// overlap replaces queue until the connection has reached the cursor, and is nil from then on; see Attach.
	overlap *tentative.Queue
	// incompleteGroup holds the received events after the cursor; see holdIncompleteGroup.
	incompleteGroup []eventlog.Record
	// isPaused stops the node's blocks; see PauseCatchUp.
	isPaused bool
	// waitStartTime is when the device began to wait for announced data, or zero.
	waitStartTime time.Time
	// baseCheckTime is zero unless it waits for the base of a pending event; see checkBase.
	baseCheckTime time.Time
	baseMissCount int
	// retriedCursor is where the unresolved events were last retried.
	retriedCursor eventlog.Cursor
	chain         chain
}

// isInStep reports whether the connection delivers live updates.
func (c *connection) isInStep() bool { return c.queue.Term != 0 || c.excerpts.isLive }

func (c *connection) isLive() bool { return c.isInStep() && c.isCurrent }

// New returns a disconnected Machine. A zero state.Cursor is the start of the log.
func New(config Config, state State) *Machine {
	if state.Cursor == (eventlog.Cursor{}) {
		state.Cursor = state.Subscription.MaskCursor(eventlog.StartCursor(config.StoreID))
	}
	if state.View == nil {
		state.View = new(keyvalue.Table)
	}
	m := &Machine{
		config: config, cursor: state.Cursor, checkpointCursor: state.Cursor, headSeq: max(state.HeadSeq, state.Cursor.Seq),
		confirmed: &layer{stored: state.View},
	}
	m.local, m.scratch.base = newLocalView(m.confirmed), m.confirmed
	m.loadTopics(&state)
	m.loadRecovery(&state)
	for _, pending := range state.Pending {
		m.addPending(pending)
	}
	return m
}

// Commit adds a valid event that is already durable to the pending events.
func (m *Machine) Commit(event eventlog.Event) { m.CommitToGroup(event, "") }

// CommitToGroup is Commit with a Metadata.GroupID. No other call may come between those for one group.
func (m *Machine) CommitToGroup(event eventlog.Event, groupID string) {
	m.CommitWithMetadata(event, Metadata{BaseSeq: new(m.cursor.Seq), GroupID: groupID, RecoveryCount: m.Status().RecoveryCount})
}

// CommitWithMetadata is CommitToGroup for an event that may have been committed on an earlier view.
func (m *Machine) CommitWithMetadata(event eventlog.Event, metadata Metadata) {
	m.addPending(Pending{Event: event, Metadata: metadata})
}

// Disconnect forgets the connection. Pending events stay pending.
func (m *Machine) Disconnect() {
	m.endChain()
	m.scratch.reset()
	m.connection, m.effects.Messages, m.deadline = connection{chain: chain{window: m.connection.chain.window.newSuccessor()}}, nil, time.Time{}
}

func (m *Machine) send(message *wire.ClientMessage) {
	m.effects.Messages = append(m.effects.Messages, message)
}

// Flush does the work that the inputs since the last call require, once for all of them.
func (m *Machine) Flush(now time.Time) Effects {
	m.deadline = time.Time{}
	m.advanceConnection(now)
	m.effects.Checkpoint = m.takeCheckpoint()
	effects := m.effects
	m.effects, m.lastBatchSize = Effects{}, min(len(effects.Confirmed), 64)
	return effects
}

// advanceConnection pushes, answers the offer and checks the timeouts.
func (m *Machine) advanceConnection(now time.Time) {
	if !m.hasBeenLive && m.connection.isLive() && m.connection.lookup.request == nil {
		m.recordFirstLive()
	}
	if m.connection.isWelcomed && m.isConnectionOutdated() {
		m.effects.Err = ErrSubscriptionChanged
	} else if m.connection.isWelcomed {
		if m.connection.overlap == nil && m.connection.excerpts.backfill == nil && m.connection.lookup.request == nil {
			m.retryUnresolved(now)
			m.advanceChain(now)
			m.releaseUnresolvedKeys(now)
		}
		m.checkDelivery(now)
		m.checkBase(now)
	}
}

// recordFirstLive follows the first catch-up, which has shown what earlier processes have committed.
func (m *Machine) recordFirstLive() {
	m.hasBeenLive = true
	for _, pending := range m.pending.events {
		pending.hasOtherTopics = pending.wasSent
	}
	if m.topics != nil {
		m.topics.isTargetStale = true
	}
}

// TakeConfirmed returns Effects.Confirmed ahead of the next Flush, which omits them. Between two
// blocks it saves joining their records, which devices with one DecodeCache would each copy.
func (m *Machine) TakeConfirmed() (confirmed []eventlog.Record) {
	confirmed, m.effects.Confirmed = m.effects.Confirmed, nil
	return confirmed
}

// Deadline returns when Flush must be called without further input, or the zero time.
func (m *Machine) Deadline() time.Time { return m.deadline }

func (m *Machine) setDeadline(at time.Time) { m.deadline = deadline.Earliest(m.deadline, at) }

func (m *Machine) takeCheckpoint() *Checkpoint {
	outcomes, deferred := m.pending.takeOutcomes(m.getReportableSeq())
	recovery, recoveredChanges := m.takeRecoveryChanges()
	hasSwitched := m.topics != nil && m.topics.hasSwitched
	if m.cursor == m.checkpointCursor && !hasSwitched && len(outcomes) == 0 && len(deferred) == 0 && recovery == nil && len(recoveredChanges) == 0 {
		return nil
	}
	m.checkpointCursor = m.cursor
	changes := m.confirmed.mergeIntoStored()
	checkpoint := &Checkpoint{
		Cursor: m.cursor, ViewChanges: changes, ViewSize: m.confirmed.stored.Size(), Outcomes: outcomes, DeferredOutcomes: deferred,
		OwnEvents: m.ownEvents, Recovery: recovery, RecoveredChanges: recoveredChanges,
	}
	if t := m.topics; t != nil {
		checkpoint.HasSwitched, checkpoint.Subscription, checkpoint.HeldChanges = hasSwitched, t.active, t.heldChanges
		t.hasSwitched, t.heldChanges = false, nil
	}
	m.ownEvents = nil
	return checkpoint
}

// ConfirmedView returns the state at the cursor. It is valid until the next input.
func (m *Machine) ConfirmedView() View { return m.confirmed }

// View returns the confirmed state plus the effects of PendingEvents. It is
// valid until the next input.
func (m *Machine) View() View {
	m.local.update(&m.pending, m.replayGroup)
	return &m.local.top
}

// PendingEvents returns the pending events as replayed on the confirmed log,
// without those that the replay drops. The caller must not modify the result.
func (m *Machine) PendingEvents() []eventlog.Record {
	if m.local.update(&m.pending, m.replayGroup); m.local.records == nil {
		m.local.records = group(m.pending.events).appendLocalRecords(nil)
	}
	return slices.Clip(m.local.records)
}

// Status returns the current progress.
func (m *Machine) Status() Status {
	status := Status{
		Cursor: m.cursor, HeadSeq: m.headSeq, PendingCount: len(m.pending.events), PushError: cmp.Or(m.pushError, m.connection.chain.deferral.err),
		StaleDecisionCount: m.staleDecisionCount, LastStaleReason: m.lastStaleReason,
		IsWelcomed: m.connection.isWelcomed, IsLive: m.connection.isLive(),
	}
	m.recovery.describe(&status)
	if t := m.topics; t != nil {
		status.Subscription, status.IsChangingSubscription = t.active, !t.active.Equal(t.requested)
	}
	return status
}
