package client

import (
	"cmp"
	"fmt"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Storage says where a Store keeps its state: SQLite or InMemory.
type Storage struct {
	isInMemory bool
	path       string
}

// SQLite keeps the state in the database file at path, which Open creates along
// with its directory. The file survives a crash or a power loss at any instant.
// One Store at a time can have it open; others get ErrLocked.
func SQLite(path string) Storage { return Storage{path: path} }

// InMemory stores nothing: pending events are lost with the Store. It suits tests
// and devices that only read.
func InMemory() Storage { return Storage{isInMemory: true} }

// open returns the stored state, which for a new storage is initial. The database
// is nil for InMemory.
func (s Storage) open(initial *storedState) (*sqliteDatabase, *storedState, error) {
	switch {
	case s.isInMemory:
		return nil, initial, nil
	case s.path == "":
		return nil, nil, fmt.Errorf("the option Storage must be InMemory() or SQLite with a path: %w", ErrInvalid)
	}
	return openSQLite(s.path, initial)
}

type storedState struct {
	storeID, clientID string
	origin            identityOrigin
	// hasClientIDOption reports that Options.ClientID is set. It is not stored.
	hasClientIDOption bool
	// isAbandoned is a mark of schema version 3; see errAbandoned.
	isAbandoned bool
	// initialView is the view before the first event.
	initialView []keyvalue.Entry
	// reducerVersion is the option, which is not stored.
	reducerVersion int
	syncstate.State
	header viewHeader
	// These views are loaded only if reducerVersion needs them.
	downloadView   *keyvalue.Table
	rebuildView    *keyvalue.Table
	downloadTail   retainedLog
	own            syncstate.OwnLog
	isStoreDeleted bool
	retained       retainedLog
	drops          []eventstream.Drop
}

type storageChange struct {
	commits []*Receipt
	// discardedIDs leave the recovered events, after the checkpoint.
	discardedIDs []string
	// requested replaces the requested subscription if hasRequest.
	hasRequest bool
	requested  *eventlog.Subscription
	// isStoreDeleted is nil if it has not changed.
	isStoreDeleted *bool
	// checkpoint may be nil. The fields below belong to it.
	checkpoint *summedCheckpoint
	header     viewHeader
	// confirmed holds consecutive batches that end at the checkpoint's cursor.
	confirmed []confirmedBatch
	// retainedAfterSeq is the last confirmed event that need not be kept.
	retainedAfterSeq uint64
	// own is nil if the client has no new confirmed events.
	own *syncstate.OwnLog
}

// newStoredState validates options and returns the state of a new storage.
func newStoredState(options *Options) (*storedState, error) {
	state := &storedState{storeID: options.StoreID, clientID: cmp.Or(options.ClientID, newRandomID())}
	if err := eventlog.ValidateName("ClientID", state.clientID); err != nil {
		return nil, err
	}
	var err error
	if state.RequestedSubscription, err = options.Topics.newSubscription(state.clientID); err != nil {
		return nil, err
	}
	start := cmp.Or(options.Start, &Snapshot{})
	state.hasClientIDOption = options.ClientID != ""
	state.origin.IsChosen = state.hasClientIDOption
	state.Cursor = cmp.Or(start.Cursor, eventlog.StartCursor(state.storeID))
	entries := make([]keyvalue.Entry, 0, len(start.View))
	for key, value := range start.View {
		// The copy is never nil, which would mean a deletion.
		entries = append(entries, keyvalue.Entry{Key: key, Value: append([]byte{}, value...)})
	}
	state.View = keyvalue.NewTable(entries)
	if state.Cursor.Seq == 0 {
		state.initialView = entries
	}
	if version := min(options.ReducerVersion, start.ReducerVersion); version < 0 {
		return nil, fmt.Errorf("ReducerVersion is %d, expected a positive number: %w", version, ErrInvalid)
	}
	state.reducerVersion = cmp.Or(options.ReducerVersion, defaultReducerVersion)
	state.header = viewHeader{
		progress:        progress{HeadSeq: state.Cursor.Seq, StartSeq: state.Cursor.Seq},
		UnreadOwnEvents: new(eventlog.EventRange),
		ReducerVersion:  cmp.Or(start.ReducerVersion, state.reducerVersion),
	}
	isUsed := make(map[string]bool, len(start.Pending))
	for _, event := range start.Pending {
		if err := event.Validate(); err != nil {
			return nil, fmt.Errorf("Start.Pending: %w", err)
		}
		if event.ClientID != state.clientID {
			return nil, fmt.Errorf("Start.Pending: event %q belongs to client %q, but ClientID is %q: %w",
				event.ID, event.ClientID, options.ClientID, ErrInvalid)
		}
		if isUsed[event.ID] {
			return nil, fmt.Errorf("Start.Pending: event %q appears twice: %w", event.ID, ErrInvalid)
		}
		isUsed[event.ID], event.Seq = true, 0
		state.Pending = append(state.Pending, syncstate.Pending{Event: eventlog.NewRecord(&event).Event})
	}
	return state, nil
}
