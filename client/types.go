package client

import (
	"errors"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Event is an event as Commit, a Reducer and a RebaseFunc see it. A Reducer gets the
// sequence number from Transaction.GetSeq.
//
// Events and view values from the SDK are copies, which the app may keep and modify.
type Event struct {
	// ClientID and ID are set by Commit.
	ClientID, ID string
	Type         string
	// Data is JSON, delivered byte for byte.
	Data []byte
	// ConflictKeys is the conflict scope. Nil means the whole store, and an empty list no conflicts.
	ConflictKeys eventlog.Scope
	// Topics names up to 16 further subscriptions that receive the event, and needs non-nil ConflictKeys. A Reducer never gets it.
	Topics []string `json:",omitempty"`
}

// ToEvent returns event without its sequence number.
func ToEvent(event LogEvent) Event {
	return Event{event.ClientID, event.ID, event.Type, event.Data, event.ConflictKeys, event.Topics}
}

// ToLogEvent returns e as an unconfirmed LogEvent.
func (e Event) ToLogEvent() LogEvent {
	return LogEvent{ClientID: e.ClientID, ID: e.ID, Type: e.Type, Data: e.Data, ConflictKeys: e.ConflictKeys, Topics: e.Topics}
}

// Reducer applies one event to the view. It must be deterministic and have no other effects,
// because its runs on unconfirmed events are rolled back. An error discards its writes.
type Reducer = func(transaction Transaction, event *Event) error

// RebaseFunc decides what becomes of a pending event on top of view. It runs whenever earlier
// events change, always on the event as it was committed, and only its last result counts.
type RebaseFunc = func(view View, event *Event) Decision

type (
	// LogEvent is an event in an outcome, a stream or a page. It has the fields of Event, and
	// Seq: the sequence number, or 0 until the event is confirmed.
	LogEvent = eventlog.Event
	// Record is a LogEvent together with its canonical encoding.
	Record = eventlog.Record
	// Cursor is a position in the confirmed log: a sequence number (Seq) and a hash
	// of the events up to it. String returns its token.
	Cursor = eventlog.Cursor

	// View reads the key-value state, with Get(key), Scan(prefix, options...) and
	// Count(prefix, options...). It is valid only until the function that received it returns.
	View = syncstate.View
	// Transaction is a View with Set(key, value), Delete(key) and GetSeq(). GetSeq returns the
	// event's sequence number, and gives the event the whole store as its conflict scope.
	Transaction = syncstate.Transaction
	// Decision is the result of a RebaseFunc: see Keep, Replace and Drop.
	Decision = syncstate.Decision

	// Outcome is the final result of a commit: its Kind, the Event (the version in
	// the log, if it was confirmed), whether it IsReplaced, and the Reason for a drop.
	// A confirmed event has a Reason only if it counts in Status.StaleDecisionCount.
	Outcome = syncstate.Outcome
	// OutcomeKind is Confirmed, Dropped, Refused or Unresolved.
	OutcomeKind = syncstate.OutcomeKind
	// UnresolvedEvent is an Event of a lost history or a revoked topic, the Reason why it does not apply,
	// and the GroupID that it shares with the others of an atomic commit.
	UnresolvedEvent = syncstate.RecoveredEvent

	// Message is one element of a stream or a page: its Kind, an Event or EventIDs,
	// a Reason, and the Cursor that resumes after it. It can be encoded as JSON.
	Message = eventstream.Message
	// MessageKind classifies a Message.
	MessageKind = eventstream.Kind

	// ServerError is an error from a node, with its Code and Message.
	ServerError = syncstate.ServerError
	// ReducerError names the confirmed event (Seq) on which the Reducer failed.
	ReducerError = syncstate.ReducerError
)

// The final outcomes of a commit.
const (
	// Confirmed means that the event is in the log and durable on a majority.
	Confirmed = syncstate.Confirmed
	// Dropped means that the RebaseFunc withdrew the event.
	Dropped = syncstate.Dropped
	// Refused means that the device's own Reducer or RebaseFunc failed on the event,
	// or replaced it with an invalid one.
	Refused = syncstate.Refused
	// Unresolved means that the event was pending at a call of Recover and does not apply to
	// the new history. It has moved to Store.UnresolvedEvents, and may be confirmed from there.
	Unresolved = syncstate.Unresolved
)

// The kinds of messages in streams and pages.
const (
	// MessageConfirmed appends Event to the confirmed log. If the consumer holds
	// pending events, Event is the first of them, unchanged.
	MessageConfirmed = eventstream.Confirmed
	// MessagePending appends Event to the pending events.
	MessagePending = eventstream.Pending
	// MessageRollback retracts EventIDs, the last of the pending events.
	MessageRollback = eventstream.Rollback
	// MessageDropped reports that a retracted event will never be confirmed.
	MessageDropped = eventstream.Dropped
	// MessageRefused is MessageDropped for the outcome Refused.
	MessageRefused = eventstream.Refused
	// MessageUnknown ends a retracted event of which neither the storage nor the server has a record,
	// as after a restore of the device's file. Only another copy of the storage can still commit it.
	MessageUnknown = eventstream.Unknown
	// MessageProgress only advances the cursor, past events that the filter skipped.
	MessageProgress = eventstream.Progress
	// MessageCaughtUp reports that the stream has reached the server's head.
	MessageCaughtUp = eventstream.CaughtUp
	// MessageStale reports that newer events may exist that the stream cannot read
	// at the moment. MessageCaughtUp follows when it has recovered.
	MessageStale = eventstream.Stale
	// MessageReset retracts all events after a change of the Store's topics. The stream continues from the first event.
	MessageReset = eventstream.Reset
)

// Errors to test for with errors.Is.
var (
	// ErrInvalid marks a malformed event, option or cursor.
	ErrInvalid = eventlog.ErrInvalid
	// ErrTooLarge marks an event that exceeds a limit.
	ErrTooLarge = eventlog.ErrTooLarge
	// ErrHistoryMismatch marks a cursor that is not in the server's history; see Store.Recover.
	ErrHistoryMismatch = eventlog.ErrHistoryMismatch
	// ErrNotSubscribed marks a commit whose conflict scope is not within the Store's topics.
	ErrNotSubscribed = syncstate.ErrNotSubscribed
	// ErrCallback marks a panic of OnConfirmed or OnOutcome. The Store repeats the call.
	ErrCallback = errors.New("callback failed")
	// ErrClosed marks a call on a closed Store.
	ErrClosed = errors.New("store is closed")
	// ErrOffline marks a read that needs the server while the Store is offline.
	ErrOffline = errors.New("store is offline")
	// ErrStorage marks a failure of the local storage. Close the Store and open it again.
	ErrStorage = errors.New("local storage failed")
	// ErrLocked marks a storage file that another Store has open.
	ErrLocked = errors.New("storage is in use")
	// ErrTooManyPending marks a commit that would exceed Options.MaxPendingSize.
	ErrTooManyPending = errors.New("too many pending events")
)

// Keep leaves a pending event as it was committed.
func Keep() Decision { return Decision{} }

// Replace gives a pending event the Type, Data and ConflictKeys of replacement, and its Topics unless those are nil.
func Replace(replacement Event) Decision { return Decision{Replacement: new(replacement.ToLogEvent())} }

// Drop withdraws a pending event. Its Outcome carries reason.
func Drop(reason string) Decision { return Decision{IsDropped: true, Reason: reason} }
