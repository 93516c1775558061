// Package backend defines how the client-facing servers reach a store, wherever
// its leader and replicas are. Implementations are safe for concurrent use.
package backend

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

var (
	// ErrUnavailable means that the store has no reachable leader or replica. The
	// outcome of an append is unknown.
	ErrUnavailable = errors.New("store unavailable")
	// ErrPartitionReset means that an operator has reset the store's partition, or has changed the store's generation
	// during an interruption of a subscription. Either may have shortened its log.
	ErrPartitionReset = fmt.Errorf("an operator has reset its partition or restored it: %w", ErrUnavailable)
	// ErrGenerationChanged means that the store no longer has the generation that a request names. The request had no effect.
	ErrGenerationChanged = fmt.Errorf("a revival, a restore or an accepted loss has changed the store's generation: %w", ErrUnavailable)
	// ErrStoreDeleted means that an operator deleted the store.
	ErrStoreDeleted = errors.New("store deleted")
	// ErrNoReplica means that a read of this node's own replica found none.
	ErrNoReplica = errors.New("node has no replica of the store")
)

// Listener receives the live state of one store. Calls are sequential and must not block.
type Listener interface {
	// OnUpdate delivers the leader's updates in order and without gaps. The first
	// one, and the first after any interruption, has ResetTerm set: it confirms no
	// events, its head is at or after the previous head, and every open chain has ended.
	OnUpdate(update *wire.Update)
	// OnEpoch delivers the key for the heads of the updates, and the store's generation. It precedes the
	// first update. A later generation continues the log, unless ErrPartitionReset has preceded it.
	OnEpoch(key eventlog.EpochKey, generation eventlog.StoreGeneration)
	// OnMessage delivers a sequencer's message for one connection.
	OnMessage(connectionID uint64, message *wire.ServerMessage)
	// OnStatus reports nil while the leader has recent contact with a majority, and
	// else ErrUnavailable or ErrStoreDeleted. It is called on changes. After
	// ErrPartitionReset, the listener must discard its state and subscribe again.
	OnStatus(err error)
}

// Connection describes a device connection to the sequencer.
type Connection struct {
	// ID comes from Backend.NewConnectionID.
	ID       uint64
	ClientID string
	// RoundTrip is the latest measurement by heartbeat, or 0.
	RoundTrip time.Duration
	// MapVersion is as in sequencer.AppendRequest.
	MapVersion uint64
	// EpochLength is that of the epoch at whose end the message was read, or 0. Backend.Send sets it.
	EpochLength time.Duration
}

// ReceiptFunc is called at most once for a push. It must not block.
type ReceiptFunc = func(sequencer.Receipt)

// History is a fresh head of a store, with the state of its partition at that time.
type History struct {
	Head eventlog.Cursor
	// Generation is that of Head. Key changes at least whenever it does.
	Generation eventlog.StoreGeneration
	Key        eventlog.EpochKey
	// CutSeq, if not nil, is the last sequence number that has named the same event before a restore or an accepted loss.
	CutSeq *uint64
}

// Backend is the cluster as one node sees it.
type Backend interface {
	// Subscribe follows a store until cancel is called. A node has at most one
	// subscription for each store.
	Subscribe(storeID string, listener Listener) (cancel func())
	// NewConnectionID returns an ID that this node has not used before.
	NewConnectionID() uint64
	// Send forwards a Push or Replay that passed wire.ValidateMessage
	// to the leader of a subscribed store. It does not wait for the network, but may
	// call a Listener. Messages keep their order; a loss is followed by an update with ResetTerm.
	Send(storeID string, connection Connection, message *wire.ClientMessage, onReceipt ReceiptFunc)
	// FindLeaderID returns the last known leader of a store, or 0. It does not block.
	FindLeaderID(storeID string) uint64
	// Disconnect releases the leader's state for a connection that called Send.
	Disconnect(storeID string, connectionID uint64)
	// StartAppend submits request and returns a function that waits for its result.
	// Requests reach the leader in the order of the calls. Ending ctx withdraws a
	// request that waits for a turn.
	StartAppend(ctx context.Context, storeID string, request sequencer.AppendRequest) (wait func() (sequencer.AppendResult, error))
	// ReadHistory returns a head that includes every event acknowledged before the call.
	ReadHistory(ctx context.Context, storeID string) (History, error)
	// ReadLogHead is like ReadHistory, but fails with ErrGenerationChanged if the generation of log has ended.
	ReadLogHead(ctx context.Context, log eventlog.LogID) (eventlog.Cursor, error)
	// ReportLoss stops the store's partition, unless its epoch has changed: the log lacks a position at seq that is signed with key.
	ReportLoss(ctx context.Context, storeID string, seq uint64, key eventlog.EpochKey) error
	// ReadBlocks returns consecutive blocks, the first of which holds event
	// afterSeq+1. That event must be known to be confirmed: a lagging replica waits
	// or forwards. The result has at least one block and otherwise at most maxSize
	// bytes. Sealed blocks are returned whole and compressed, as they are stored.
	// ErrStoreDeleted and ErrGenerationChanged are always the leader's answer.
	ReadBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error)
}

// minPeerTransferRate is the rate in bytes per second that a request is expected to reach at least,
// from its node to the leader and on to a majority.
const minPeerTransferRate = 128 << 10

// ExtendTimeout returns the timeout of a request that carries size bytes. With a fixed timeout, a large
// push over a slow link would never be answered, and its retries would keep that link full.
func ExtendTimeout(timeout time.Duration, size int) time.Duration {
	return timeout + time.Duration(size/minPeerTransferRate)*time.Second
}
