package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// FormatVersion is the version of the keys and values that this package writes.
const FormatVersion = 6

// The versions from minFormatVersion lack only tables and optional fields of this package, so it migrates nothing.
const minFormatVersion = 2

// ErrUnsupportedVersion marks data that another version of the program wrote.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// GroupError is a failure that concerns one group. The operation wrote nothing
// and may be repeated without that group.
type GroupError struct {
	Group uint64
	Err   error
}

func (e *GroupError) Error() string { return fmt.Sprintf("group %d: %v", e.Group, e.Err) }

// Unwrap returns the cause.
func (e *GroupError) Unwrap() error { return e.Err }

func wrapGroupError(group uint64, err error) error {
	if err == nil {
		return nil
	}
	return &GroupError{Group: group, Err: err}
}

// Options configures a DB. The zero value selects the defaults; tests and the
// simulator use small values to reach every path with little data.
type Options struct {
	// BlockSize is the size of the records at which a block is sealed. The default
	// is eventlog.TargetBlockSize.
	BlockSize int
	// IndexFlushEventCount is the number of a store's events at which their index
	// entries move from memory to disk. It bounds the replay after a restart. The
	// default is 32,768.
	IndexFlushEventCount int
	// SpanSize is the size of the records whose conflict keys are indexed together. It bounds
	// the log that a lookup reads. The default is 4 MiB.
	SpanSize int
	// ActivePeriod is the time from a store's first use until Maintain compacts its
	// tail and may release its memory. A store that is still being written gets up to 20
	// periods. The default is 30 s.
	ActivePeriod time.Duration
	// MaxActiveSize is the estimated memory of all active stores, in bytes, above
	// which Maintain releases them early. From a quarter more, so does each load of a store. The default is 64 MiB.
	MaxActiveSize int64
	// ReleaseTimeout is the duration of such a release after which loads stop waiting for it, and
	// evict stores instead. The default is no timeout.
	ReleaseTimeout time.Duration
	// CheckpointInterval is the time within which Maintain writes applied commits to the
	// engine. The default is 8 s.
	CheckpointInterval time.Duration
	// MaxBufferSize bounds the size of the applied events that are only in memory, and so the
	// entries that Raft applies again after a restart. Maintain aims at half of it. The default is 64 MiB.
	MaxBufferSize int
	// ChunkSize is the size at which a snapshot chunk ends. The default is 1 MiB.
	ChunkSize int
	// ReadArchive reads evicted blocks. Without it, such a read fails.
	ReadArchive ArchiveReader
}

// DB is the storage of one node.
//
// Lock order: maintenanceMutex, evictions.mutex, raftMutex, stateMutex, generationMutex, activeStore.mutex, activeStores.mutex.
type DB struct {
	engine       kv.Engine
	options      Options
	searchStates *lru.Cache[searchKey, searchState]

	// raftMutex serializes changes to the Raft logs. It is not held during fsync.
	raftMutex sync.Mutex
	logBounds map[uint64]logBounds

	// stateMutex serializes changes to the state machines.
	stateMutex     sync.Mutex
	installers     map[uint64]*Installer
	buffers        map[uint64]*groupBuffer
	usages         map[uint64]*usageCounter
	trackers       map[uint64]*ChangeTracker
	deletionCounts map[uint64]uint64
	// trackedKeySize is the size of the tombstones in trackers.
	trackedKeySize int
	bufferSize     int
	joinedData     []byte
	application    application

	// generationMutex guards the following fields, and is held while a state machine is replaced.
	// Writers also hold stateMutex. No disk read holds it, because Raft's writes would wait for that.
	generationMutex sync.RWMutex
	generations     map[uint64]uint32
	// replacementCounts tells a read whether its state machine was deleted meanwhile.
	replacementCounts map[uint64]uint64

	// checkpointMutex guards checkpointIndexes, which WriteRaft reads without waiting for Apply.
	checkpointMutex   sync.Mutex
	checkpointIndexes map[uint64]uint64

	// maintenanceMutex guards the following fields. mergedSize is the size that the current step of Maintain has rewritten.
	maintenanceMutex sync.Mutex
	mergedSize       int
	mergeBuffer      []byte
	runBuffer        []byte
	dueGroups        []uint64
	// releaseErr is a failure of releaseOldestStores, which the next Maintain returns.
	releaseErr error

	active    activeStores
	releases  *releaseRunner
	evictions evictions
	// postponed maps the storeKey of each store with postponed commits to the error of its reads.
	postponed     sync.Map
	openSnapshots sync.Map // a set of *Snapshot
	// viewCount is the number of the latest Snapshot, and markerCount that of the latest erasure of a state machine.
	viewCount, markerCount atomic.Uint64
	// valueChangeCount is odd during an Apply with values, which reach the engine after the heads have changed in memory.
	valueChangeCount atomic.Uint64
}

// Open initializes an empty engine or checks the format of an existing one. Its
// cost depends on the number of groups and recently written stores, not on the logs.
func Open(engine kv.Engine, options Options) (*DB, error) {
	db := newDB(engine, options)
	if err := db.checkFormat(); err != nil {
		return nil, fmt.Errorf("open storage: %w", err)
	}
	if err := db.recoverGroups(); err != nil {
		return nil, fmt.Errorf("open storage: %w", err)
	}
	return db, nil
}

func newDB(engine kv.Engine, options Options) *DB {
	searchStates, _ := lru.New[searchKey, searchState](maxSearchStateCount) // It fails only without a size.
	return &DB{
		engine: engine, searchStates: searchStates,
		options: Options{
			BlockSize:            cmp.Or(options.BlockSize, eventlog.TargetBlockSize),
			IndexFlushEventCount: cmp.Or(options.IndexFlushEventCount, 32768),
			SpanSize:             cmp.Or(options.SpanSize, 4<<20),
			ActivePeriod:         cmp.Or(options.ActivePeriod, 30*time.Second),
			MaxActiveSize:        cmp.Or(options.MaxActiveSize, 64<<20),
			ReleaseTimeout:       options.ReleaseTimeout,
			CheckpointInterval:   cmp.Or(options.CheckpointInterval, 8*time.Second),
			MaxBufferSize:        cmp.Or(options.MaxBufferSize, 64<<20),
			ReadArchive:          options.ReadArchive,
			ChunkSize:            cmp.Or(options.ChunkSize, 1<<20),
		},
		logBounds:         map[uint64]logBounds{},
		installers:        map[uint64]*Installer{},
		buffers:           map[uint64]*groupBuffer{},
		usages:            map[uint64]*usageCounter{},
		trackers:          map[uint64]*ChangeTracker{},
		deletionCounts:    map[uint64]uint64{},
		generations:       map[uint64]uint32{},
		replacementCounts: map[uint64]uint64{},
		checkpointIndexes: map[uint64]uint64{},
		active:            activeStores{stores: map[storeKey]*activeStore{}},
		releases:          newReleaseRunner(),
		evictions:         evictions{groups: map[uint64]struct{}{}},
	}
}

// Close takes checkpoints and closes the open snapshots and the engine.
func (db *DB) Close() error {
	db.releases.waitUntilIdle()
	for snapshot := range db.openSnapshots.Range {
		_ = snapshot.(*Snapshot).Close() // Releasing a view changes no data.
	}
	return cmp.Or(db.checkpointAll(), db.engine.Close())
}

// Sync takes checkpoints, and makes them and every earlier write durable.
func (db *DB) Sync() error {
	if err := db.checkpointAll(); err != nil {
		return err
	}
	return db.engine.Write(&kv.Batch{}, true)
}

func (db *DB) checkFormat() error {
	key := []byte{spaceFormat}
	value, err := readValue(db.engine, key)
	if err != nil {
		return err
	}
	switch version, _ := binary.Uvarint(value); {
	case version == FormatVersion:
		return nil
	case value == nil || version >= minFormatVersion && version < FormatVersion:
		return db.writeSynced(key, binary.AppendUvarint(nil, FormatVersion))
	default:
		return fmt.Errorf("data has format version %d, expected %d to %d: %w", version, minFormatVersion, FormatVersion, ErrUnsupportedVersion)
	}
}

// recoverGroups loads the generations, deletes unfinished installations and
// schedules the maintenance that a restart interrupted.
func (db *DB) recoverGroups() error {
	groups, err := db.listGroups()
	if err != nil {
		return err
	}
	var batch batch
	for _, group := range groups {
		value, err := readValue(db.engine, groupKey(group, fieldGeneration))
		if err != nil {
			return wrapGroupError(group, err)
		}
		if value != nil {
			decoder := decoder{data: value}
			db.generations[group] = uint32(decoder.readUint())
			if err := decoder.finish("generation"); err != nil {
				return wrapGroupError(group, err)
			}
		}
		space := db.getSpace(group)
		marker, err := readValue(db.engine, groupKey(group, fieldInstalling))
		if err != nil || marker != nil {
			deleteStagedState(&batch, space)
			db.markStateErasure(&batch, group)
		}
		// Damage here delays only maintenance, and reads of the group report it.
		if err := db.scheduleDirtyStores(space); err != nil && !errors.Is(err, eventlog.ErrCorrupt) {
			return wrapGroupError(group, err)
		}
		if err := db.recoverPostponed(space); err != nil {
			return wrapGroupError(group, err)
		}
	}
	return db.engine.Write(&batch.Batch, false)
}

// getSpace requires stateMutex or generationMutex.
func (db *DB) getSpace(group uint64) space { return space{group, db.generations[group]} }

func (db *DB) getCurrentSpace(group uint64) (_ space, replacementCount uint64) {
	db.generationMutex.RLock()
	defer db.generationMutex.RUnlock()
	return db.getSpace(group), db.replacementCounts[group]
}

// readStateOnce calls read with the current state machine of group. If that is replaced meanwhile,
// read may have seen anything, even damage, and the error is errStoreRemoved.
func readStateOnce[T any](db *DB, group uint64, read func(stateReader) (T, error)) (result T, _ error) {
	space, countBefore := db.getCurrentSpace(group)
	candidate, err := read(stateReader{db.engine, space})
	if _, countAfter := db.getCurrentSpace(group); countAfter != countBefore {
		return result, errStoreRemoved
	}
	return candidate, err
}

// readState repeats readStateOnce until it has read one state machine, so read must have no effects.
func readState[T any](db *DB, group uint64, read func(stateReader) (T, error)) (T, error) {
	for {
		if result, err := readStateOnce(db, group, read); !errors.Is(err, errStoreRemoved) {
			return result, wrapGroupError(group, err)
		}
	}
}

func (db *DB) writeSynced(key, value []byte) error {
	var batch batch
	batch.set(key, value)
	return db.engine.Write(&batch.Batch, true)
}

// Identity binds a data directory to one node of one cluster.
type Identity struct {
	ClusterID string
	NodeID    uint64
}

// ReadIdentity returns the identity, if one was written.
func (db *DB) ReadIdentity() (identity Identity, isFound bool, err error) {
	value, err := readValue(db.engine, []byte{spaceIdentity})
	if value == nil {
		return Identity{}, false, err
	}
	decoder := decoder{data: value}
	identity = Identity{ClusterID: string(decoder.readBytes()), NodeID: decoder.readUint()}
	return identity, true, decoder.finish("identity")
}

// WriteIdentity stores identity durably.
func (db *DB) WriteIdentity(identity Identity) error {
	return db.writeSynced([]byte{spaceIdentity}, appendUints(appendBytes(nil, identity.ClusterID), identity.NodeID))
}

// ReadNodeValue returns the value that WriteNodeValue stored under name, or nil.
func (db *DB) ReadNodeValue(name string) ([]byte, error) {
	return readValue(db.engine, append([]byte{spaceNode}, name...))
}

// WriteNodeValue durably stores an opaque value that belongs to no group.
func (db *DB) WriteNodeValue(name string, value []byte) error {
	return db.writeSynced(append([]byte{spaceNode}, name...), value)
}
