package syncstate

import (
	"fmt"
	"iter"
	"time"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// View reads the key-value state that a Reducer builds. Callers must not modify
// the values, or keep the View after the function that received it returns.
type View interface {
	// Get returns the value of key.
	Get(key string) (value []byte, isFound bool)
	// Scan yields the keys that start with prefix, in ascending order of their bytes.
	Scan(prefix string, options ...ScanOption) iter.Seq2[string, []byte]
	// Count returns the number of keys that Scan would yield without a Limit, and does not read them.
	Count(prefix string, options ...ScanOption) int
}

// Transaction is a View that a Reducer can change.
type Transaction interface {
	View
	// Set stores value, which the caller must not modify afterwards.
	Set(key string, value []byte)
	Delete(key string)
	// GetSeq returns the sequence number of the event: 0 for a pending event in the app's view, and
	// the one that it is to get in a replay that decides an outcome. To make that exact, the call
	// gives the event the whole store as its conflict scope.
	GetSeq() uint64
}

// Reducer applies one event to the view. It must be deterministic and have no
// other effects: it also runs on unconfirmed events, and those runs are rolled
// back. The Seq field of such an event is 0. An error discards its writes for that event.
type Reducer func(transaction Transaction, event *eventlog.Event) error

// RebaseFunc decides what becomes of a pending event on top of view. It runs
// before the event is pushed and again whenever earlier events change, each time
// on the event as it was committed. Only the last result counts, so it must be
// deterministic and have no other effects.
type RebaseFunc func(view View, event *eventlog.Event) Decision

// Decision is the result of a RebaseFunc. The zero value keeps the event.
type Decision struct {
	// Replacement, if not nil, supplies a new Type, Data and ConflictKeys, and Topics unless those are nil.
	Replacement *eventlog.Event
	// IsDropped withdraws the event, for the given Reason.
	IsDropped bool
	Reason    string
}

// OutcomeKind classifies an Outcome.
type OutcomeKind string

// The final outcomes of a pending event.
const (
	Confirmed OutcomeKind = "confirmed"
	// Dropped means that the RebaseFunc withdrew the event.
	Dropped OutcomeKind = "dropped"
	// Refused means that the RebaseFunc replaced the event with an invalid one, that it
	// or the Reducer failed on the event, or that the token may not write its type.
	Refused OutcomeKind = "refused"
	// Unresolved means that the event was committed on a lost history and has moved to State.Recovered.
	Unresolved OutcomeKind = "unresolved"
)

// Outcome is the final result of a pending event.
type Outcome struct {
	Kind OutcomeKind
	// Event is the version in the log if Kind is Confirmed, and else the event as
	// it was committed.
	Event eventlog.Event
	// IsReplaced reports that the version in the log differs from the committed one.
	IsReplaced bool
	// Reason is empty for a confirmed event, unless its decision was stale; see checkDecision.
	Reason string
}

// Metadata is what a device stores with a pending event at its commit, and never
// sends. It is stored as JSON. A field that a storage lacks has its zero value.
type Metadata struct {
	// BaseSeq is the cursor of the view that the event was committed on, or nil if that is unknown.
	BaseSeq *uint64 `json:"base_seq,omitempty"`
	// GroupID is the ID of the first event of an atomic commit.
	GroupID string `json:"group_id,omitempty"`
	// RecoveryCount is the Recovery.Count of that view.
	RecoveryCount int `json:"recovery_count,omitempty"`
}

// Pending is a committed event whose outcome has not been reported.
type Pending struct {
	// Event is the event as the app committed it.
	Event eventlog.Event
	Metadata
	// Outcome is set if it is known but waits for that of an earlier event.
	Outcome *Outcome
}

// State is what a device stores.
type State struct {
	Cursor eventlog.Cursor
	// HeadSeq is the last confirmed event that the device had heard of. It may be 0.
	HeadSeq uint64
	// View is the reducer's state at Cursor. The Machine takes ownership of it. It may be nil.
	View *keyvalue.Table
	// Pending is in commit order.
	Pending []Pending
	// Recovery is nil unless the server has lost a history of this storage.
	Recovery *Recovery
	// Recovered is in commit order.
	Recovered []RecoveredEvent
	// Subscription is the active one, to which Cursor, View and Held belong. Nil is the whole store, in both fields.
	Subscription, RequestedSubscription *eventlog.Subscription
	// Held has the events up to Cursor that Subscription selects, if that is not nil. The Machine takes ownership of it.
	Held []eventlog.Record
}

// Checkpoint is a change to State that must be stored atomically. Losing the
// latest checkpoints is safe: the device receives the same events again.
type Checkpoint struct {
	Cursor eventlog.Cursor
	// ViewChanges lists each changed key once. It must not be modified.
	ViewChanges []keyvalue.Entry
	// ViewSize is the bytes of all keys and values after ViewChanges.
	ViewSize int
	// Outcomes are final and in commit order. Their events leave State.Pending.
	Outcomes []Outcome
	// DeferredOutcomes become the Pending.Outcome of their events. Each appears
	// again in Outcomes of this or a later checkpoint.
	DeferredOutcomes []Outcome
	// OwnEvents lists the newly confirmed events of this client.
	OwnEvents []OwnEvent
	// Recovery, if not nil, replaces State.Recovery. It must not be modified.
	Recovery *Recovery
	// RecoveredChanges apply to State.Recovered in order.
	RecoveredChanges []RecoveredChange
	// Subscription replaces State.Subscription if HasSwitched.
	HasSwitched  bool
	Subscription *eventlog.Subscription
	// HeldChanges apply to State.Held in order. One without Bytes removes the event with its Seq.
	HeldChanges []eventlog.Record
}

// Effects is the output of Machine.Flush.
type Effects struct {
	// Messages go to the node in order. They need not wait for the checkpoint.
	Messages []*wire.ClientMessage
	// Confirmed lists the newly confirmed events in order. It must not be modified.
	Confirmed []eventlog.Record
	// Checkpoint is nil if the stored state is unchanged.
	Checkpoint *Checkpoint
	// Err, if not nil, means that the caller must close the connection and reconnect.
	Err error
}

// Config configures a Machine.
type Config struct {
	StoreID, ClientID string
	// FormerClientID, if not empty, is another ID under which the log may hold pending events.
	FormerClientID string
	// IsCopyable, if not nil, reports whether a copy of the storage may push the event under
	// another client ID, so that eventID alone identifies it.
	IsCopyable func(eventID string) bool
	// Reduce may be nil: the view then stays as it is.
	Reduce Reducer
	// Rebase may be nil: every event is then kept.
	Rebase RebaseFunc
	// SkipEvent, if not nil, is asked whether to pass a confirmed event that Reduce
	// failed on. Otherwise the cursor stops before that event.
	SkipEvent func(event *eventlog.Event, err error) bool
	// GetTime, if not nil, measures the duration of replays; see replayUnlessPaused.
	GetTime func() time.Time
	// CanPush, if not nil, can delay the push of an event or its replacement, and so of all later ones, until another Flush.
	CanPush func(event *eventlog.Event) bool
	// InitialView is the view before the first event, from which a switch of the subscription starts.
	InitialView []keyvalue.Entry
	// DecodeCache may be nil.
	DecodeCache *decoding.Cache
}

// Status describes the progress of a Machine.
type Status struct {
	Cursor eventlog.Cursor
	// HeadSeq is the highest confirmed sequence number that a node has reported.
	HeadSeq      uint64
	PendingCount int
	// RecoveryCount is Recovery.Count. RecoveringCount counts the recovered events
	// among the pending ones, and UnresolvedCount the other recovered events.
	RecoveryCount, RecoveringCount, UnresolvedCount int
	// UnrecoverableCount counts the own events that neither the server nor the device has kept.
	UnrecoverableCount int
	// StaleDecisionCount counts the confirmed outcomes that have a Reason, and LastStaleReason is the latest.
	StaleDecisionCount int
	LastStaleReason    string
	// IsWelcomed reports that a node accepted the current connection.
	IsWelcomed bool
	// IsLive reports that catch-up has ended and that the node is in contact with
	// a majority of the replicas.
	IsLive bool
	// PushError is the reason why the last push was delayed, until an event is resolved.
	PushError error
	// Subscription is the active one. IsChangingSubscription reports that the requested one differs.
	Subscription           *eventlog.Subscription
	IsChangingSubscription bool
}

// ServerError is an Error or Restart message from a node.
type ServerError struct {
	Code, Message string
	RetryAfterMs  uint32
	RedirectURL   string
	// ForbiddenTopics lists the names of a subscription that the token does not permit.
	ForbiddenTopics []string
}

func (e *ServerError) Error() string { return fmt.Sprintf("server error %s: %s", e.Code, e.Message) }

// Is makes errors.Is match eventlog.ErrHistoryMismatch.
func (e *ServerError) Is(target error) bool {
	return target == eventlog.ErrHistoryMismatch && e.Code == wire.CodeHistoryMismatch
}

// ReducerError reports the confirmed event that the Reducer failed on.
type ReducerError struct {
	Seq uint64
	Err error
}

func (e *ReducerError) Error() string { return fmt.Sprintf("reduce event seq %d: %v", e.Seq, e.Err) }

func (e *ReducerError) Unwrap() error { return e.Err }
