package storage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// blockArchive holds the evicted blocks, by their end.
type blockArchive map[eventlog.Cursor]eventlog.Block

func (a blockArchive) readBlocks(_ uint64, _ string, evicted []eventlog.Block, _ bool) (blocks []eventlog.Block, _ error) {
	for _, block := range evicted {
		if _, isFound := a[block.End]; !isFound {
			return nil, fmt.Errorf("the block is damaged: %w", eventlog.ErrCorrupt)
		}
		blocks = append(blocks, a[block.End])
	}
	return blocks, nil
}

func (a blockArchive) prepareEviction(t *testing.T, db *DB, minSize int64) *Eviction {
	db.options.ReadArchive = a.readBlocks
	eviction, err := db.PrepareEviction(testGroup, "store", minSize)
	require.NoError(t, err)
	for _, block := range eviction.Blocks {
		a[block.End] = block
	}
	return eviction
}

func commitEviction(t *testing.T, eviction *Eviction) (evictedSize int64) {
	evictedSize, err := eviction.Commit("archive", eviction.Blocks)
	require.NoError(t, err)
	require.NoError(t, eviction.CompactIndexes(func(int) {}))
	return evictedSize
}

func (a blockArchive) evictAll(t *testing.T, db *DB) {
	require.Positive(t, commitEviction(t, a.prepareEviction(t, db, math.MaxInt32)))
}

func readEvictedSeq(t *testing.T, db *DB) uint64 {
	record, err := stateReader{db.engine, db.getSpace(testGroup)}.readEviction("store")
	require.NoError(t, err)
	return record.seq
}

// evictionModel is a store whose devices write in turns, with a few conflict keys.
type evictionModel struct {
	random   *rand.Rand
	head     eventlog.Cursor
	counters [4]int
	events   []eventlog.Event
	// keepsStoreActive seals blocks, but leaves the indexes in memory.
	keepsStoreActive bool
}

func newEvictionModel(seed uint64) *evictionModel {
	return &evictionModel{random: rand.New(rand.NewPCG(seed, 1)), head: eventlog.StartCursor("store")}
}

func (m *evictionModel) appendEvents(t *testing.T, eventCount int, replicas ...*DB) {
	command := Command{Term: testTerm}
	for range eventCount {
		device := m.random.IntN(len(m.counters))
		// Some counters are never used, and the first device has none.
		m.counters[device] += 1 + m.random.IntN(40)/39
		event := eventlog.Event{
			ClientID: fmt.Sprint("device-", device), ID: fmt.Sprintf("p%c%d", "-..."[device], m.counters[device]), Type: "noted", Data: []byte("1"),
			ConflictKeys: eventlog.Scope{fmt.Sprint("key-", m.random.IntN(1+m.random.IntN(60)))},
		}
		block := eventlog.NewBlock(m.head, eventlog.AppendRecord(nil, &event), 1)
		var metadata eventlog.MetadataBuilder
		metadata.AddEvent(int64(block.End.Seq), []string{"topic"}[:device%2])
		block.Metadata = metadata.Build()
		m.head, m.events, command.Commits = block.End, append(m.events, event), append(command.Commits, StoreCommit{"store", eventlog.Commit{Block: block}})
	}
	for _, db := range replicas {
		if applyCommand(t, db, command); m.keepsStoreActive {
			require.NoError(t, db.lockAndCheckpoint(testGroup))
			maintainFully(t, db, startTime)
		} else {
			releaseStores(t, db)
		}
	}
}

// requireAnswers also requires that new events, and conflicts, need no archive.
func (m *evictionModel) requireAnswers(t *testing.T, db *DB, archived blockArchive) {
	db.options.ReadArchive = nil
	require.NoError(t, db.Verify(t.Context(), testGroup))
	var known, unknown lookup.Batch
	isUsed := map[eventlog.EventKey]bool{}
	for index, event := range m.events {
		key := eventlog.EventKey{ClientID: event.ClientID, ID: event.ID}
		known.Events, isUsed[key] = append(known.Events, lookup.EventQuery{Key: key, NeedsRecordHash: index%2 == 0}), true
	}
	for device, lastCounter := range m.counters {
		for counter := range lastCounter + 3 {
			if key := (eventlog.EventKey{ClientID: fmt.Sprint("device-", device), ID: fmt.Sprintf("p%c%d", "-..."[device], counter)}); !isUsed[key] {
				unknown.Events = append(unknown.Events, lookup.EventQuery{Key: key})
			}
		}
	}
	for index := range 100 {
		query := lookup.ConflictQuery{Keys: []string{fmt.Sprint("key-", m.random.IntN(62))}, AfterSeq: m.random.Uint64N(m.head.Seq), UntilSeq: m.head.Seq}
		for seq := query.AfterSeq + 1; index%2 == 0 && seq <= m.head.Seq; seq++ {
			if m.events[seq-1].ClientID != "device-0" {
				query.Excluded.Add(seq)
			}
		}
		unknown.Conflicts = append(unknown.Conflicts, query)
	}
	require.NoError(t, db.RunLookup(testGroup, "store", &unknown))
	for _, query := range unknown.Events {
		require.False(t, query.IsFound, query.Key)
	}
	for _, query := range unknown.Conflicts {
		expectedSeq := m.head.Seq
		for expectedSeq > 0 && (!query.Covers(expectedSeq) || m.events[expectedSeq-1].ConflictKeys[0] != query.Keys[0]) {
			expectedSeq--
		}
		if query.ConflictSeq != expectedSeq {
			require.True(t, len(query.Excluded) > 0 && query.Covers(query.ConflictSeq) && expectedSeq < query.ConflictSeq && query.ConflictSeq <= readEvictedSeq(t, db), "%+v, expected %d", query, expectedSeq)
		}
	}
	for _, db.options.ReadArchive = range []ArchiveReader{nil, archived.readBlocks} {
		require.NoError(t, db.RunLookupWithoutWait(testGroup, "store", &known))
		for index, query := range known.Events {
			if seq := uint64(index + 1); query.Err != nil {
				require.ErrorIs(t, query.Err, ErrArchiveUnavailable)
				// A snapshot brings the runs of its sender, which may have evicted more.
				isEvicted := slices.ContainsFunc(slices.Collect(maps.Keys(archived)), func(end eventlog.Cursor) bool { return seq <= end.Seq })
				require.True(t, db.options.ReadArchive == nil && isEvicted, "seq %d: %v", seq, query.Err)
			} else {
				require.True(t, query.IsFound && query.Outcome.Seq == seq, "%+v, expected seq %d", query, seq)
				require.True(t, !query.NeedsRecordHash || query.RecordHash.Lo != 0)
			}
		}
	}
	for cursor := eventlog.StartCursor("store"); cursor != m.head; {
		blocks, err := db.ReadBlocks(testGroup, "store", cursor.Seq, 1)
		require.NoError(t, err)
		stored, err := db.ReadStoredBlocks(testGroup, "store", cursor.Seq, 1)
		require.NoError(t, err)
		require.Equal(t, cursor.Seq < readEvictedSeq(t, db), IsEvicted(stored[0]))
		block, err := blocks[0].ResumeAt(cursor)
		require.NoError(t, err)
		require.EqualValues(t, block.End.Seq, block.Metadata.GetLastTimeMs())
		cursor = block.End
	}
}

// installIncrementally lets target keep the blocks that source permits.
func installIncrementally(t *testing.T, source, target *DB) (isIncremental bool) {
	snapshot, err := source.OpenSnapshot(testGroup)
	require.NoError(t, err)
	defer snapshot.Close()
	installer, err := target.BeginInstall(testGroup)
	require.NoError(t, err)
	for index, isComplete := 0, false; !isComplete; index++ {
		chunk, err := snapshot.Next()
		require.NoError(t, err)
		isComplete, err = installer.Write(chunk)
		if require.NoError(t, err); index == 0 {
			require.NoError(t, snapshot.OmitBlocks(installer.BuildInventory()))
		}
	}
	require.NoError(t, target.WriteRaft([]RaftUpdate{{Group: testGroup, Install: installer}}, true))
	return installer.IsIncremental()
}

func TestReplicasThatEvictIndependentlyGiveTheSameAnswers(t *testing.T) {
	incrementalCount := 0
	for seed := range uint64(6) {
		m, archived := newEvictionModel(seed), blockArchive{}
		replicas := []*DB{openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions)}
		for range 25 {
			m.appendEvents(t, 1+m.random.IntN(80), replicas...)
			index := m.random.IntN(2)
			if choice := m.random.IntN(8); choice == 0 {
				// The sender has evicted more than the receiver has.
				m.appendEvents(t, 200, replicas[1-index])
				archived.evictAll(t, replicas[1-index])
				installIncrementally(t, replicas[1-index], replicas[index])
			} else if choice > 2 {
				commitEviction(t, archived.prepareEviction(t, replicas[index], 1+m.random.Int64N(8000)))
			} else if installIncrementally(t, replicas[1-index], replicas[index]) {
				incrementalCount++
			}
			m.requireAnswers(t, replicas[index], archived)
		}
		require.Positive(t, readEvictedSeq(t, replicas[0]))
	}
	require.Positive(t, incrementalCount)
}

func TestPowerLossAtEveryWriteOfAnEviction(t *testing.T) {
	engine, m, archived := kv.NewMemory(), newEvictionModel(1), blockArchive{}
	db := openDB(t, engine, smallOptions)
	m.appendEvents(t, 700, db)
	require.NoError(t, db.WriteNodeValue("sync", []byte{1}))
	commitEviction(t, archived.prepareEviction(t, db, 9000))
	archived.evictAll(t, db)
	require.GreaterOrEqual(t, engine.UnsyncedWriteCount(), 8)
	for keptCount := range engine.UnsyncedWriteCount() + 1 {
		restarted := openDB(t, engine.Crash(keptCount), smallOptions)
		m.requireAnswers(t, restarted, archived)
		commitEviction(t, archived.prepareEviction(t, restarted, math.MaxInt32))
		require.Equal(t, readEvictedSeq(t, db), readEvictedSeq(t, restarted))
	}
}

// measureTable omits the topic index, which evicted events keep so that a backfill need not read them all.
func measureTable(t *testing.T, db *DB, table byte) (size int) {
	topicPrefix := append(db.getSpace(testGroup).buildKey(tableConflict, "store"), topicShard)
	prefix := db.getSpace(testGroup).buildKey(table)
	require.NoError(t, db.engine.Scan(prefix, prefixEnd(prefix), func(key, value []byte) (bool, error) {
		if !strings.HasPrefix(string(key), string(topicPrefix)) {
			size += len(value)
		}
		return true, nil
	}))
	return size
}

func TestIndexesOfEvictedEventsShrink(t *testing.T) {
	db, m := openDB(t, kv.NewMemory(), smallOptions), newEvictionModel(1)
	m.appendEvents(t, 5000, db)
	pageSize, spanSize := measureTable(t, db, tablePage), measureTable(t, db, tableConflict)
	blockArchive{}.evictAll(t, db)
	require.Less(t, measureTable(t, db, tablePage), pageSize/5)
	require.Less(t, measureTable(t, db, tableConflict), spanSize/10)
}

func TestRepeatedLookupContinuesItsSearch(t *testing.T) {
	const eventCount = 200
	db, err := Open(kv.NewMemory(), Options{BlockSize: 64 << 10})
	require.NoError(t, err)
	head, archived := eventlog.StartCursor("store"), blockArchive{}
	var batch lookup.Batch
	for counter := range eventCount {
		event := eventlog.Event{ClientID: "c", ID: fmt.Sprint("e.", counter), Type: "noted", Data: fmt.Appendf(nil, `"%0130000d"`, counter)}
		block := eventlog.NewBlock(head, eventlog.AppendRecord(nil, &event), 1)
		applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", eventlog.Commit{Block: block}}}})
		head, batch.Events = block.End, append(batch.Events, lookup.EventQuery{Key: eventlog.EventKey{ClientID: "c", ID: event.ID}})
	}
	releaseStores(t, db)
	archived.evictAll(t, db)
	// The cache holds one read.
	var cachedSeq uint64
	db.options.ReadArchive = func(group uint64, storeID string, evicted []eventlog.Block, mayWait bool) ([]eventlog.Block, error) {
		if endSeq := evicted[0].End.Seq; endSeq != cachedSeq {
			cachedSeq = endSeq
			return nil, lookup.ErrAwaitsArchive
		}
		return archived.readBlocks(group, storeID, evicted, mayWait)
	}
	hasError := func(query lookup.EventQuery) bool { return query.Err != nil }
	for attemptCount := 0; attemptCount == 0 || slices.ContainsFunc(batch.Events, hasError); attemptCount++ {
		require.Less(t, attemptCount, 20)
		require.NoError(t, db.RunLookupWithoutWait(testGroup, "store", &batch))
	}
	for index, query := range batch.Events {
		require.EqualValues(t, index+1, query.Outcome.Seq)
	}
}

func TestStoreBelowOneSpanIsEvicted(t *testing.T) {
	db, m, archived := openDB(t, kv.NewMemory(), Options{BlockSize: smallOptions.BlockSize}), newEvictionModel(1), blockArchive{}
	for range 3 {
		m.appendEvents(t, 150, db)
		archived.evictAll(t, db)
		sizes, err := db.MeasureLocalHistory(testGroup)
		require.NoError(t, err)
		require.Equal(t, map[string]int64{"store": 0}, sizes)
		m.requireAnswers(t, db, archived)
	}
}

func TestEvictionOfAnActiveStoreWritesItsIndexesFirst(t *testing.T) {
	engine, m, archived := kv.NewMemory(), newEvictionModel(1), blockArchive{}
	db := openDB(t, engine, Options{BlockSize: smallOptions.BlockSize})
	m.keepsStoreActive = true
	for range 3 {
		m.appendEvents(t, 200, db)
		archived.evictAll(t, db)
		m.requireAnswers(t, openDB(t, engine.Clone(), db.options), archived)
	}
}

func TestEvictedBlockKeepsItsOwnCommitTimes(t *testing.T) {
	db, m, archived := openDB(t, kv.NewMemory(), smallOptions), newEvictionModel(1), blockArchive{}
	m.appendEvents(t, 200, db)
	eviction := archived.prepareEviction(t, db, 1)
	other := eviction.Blocks[0]
	other.Metadata = eventlog.NewMetadata(other.EventCount(), 7)
	archived[other.End] = other
	_, err := eviction.Commit("archive", []eventlog.Block{other})
	require.NoError(t, err)
	require.Equal(t, other.End.Seq, readEvictedSeq(t, db))
	m.requireAnswers(t, db, archived)
}

func TestEvictionWritesNothingAfterADeletionOrDuringAnInstallation(t *testing.T) {
	for _, interfere := range []func(*DB){
		func(db *DB) { applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}}) },
		func(db *DB) { stageChunks(t, db, readChunks(t, db)) },
		func(db *DB) { installChunks(t, db, readChunks(t, db)) },
	} {
		db := openDB(t, kv.NewMemory(), smallOptions)
		newEvictionModel(1).appendEvents(t, 200, db)
		eviction := blockArchive{}.prepareEviction(t, db, 1)
		interfere(db)
		expected := listKeys(t, db.engine, []byte{spaceState})
		require.NotEmpty(t, eviction.Blocks)
		require.Zero(t, commitEviction(t, eviction))
		require.Equal(t, expected, listKeys(t, db.engine, []byte{spaceState}))
	}
}

func TestStoreIsEvictedToOneArchiveUntilItsDeletion(t *testing.T) {
	db, archived := openDB(t, kv.NewMemory(), smallOptions), blockArchive{}
	newEvictionModel(1).appendEvents(t, 200, db)
	commitEviction(t, archived.prepareEviction(t, db, 1))
	eviction := archived.prepareEviction(t, db, 1)
	_, err := eviction.Commit("other", eviction.Blocks)
	require.ErrorIs(t, err, ErrOtherArchive)
	for _, expectedID := range []string{"store", ""} {
		storeID, _, err := db.FindEvictedStore(testGroup, "other")
		require.NoError(t, err)
		require.Equal(t, expectedID, storeID)
		applyCommand(t, db, Command{Term: testTerm, DeletedStores: []string{"store"}})
	}
}

func TestSnapshotCarriesNoEvictedBlock(t *testing.T) {
	source, target, m, archived := openDB(t, kv.NewMemory(), smallOptions), openDB(t, kv.NewMemory(), smallOptions), newEvictionModel(1), blockArchive{}
	m.appendEvents(t, 1000, source)
	archived.evictAll(t, source)
	installChunks(t, target, readChunks(t, source))
	for _, target.options.ReadArchive = range []ArchiveReader{nil, blockArchive{}.readBlocks} {
		_, err := target.ReadBlocks(testGroup, "store", 0, 1)
		require.ErrorIs(t, err, ErrArchiveUnavailable)
		require.NotErrorIs(t, err, eventlog.ErrCorrupt)
	}
	m.requireAnswers(t, target, archived)
}

func TestMergeReadsEvictedBlocks(t *testing.T) {
	history, archived := newTestHistory(), blockArchive{}
	history.addEvents(1000, "store")
	source := history.buildReplica(t, history.getLastIndex())
	history.addEvents(100, "store")
	donor := history.buildReplica(t, history.getLastIndex())
	archived.evictAll(t, source)
	archived.evictAll(t, donor)
	damageKeys(t, donor, firstSpace.buildKey(tableHead, "store"))
	source.options.ReadArchive = nil
	_, err := source.MergeReplicas(t.Context(), buildMergeRequest(t, source, donor))
	require.ErrorIs(t, err, ErrArchiveUnavailable)
	source.options.ReadArchive = archived.readBlocks
	installMerge(t, source, buildMergeRequest(t, source, donor))
	requireHeadSeqs(t, source, map[string]int{"store": 1100})
}
