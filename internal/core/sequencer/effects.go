package sequencer

import (
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// Origin identifies a device connection or an append request in the cluster.
type Origin struct {
	// NodeID is the node that holds the connection or the request.
	NodeID uint64
	// ID is unique among that node's connections and requests, across restarts too.
	ID uint64
}

// AppendRequest is an atomic push that cannot replay tentative events: an HTTP
// push or one block of an import. The caller has validated every event.
type AppendRequest struct {
	// Records holds the events of a push. It is empty for an import.
	Records []byte
	// TopicLists has a list for each of Records, or is empty if they have no topics.
	TopicLists []byte
	// BaseSeq is the last event that the author of a push replayed.
	BaseSeq uint64
	// Import holds the events of an import, usually compressed. They commit only if
	// Import.Start is the head, counting proposed commits, so blocks can be pipelined.
	Import *eventlog.Block
	// Summary, in a restore, is an encoded storage.Summary. The leader proposes it without the Sequencer.
	Summary []byte
	// WaitForTurn delays a rejection until the request is at the front of the queue.
	WaitForTurn bool
	// Turn is the token from such a rejection.
	Turn string
	// RequiresTurn admits the push only if Turn is valid.
	RequiresTurn bool
	// Refusal, if not empty, is the reason why Records holds tombstones for forbidden events.
	Refusal string
	// MapVersion names the placement map whose schemas the events have passed, or is 0 if none applies.
	MapVersion uint64
	// IsLookup commits nothing: the result is AppendDuplicate, or else AppendRefused with the code of StoreRefusal, if any.
	IsLookup bool
	// StoreRefusal is set by the leader. It does not apply to a request with duplicates, whose author must learn their outcomes.
	StoreRefusal Refusal
	// ChecksCut refuses a BaseSeq beyond the store's cut. IsRestore exempts the request from recording that cut.
	// The leader handles both before a Sequencer gets the request.
	ChecksCut, IsRestore bool
	// StoreGeneration, unless it is 0, makes the leader refuse the request in any other generation.
	StoreGeneration eventlog.StoreGeneration
	// OnReceipt is an optional backend.ReceiptFunc. It stays on the node that submits the request.
	OnReceipt func(Receipt)
}

// Receipt says how far a push has come when it no longer waits for a loop, a disk or replication.
type Receipt uint8

const (
	// ReceiptLost means that the push had no leader, or has lost it.
	ReceiptLost Receipt = iota
	// ReceiptSequenced means that the leader has queued or answered the push without a commit.
	ReceiptSequenced
	// ReceiptCommitted means that the push has waited for a commit of its store.
	ReceiptCommitted
)

// Refusal says why a store accepts no new events for now. The zero value accepts them.
type Refusal struct {
	// Code is one of the codes in package wire.
	Code, Message string
}

// AppendStatus is the result code of an AppendRequest.
type AppendStatus int

// Only AppendCommitted changes the store.
const (
	// AppendCommitted means that the events are durable, from AppendResult.FirstSeq.
	AppendCommitted AppendStatus = iota
	// AppendDuplicate means that some IDs have outcomes, listed in Duplicates. The
	// caller compares their content and submits the other events again.
	AppendDuplicate
	// AppendServerAhead means that the author must replay on a later head.
	AppendServerAhead
	// AppendBaseUnknown means that the base is beyond this leader's head. It is a
	// history mismatch only if a fresh read of the head agrees.
	AppendBaseUnknown
	// AppendInvalid means that the request is malformed; see Message.
	AppendInvalid
	// AppendUnavailable means that the store is overloaded or its index is unreadable.
	AppendUnavailable
	// AppendTurnInvalid means that a request with RequiresTurn holds no turn.
	AppendTurnInvalid
	// AppendRefused has the Code and the Message of AppendRequest.StoreRefusal.
	AppendRefused
	// AppendBaseBeyondCut refuses a request with ChecksCut. AppendResult.HeadSeq is the cut.
	AppendBaseBeyondCut
)

// Duplicate is the outcome of event Index of an AppendRequest.
type Duplicate struct {
	Index   int
	Outcome eventlog.Outcome
}

// AppendResult answers an AppendRequest.
type AppendResult struct {
	Status     AppendStatus
	FirstSeq   uint64
	HeadSeq    uint64
	Turn       string
	Duplicates []Duplicate
	Code       string
	Message    string
	// StoreGeneration is that of the sequence numbers in Duplicates. The Sequencer does not set it.
	StoreGeneration eventlog.StoreGeneration
}

// Message is addressed to one device connection.
type Message struct {
	To      Origin
	Message *wire.ServerMessage
}

// Reply is addressed to one append request.
type Reply struct {
	To     Origin
	Result AppendResult
}

// Effects is the output of Sequencer.Flush. Update, Messages and Replies describe
// confirmed or explicitly tentative state, so the caller sends them at once, in that order.
type Effects struct {
	// Commits must be proposed in order. The caller calls Confirm for each one that
	// is applied, and discards the Sequencer if one is lost.
	Commits []eventlog.Commit
	// Update goes to every subscriber of the store. It is nil if nothing changed.
	Update   *wire.Update
	Messages []Message
	Replies  []Reply
	// Lookup, if not nil, must be answered from the applied state, on any goroutine. CompleteLookup follows.
	Lookup *lookup.Batch
}

// flushOutput collects the results of the next Flush.
type flushOutput struct {
	effects  Effects
	deadline time.Time
}

func (o *flushOutput) setDeadline(at time.Time) { o.deadline = deadline.Earliest(o.deadline, at) }
