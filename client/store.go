// Package client is the Go SDK of Lineal. A Store is one device's copy of a
// shared event log: it accepts commits offline, syncs when it can, and keeps a
// key-value view up to date. A Reader reads a log without local state.
//
// The view is always the result of a prefix of the confirmed log followed by the
// device's pending events. Every commit gets one final outcome, in commit order.
// All methods are safe for concurrent use.
//
// A Store wraps the pure state machine of internal/device/syncstate in one mutex. One
// goroutine reads and runs the callbacks. Dials, socket writes and storage writes
// run on goroutines that exist only while there is work, so none delays it.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/freshness"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Store is a device's copy of one event log.
type Store struct {
	options  Options
	endpoint *endpoint
	// database is nil for InMemory.
	database *sqliteDatabase
	origin   identityOrigin
	// ctx ends when sync stops for good. Its cause is the reason.
	ctx       context.Context
	stop      context.CancelCauseFunc
	syncer    sync.WaitGroup
	saver     sync.WaitGroup
	closeOnce func() error
	// callbackMutex makes the callbacks run one at a time.
	callbackMutex sync.Mutex

	mutex    sync.Mutex
	machine  *syncstate.Machine
	isClosed bool
	// machineStatus is the status after the last flush.
	machineStatus syncstate.Status
	flushTimer    deadlineTimer
	// undelivered holds the effects that wait for the callbacks.
	undelivered []syncstate.Effects
	// callbackErr is the panic of a callback that has not returned since.
	callbackErr error
	// changed is closed by the next change. It is nil while nobody waits.
	changed chan struct{}

	ids idGenerator
	// unsavedCount counts the commits that have an ID and are not yet in pending.
	unsavedCount int
	// pending holds the stored commits that OnOutcome has not seen, in order.
	pending     []*Receipt
	pendingSize int
	// unsettled lists the events that the storage holds as pending.
	unsettled eventstream.IDList
	drops     []eventstream.Drop

	retained retainedLog
	// streamBacklogs holds, for each live stream, the latest events that it has not read.
	streamBacklogs []*retainedLog
	// recentDropLookups has a key for each list of event IDs whose lookup is not due.
	recentDropLookups      map[string]*dropLookup
	runningDropLookupCount int
	// fetched holds the events that a read last had to get from the server.
	fetched retainedLog
	// fetchPauseEndTime bounds yieldToSync.
	fetchPauseEndTime time.Time

	recoveryState
	rebuildState
	snapshotState
	topicState
	markState
	reportState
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
	options.isolateFunctions()
	endpoint, err := newEndpoint(options.StoreID, options.Server)
	if err != nil {
		return nil, err
	}
	if err := wire.ValidateContactInterval(options.ContactInterval); err != nil {
		return nil, err
	}
	topicsErr := checkTopicOptions(&options)
	if options.Topics != nil && topicsErr != nil {
		return nil, topicsErr
	}
	initial, err := newStoredState(&options)
	if err != nil {
		return nil, err
	}
	database, state, err := options.Storage.open(initial)
	if err != nil {
		return nil, err
	}
	start := options.Start
	options.ClientID, options.ReducerVersion, options.Start = state.clientID, initial.reducerVersion, nil
	options.RetainedSize = cmp.Or(options.RetainedSize, defaultRetainedSize)
	options.RecoverySize = cmp.Or(options.RecoverySize, max(defaultRecoverySize, options.RetainedSize))
	if options.IsViewShared {
		options.MinSnapshotBacklog = cmp.Or(options.MinSnapshotBacklog, snapshotsync.DefaultMinBacklog)
	}
	options.MaxPendingSize = cmp.Or(options.MaxPendingSize, defaultMaxPendingSize)

	s := &Store{
		options: options, endpoint: endpoint, database: database, ids: idGenerator{prefix: newRandomID()[:eventlog.IDPrefixLength] + "."},
		drops: state.drops, retained: state.retained, origin: state.origin,
	}
	s.topicState = topicState{
		requested: state.RequestedSubscription, storedRequest: state.RequestedSubscription, activeTopics: convertSubscription(state.Subscription), topicsErr: topicsErr,
	}
	// The view before the first event comes from where a rebuild would take it.
	if s.initialView = state.initialView; start.canStartRebuild(initial.reducerVersion, Cursor{}) {
		s.initialView = initial.initialView
	}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.halted, s.halt = context.WithCancelCause(s.ctx)
	s.closeOnce = sync.OnceValue(s.shutDown)
	s.savedSeq, state.HeadSeq = state.Cursor.Seq, state.header.HeadSeq
	s.isStoreDeleted, s.isDeletionSaved = state.isStoreDeleted, state.isStoreDeleted
	for _, pending := range state.Pending {
		pending.Event.ClientID = options.ClientID
		receipt := s.newReceipt(&pending.Event)
		receipt.metadata = pending.Metadata
		s.pendingSize += receipt.record.GetSize()
		s.addPending(receipt)
	}
	s.machine = syncstate.New(syncstate.Config{
		StoreID: options.StoreID, ClientID: options.ClientID, FormerClientID: s.origin.FormerClientID, IsCopyable: s.isCopyable,
		Reduce: options.reduce, Rebase: options.rebase, SkipEvent: s.skipEvent, DecodeCache: options.decodeCache,
		GetTime: time.Now, CanPush: s.canPush, InitialView: s.initialView,
	}, state.State)
	s.machineStatus = s.machine.Status()
	s.deliveredCursor = s.machineStatus.Cursor
	s.freshness = freshness.New(convertTime(time.Now()), state.header.SyncedAt, s.machineStatus.Cursor.Seq)
	s.loadOwnEvents(state.own, &state.header)
	s.isOffline = options.StartOffline || len(endpoint.urls) == 0
	s.wakeup, s.promoted = make(chan struct{}, 1), make(chan struct{}, 1)
	s.planner = failover.New(failover.Config{
		URLs: endpoint.urls, LastURL: cmp.Or(options.lastURL, failover.DecodeSavedNode(endpoint.urls, state.header.SavedNode)),
		IsRestricted: options.Server.RestrictToURLs, Random: mathrand.Float64, CheckRedirect: checkRedirect,
	})
	s.planner.ContactInterval = options.ContactInterval
	s.flushTimer = deadlineTimer{mutex: &s.mutex, fire: s.flushIfConnected}
	s.plannerTimer = deadlineTimer{mutex: &s.mutex, fire: func() { s.advancePlanner(time.Now()) }}
	s.mutex.Lock() // A rebuild starts the timer of a checkpoint.
	defer s.mutex.Unlock()
	s.prepareRebuild(state, initial, start)
	if s.downloadView, s.downloadTail = state.downloadView, state.downloadTail; s.downloadView == nil && s.header.manifest != nil {
		s.resetDownload(nil)
	}
	if state.isAbandoned {
		s.haltForRecovery(errAbandoned)
	}
	s.resumeSkippedEvents()
	// Stored outcomes may be ready for OnOutcome without a connection.
	if s.flush(); s.machineStatus.Cursor.Seq == 0 && len(s.undelivered) == 0 {
		s.switchIfReady() // A new storage has its topics at once.
	}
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
	query(copyingView{s.machine.View()})
}

// QueryConfirmed is Query for the view of the confirmed events up to the cursor at.
func (s *Store) QueryConfirmed(query func(view View, at Cursor)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query(copyingView{s.machine.ConfirmedView()}, s.getLocalCursor())
}

// flush takes the machine's effects. The caller holds the mutex.
func (s *Store) flush() {
	now := time.Now()
	effects, status := s.machine.Flush(now), s.machine.Status()
	effects.Messages = append(effects.Messages, s.freshness.Flush(convertTime(now), status.Cursor.Seq)...)
	if s.connection != nil {
		s.sendMessages(now, effects.Messages)
		if effects.Err != nil {
			s.connection.fail(effects.Err)
		}
	}
	if len(effects.Confirmed) > 0 && status.Subscription == nil {
		s.retainEvents(s.machineStatus.Cursor, status.Cursor, effects.Confirmed)
	}
	hasDelivery := len(effects.Confirmed) > 0 || effects.Checkpoint != nil
	if hasDelivery {
		s.undelivered = append(s.undelivered, effects)
	}
	if hasDelivery || status != s.machineStatus {
		s.machineStatus = status
		s.notifyChange()
	}
	s.flushTimer.fireBy(now, s.machine.Deadline())
}

func (s *Store) flushIfConnected() {
	if s.connection != nil {
		s.flush()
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

func (s *Store) discardRetainedEvents() {
	s.retained, s.fetched = retainedLog{}, retainedLog{}
	for _, backlog := range s.streamBacklogs {
		*backlog = retainedLog{}
	}
}

// RetainedEvents returns the latest confirmed events of all clients, as far as
// the device has kept them (see Options.RetainedSize). A Store with topics keeps all events of its view.
func (s *Store) RetainedEvents() []Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if held := s.machine.GetHeldLog(); held != nil {
		return cloneRecords(held.Records)
	}
	return cloneRecords(s.retained.decodeAll())
}
