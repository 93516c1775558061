// Package client is the Go SDK of Lineal. A Store is one device's copy of a
// shared event log: it accepts commits offline, syncs when it can, and keeps a
// key-value view up to date. A Reader reads a log without local state.
//
// The view is always the result of a prefix of the confirmed log followed by the
// device's pending events. Every commit gets one final outcome, in commit order.
// All methods are safe for concurrent use.
//
// A Store wraps the pure state machine of internal/device/syncstate in one mutex. One
// goroutine dials, reads and runs the callbacks. Socket writes and storage writes
// run on goroutines that exist only while there is work, so neither delays it.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
)

// Store is a device's copy of one event log.
type Store struct {
	options  Options
	endpoint *endpoint
	// database is nil for InMemory.
	database *sqliteDatabase
	idPrefix string
	// ctx ends when sync stops for good. Its cause is the reason.
	ctx       context.Context
	stop      context.CancelCauseFunc
	syncer    sync.WaitGroup
	saver     sync.WaitGroup
	closeOnce func() error

	mutex    sync.Mutex
	machine  *syncstate.Machine
	isClosed bool
	// machineStatus is the status after the last flush.
	machineStatus syncstate.Status
	// flushTimer fires at flushTime, or is stopped if that is zero.
	flushTimer *time.Timer
	flushTime  time.Time
	// undelivered holds the effects that wait for the callbacks.
	undelivered []syncstate.Effects
	// changed is closed by the next change. It is nil while nobody waits.
	changed chan struct{}

	commitCount uint64
	// pending holds the stored commits that OnOutcome has not seen, in order.
	pending     []*Receipt
	pendingSize int
	// unresolved lists the events that the storage holds as pending.
	unresolved eventstream.IDList
	drops      []eventstream.Drop

	retained retainedLog
	// streamBacklogs holds, for each live stream, the latest events that it has not read.
	streamBacklogs []*retainedLog
	// fetched holds the events that a read last had to get from the server.
	fetched retainedLog

	saveState
	syncState
}

// Open loads a store from its storage and starts to sync in the background. It
// does not wait for the network.
func Open(options Options) (*Store, error) {
	store, err := openStore(options)
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", options.StoreID, err)
	}
	return store, nil
}

func openStore(options Options) (*Store, error) {
	endpoint, err := newEndpoint(options.StoreID, options.Server)
	if err != nil {
		return nil, err
	}
	initial, err := newStoredState(&options)
	if err != nil {
		return nil, err
	}
	database, state, err := options.Storage.open(initial)
	if err != nil {
		return nil, err
	}
	if options.ClientID != "" && options.ClientID != state.clientID {
		err := fmt.Errorf("the storage belongs to client %q, not %q: %w", state.clientID, options.ClientID, ErrInvalid)
		return nil, errors.Join(err, database.close())
	}
	options.ClientID, options.Start = state.clientID, nil
	options.RetainedSize = cmp.Or(options.RetainedSize, defaultRetainedSize)
	options.MaxPendingSize = cmp.Or(options.MaxPendingSize, defaultMaxPendingSize)

	s := &Store{
		options: options, endpoint: endpoint, database: database, idPrefix: newRandomID() + ".",
		drops: state.drops, retained: state.retained,
	}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.closeOnce = sync.OnceValue(s.shutDown)
	s.savedSeq, s.catchUpStartSeq = state.Cursor.Seq, state.Cursor.Seq
	for _, pending := range state.Pending {
		receipt := s.newReceipt(&pending.Event)
		receipt.metadata = pending.Metadata
		s.pendingSize += len(receipt.record.Bytes)
		s.addPending(receipt)
	}
	s.machine = syncstate.New(syncstate.Config{
		StoreID: options.StoreID, ClientID: options.ClientID,
		Reduce: options.Reduce, Rebase: options.Rebase, SkipEvent: options.SkipEvent, DecodeCache: options.DecodeCache,
	}, state.State)
	s.machineStatus = s.machine.Status()
	s.isOffline = options.StartOffline || len(endpoint.urls) == 0
	s.wakeup = make(chan struct{}, 1)
	// Stored outcomes may be ready for OnOutcome without a connection.
	s.flush()
	s.syncer.Go(s.runSync)
	return s, nil
}

// newRandomID returns 72 random bits as 12 characters.
func newRandomID() string {
	var bits [9]byte
	_, _ = rand.Read(bits[:]) // It never returns an error.
	return base64.RawURLEncoding.EncodeToString(bits[:])
}

// ClientID returns the identity under which the store commits.
func (s *Store) ClientID() string { return s.options.ClientID }

// Close stops sync and saves a last checkpoint. Pending events stay in the
// storage for the next Open. It returns the storage's error, if there was one.
func (s *Store) Close() error { return s.closeOnce() }

func (s *Store) shutDown() error {
	s.mutex.Lock()
	s.isClosed = true
	s.stopSync(ErrClosed)
	s.mutex.Unlock()
	s.syncer.Wait()
	s.endpoint.close()
	return s.closeDatabase()
}

// Query calls query with the view of the confirmed and the pending events. Sync
// waits until query returns, and query must not call the Store.
func (s *Store) Query(query func(view View)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query(s.machine.View())
}

// QueryConfirmed is Query for the view of the confirmed events up to the cursor at.
func (s *Store) QueryConfirmed(query func(view View, at Cursor)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query(s.machine.ConfirmedView(), s.machineStatus.Cursor)
}

// flush takes the machine's effects. The caller holds the mutex.
func (s *Store) flush() {
	now := time.Now()
	effects := s.machine.Flush(now)
	if s.connection != nil {
		s.connection.send(effects.Messages...)
		if effects.Err != nil {
			s.connection.fail(effects.Err)
		}
	}
	status := s.machine.Status()
	if len(effects.Confirmed) > 0 {
		s.retainEvents(s.machineStatus.Cursor, status.Cursor, effects.Confirmed)
	}
	hasDelivery := len(effects.Confirmed) > 0 || effects.Checkpoint != nil
	if hasDelivery {
		s.undelivered = append(s.undelivered, effects)
	}
	if hasDelivery || status != s.machineStatus {
		if s.machineStatus = status; status.IsLive {
			s.catchUpStartSeq = status.Cursor.Seq
		}
		s.notifyChange()
	}

	// A deadline that moves later leaves the timer alone: an early flush is cheaper
	// than a timer update for every frame.
	deadline := s.machine.Deadline()
	if deadline.IsZero() || (!s.flushTime.IsZero() && !deadline.Before(s.flushTime)) {
		return
	}
	s.flushTime = deadline
	if s.flushTimer == nil {
		s.flushTimer = time.AfterFunc(deadline.Sub(now), s.flushAtDeadline)
	} else {
		s.flushTimer.Reset(deadline.Sub(now))
	}
}

func (s *Store) flushAtDeadline() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushTime = time.Time{}
	if s.connection != nil {
		s.flush()
	}
}

// deliverEffects runs the callbacks, and only then lets the checkpoint forget
// their outcomes. It runs on the sync goroutine, which holds the mutex before and
// after. Only Open and messages from a node cause such effects.
func (s *Store) deliverEffects() {
	for index := 0; index < len(s.undelivered); index++ {
		effects := s.undelivered[index]
		s.runCallbacks(&effects)
		if effects.Checkpoint != nil {
			s.resolveReceipts(effects.Checkpoint.Outcomes)
			s.addCheckpoint(effects.Checkpoint)
		}
	}
	clear(s.undelivered)
	s.undelivered = s.undelivered[:0]
}

func (s *Store) runCallbacks(effects *syncstate.Effects) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	if s.options.OnConfirmed != nil && len(effects.Confirmed) > 0 {
		s.options.OnConfirmed(effects.Confirmed)
	}
	if s.options.OnOutcome != nil && effects.Checkpoint != nil {
		for _, outcome := range effects.Checkpoint.Outcomes {
			s.options.OnOutcome(outcome)
		}
	}
}

func (s *Store) retainEvents(start, end Cursor, records []Record) {
	if s.options.RetainedSize < 0 && len(s.streamBacklogs) == 0 {
		s.retained = retainedLog{}
		return
	}
	batch := newConfirmedBatch(start, end, records)
	s.retained.add(batch, s.options.RetainedSize)
	for _, backlog := range s.streamBacklogs {
		backlog.add(batch, maxStreamBacklogSize)
	}
}

// RecoverySnapshot returns the Start for a new storage, with the same ClientID,
// after sync has stopped with ErrHistoryMismatch. It begins at the start of the log.
// Its pending events are this client's retained confirmed events and then its
// pending ones, with their IDs. Those that the server still has are confirmed
// where they are. The others are rebased and committed again.
func (s *Store) RecoverySnapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isPending := make(map[string]bool, len(s.pending))
	for _, receipt := range s.pending {
		isPending[receipt.ID] = true
	}
	snapshot := &Snapshot{}
	for _, record := range s.retained.decodeAll() {
		if record.ClientID == s.options.ClientID && !isPending[record.ID] {
			record.Seq = 0
			snapshot.Pending = append(snapshot.Pending, record.Event)
		}
	}
	for _, receipt := range s.pending {
		snapshot.Pending = append(snapshot.Pending, receipt.record.Event)
	}
	return snapshot
}

// RetainedEvents returns the latest confirmed events of all clients, as far as
// the device has kept them (see Options.RetainedSize).
func (s *Store) RetainedEvents() []Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retained.decodeAll()
}
