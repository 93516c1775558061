package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// The IDs are prefixes of each other, to test the key encoding.
var modelStoreIDs = []string{"a", "a1", "a/b", "é"}

type modelStore struct {
	head     Head
	records  []byte
	offsets  []int // offsets[seq] is the size of the first seq records
	timesMs  []int64
	outcomes map[eventlog.EventKey]uint64
	keys     []eventlog.EventKey
}

func newModelStore(storeID string) *modelStore {
	return &modelStore{head: Head{Cursor: eventlog.StartCursor(storeID)}, offsets: []int{0}, outcomes: map[eventlog.EventKey]uint64{}}
}

// model applies random commands to a DB and to plain maps, with crashes, maintenance
// and snapshots in between.
type model struct {
	t           *testing.T
	random      *rand.Rand
	db          *DB
	crash       func() kv.Engine
	now         time.Time
	stores      map[string]*modelStore
	entries     []*raftpb.Entry
	syncedIndex uint64
	counters    [6]uint64
}

// drawKey alternates between phases with and without the IDs that force a checkpoint.
func (m *model) drawKey() eventlog.EventKey {
	sourceIndex := m.random.IntN(len(m.counters))
	m.counters[sourceIndex] += m.random.Uint64N(9)
	counter, format := m.counters[sourceIndex], []string{"p.%d", "p.1.%d", ".%d"}[sourceIndex/2]
	switch m.random.IntN(16 << (len(m.entries) / 100 % 2 * 8)) {
	case 0:
		counter = m.random.Uint64N(counter + 1)
	case 1:
		format = []string{"p.0%d", "p%d", "p.%dx", "p.%d.", "p.-%d"}[m.random.IntN(5)]
	case 2:
		format, counter = "large.%d", m.random.Uint64()
	}
	return eventlog.EventKey{ClientID: []string{"c", "c1"}[sourceIndex%2], ID: fmt.Sprintf(format, counter)}
}

// addOutcome checks that a new key is absent, as the leader does.
func (m *model) addOutcome(storeID string, seq uint64) eventlog.EventKey {
	for store := m.stores[storeID]; ; {
		key := m.drawKey()
		if _, isUsed := store.outcomes[key]; !isUsed {
			m.checkOutcome(storeID, key)
			store.outcomes[key], store.keys = seq, append(store.keys, key)
			return key
		}
	}
}

func (m *model) buildCommit(storeID string) (eventlog.Commit, Status) {
	store := m.stores[storeID]
	switch {
	case store.head.IsDeleted:
		return eventlog.Commit{Block: buildBlock(store.head.Cursor, m.drawKey())}, StatusRefusedDeleted
	case m.random.IntN(20) == 0:
		return eventlog.Commit{Block: buildBlock(eventlog.Cursor{Seq: store.head.Seq}, m.drawKey())}, StatusHeadMismatch
	}
	var keys []eventlog.EventKey
	for index := range []uint64{0, 1, 1, 1, 1, 1, 2, 3, 20, 90}[m.random.IntN(10)] {
		keys = append(keys, m.addOutcome(storeID, store.head.Seq+index+1))
		store.records = append(store.records, buildBlock(eventlog.Cursor{}, keys[index]).Data...)
		store.offsets = append(store.offsets, len(store.records))
	}
	commit := eventlog.Commit{Block: buildBlock(store.head.Cursor, keys...)}
	store.head.Cursor, store.head.LogSize = commit.Block.End, uint64(len(store.records))
	// The first events have no times, like those of an earlier release.
	if len(keys) > 0 && len(m.entries) > 40 {
		store.head.CommitTimeMs += 1 + int64(len(m.entries)%3)*999 - min(store.head.CommitTimeMs, 1)
		commit.Block.Metadata = eventlog.NewMetadata(len(keys), store.head.CommitTimeMs)
	}
	store.timesMs = append(store.timesMs, slices.Repeat([]int64{store.head.CommitTimeMs}, len(keys))...)
	if m.random.IntN(12) == 0 {
		commit.Block = commit.Block.Compress()
	}
	if m.random.IntN(12) == 0 {
		commit.Tombstones = append(commit.Tombstones, m.addOutcome(storeID, 0))
		store.head.TombstoneCount++
	}
	return commit, StatusCommitted
}

func (m *model) applyEntries() {
	firstIndex := len(m.entries)
	var expected []ApplyResult
	for range 1 + m.random.IntN(3) {
		id, command := EntryID{uint64(len(m.entries) + 1), testTerm}, Command{Term: testTerm}
		for range m.random.IntN(4) {
			storeID := modelStoreIDs[m.random.IntN(len(modelStoreIDs))]
			commit, status := m.buildCommit(storeID)
			command.Commits = append(command.Commits, StoreCommit{storeID, commit})
			expected = append(expected, ApplyResult{testGroup, id, storeID, status, m.stores[storeID].head.Cursor, m.stores[storeID].head.QuotaSize(), m.stores[storeID].head.CommitTimeMs, 0})
		}
		if storeID := modelStoreIDs[0]; m.random.IntN(300) == 0 {
			command.DeletedStores, m.stores[storeID] = []string{storeID}, newModelStore(storeID)
			m.stores[storeID].head.IsDeleted = true
			expected = append(expected, ApplyResult{testGroup, id, storeID, StatusDeleted, eventlog.StartCursor(storeID), 0, 0, 0})
		}
		m.entries = append(m.entries, newEntry(id.Index, id.Term, EncodeCommand(command)))
	}
	results, err := m.db.Apply([]ApplyRequest{{Group: testGroup, Entries: m.entries[firstIndex:]}})
	require.NoError(m.t, err)
	require.True(m.t, slices.Equal(expected, results), "results %v, expected %v", results, expected)
}

func (m *model) checkOutcome(storeID string, key eventlog.EventKey) {
	outcome, isFound, err := findOutcome(m.db, testGroup, storeID, key)
	if seq, isExpected := m.stores[storeID].outcomes[key]; err != nil || isFound != isExpected || outcome.Seq != seq {
		m.t.Fatalf("outcome of %v in %q is %d, %t, %v; expected %d, %t", key, storeID, outcome.Seq, isFound, err, seq, isExpected)
	}
}

func (m *model) checkStore(storeID string) {
	store := m.stores[storeID]
	head, err := m.db.ReadHead(testGroup, storeID)
	require.NoError(m.t, err)
	require.Equal(m.t, store.head, head)
	for range min(len(store.keys), 20) {
		m.checkOutcome(storeID, store.keys[m.random.IntN(len(store.keys))])
	}
	afterSeq, maxSize := m.random.Uint64N(head.Seq+1), m.random.IntN(6000)
	blocks, err := m.db.ReadBlocks(testGroup, storeID, afterSeq, maxSize)
	require.NoError(m.t, err)
	require.Equal(m.t, afterSeq == head.Seq, len(blocks) == 0)
	for index, block := range blocks {
		maxSize -= len(block.Data)
		require.True(m.t, index == 0 && block.Start.Seq <= afterSeq && afterSeq < block.End.Seq || block.Start == blocks[index-1].End && maxSize >= 0)
		plain, err := block.Decompress()
		require.NoError(m.t, err)
		require.Equal(m.t, store.records[store.offsets[block.Start.Seq]:store.offsets[block.End.Seq]], plain.Data)
		times := plain.Metadata.ReadTimes()
		for _, expected := range store.timesMs[block.Start.Seq:block.End.Seq] {
			if actual := times.Next(); actual != expected {
				m.t.Fatalf("commit time after seq %d is %d, expected %d", block.Start.Seq, actual, expected)
			}
		}
	}
}

// restart applies the entries that the crash lost again, as Raft does.
func (m *model) restart() {
	crashed := m.crash()
	require.NoError(m.t, m.db.Close())
	m.db = openDB(m.t, crashed, smallOptions)
	require.NoError(m.t, m.db.Verify(m.t.Context(), testGroup))
	state, err := m.db.LoadGroup(testGroup)
	require.NoError(m.t, err)
	require.GreaterOrEqual(m.t, state.Applied.Index, m.syncedIndex)
	_, err = m.db.Apply([]ApplyRequest{{Group: testGroup, Entries: m.entries[state.Applied.Index:]}})
	require.NoError(m.t, err)
}

func (m *model) run() Digest {
	m.now, m.stores = startTime, map[string]*modelStore{}
	for _, storeID := range modelStoreIDs {
		m.stores[storeID] = newModelStore(storeID)
	}
	m.db = openDB(m.t, m.crash(), smallOptions)
	for range 400 {
		switch action := m.random.IntN(100); {
		case action < 70:
			m.applyEntries()
		case action < 90:
			m.now = m.now.Add(time.Duration(m.random.IntN(600)) * time.Millisecond)
			_, err := m.db.Maintain(m.now)
			require.NoError(m.t, err)
		case action < 95:
			require.NoError(m.t, m.db.Sync())
			m.syncedIndex = uint64(len(m.entries))
		case action < 98:
			m.restart()
		default:
			installChunks(m.t, m.db, readChunks(m.t, m.db))
		}
		m.checkStore(modelStoreIDs[m.random.IntN(len(modelStoreIDs))])
	}
	releaseStores(m.t, m.db)
	require.Empty(m.t, m.db.active.stores)
	require.Zero(m.t, m.db.active.size)
	require.Empty(m.t, listKeys(m.t, m.db.engine, m.db.getSpace(testGroup).buildKey(tableDirty)))
	require.NoError(m.t, m.db.Verify(m.t.Context(), testGroup))
	m.checkTombstones()
	m.checkOtherReplica()
	digest := computeDigest(m.t, m.db)
	require.NoError(m.t, m.db.Close())
	return digest
}

func (m *model) checkTombstones() {
	snapshot, err := m.db.OpenSnapshot(testGroup)
	require.NoError(m.t, err)
	defer snapshot.Close()
	for storeID, store := range m.stores {
		expected, actual := maps.Clone(store.outcomes), map[eventlog.EventKey]uint64{}
		maps.DeleteFunc(expected, func(_ eventlog.EventKey, seq uint64) bool { return seq > 0 })
		require.NoError(m.t, snapshot.ScanTombstones(storeID, func(key eventlog.EventKey) error {
			actual[key] = 0
			return nil
		}))
		require.Equal(m.t, expected, actual)
	}
}

// checkOtherReplica compares with a replica that applied everything in one batch.
func (m *model) checkOtherReplica() {
	other := openDB(m.t, kv.NewMemory(), smallOptions)
	_, err := other.Apply([]ApplyRequest{{Group: testGroup, Entries: m.entries}})
	require.NoError(m.t, err)
	require.Equal(m.t, computeDigest(m.t, m.db), computeDigest(m.t, other))
	releaseStores(m.t, other)
	for _, storeID := range modelStoreIDs {
		require.Equal(m.t, listSealedEnds(m.t, m.db, storeID), listSealedEnds(m.t, other, storeID))
	}
}

func listSealedEnds(t *testing.T, db *DB, storeID string) (ends []eventlog.Cursor) {
	require.NoError(t, stateReader{db.engine, db.getSpace(testGroup)}.scanSegments(storeID, 0, func(current *segment) (bool, error) {
		if current.isSealed {
			ends = append(ends, current.End)
		}
		return true, nil
	}))
	return ends
}

func TestStateMachineMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			crashRandom, memory, fs := rand.New(rand.NewPCG(seed, 1)), kv.NewMemory(), vfs.NewCrashableMem()
			onMemory := model{t: t, random: rand.New(rand.NewPCG(seed, 0)), crash: func() kv.Engine {
				memory = memory.Crash(crashRandom.IntN(memory.UnsyncedWriteCount() + 1))
				return memory
			}}
			onPebble := model{t: t, random: rand.New(rand.NewPCG(seed, 0)), crash: func() kv.Engine {
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: crashRandom.IntN(101), RNG: crashRandom})
				return openPebble(t, fs)
			}}
			require.Equal(t, onMemory.run(), onPebble.run())
		})
	}
}
