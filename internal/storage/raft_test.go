package storage

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestRaftLogMatchesMemoryStorage(t *testing.T) {
	random, engine := rand.New(rand.NewPCG(1, 0)), kv.NewMemory()
	db := openDB(t, engine, Options{})
	references := []*raft.MemoryStorage{raft.NewMemoryStorage(), raft.NewMemoryStorage()}
	getBounds := func(group uint64) (firstIndex, lastIndex uint64) {
		firstIndex, _ = references[group].FirstIndex()
		lastIndex, _ = references[group].LastIndex()
		return firstIndex, lastIndex
	}
	for term := uint64(1); term < 400; term++ {
		var updates []RaftUpdate
		for range 1 + random.IntN(3) {
			update := RaftUpdate{Group: random.Uint64N(2)}
			reference := references[update.Group]
			firstIndex, lastIndex := getBounds(update.Group)
			startIndex := lastIndex + 1 - random.Uint64N(2)*random.Uint64N(lastIndex+2-firstIndex)
			for offset := range random.Uint64N(100) {
				update.Entries = append(update.Entries, newEntry(startIndex+offset, term, make([]byte, 1+random.IntN(30))))
			}
			require.NoError(t, reference.Append(update.Entries))
			if _, lastIndex = getBounds(update.Group); random.IntN(5) == 0 && lastIndex >= firstIndex {
				update.Truncate.Index = firstIndex + random.Uint64N(lastIndex+1-firstIndex)
				update.Truncate.Term, _ = reference.Term(update.Truncate.Index)
				require.NoError(t, reference.Compact(update.Truncate.Index))
			}
			updates = append(updates, update)
		}
		require.NoError(t, db.WriteRaft(updates, true))
		if random.IntN(10) == 0 {
			engine = engine.Crash(0)
			db = openDB(t, engine, Options{})
		}

		group := random.Uint64N(2)
		firstIndex, lastIndex := getBounds(group)
		state, err := db.LoadGroup(group)
		require.NoError(t, err)
		require.Equal(t, []uint64{firstIndex - 1, lastIndex}, []uint64{state.Truncated.Index, state.Last.Index})
		require.Len(t, listKeys(t, engine, groupPrefix(spaceRaftLog, group)), int(lastIndex+1-firstIndex))
		for _, index := range []uint64{0, firstIndex - 1, firstIndex, lastIndex, lastIndex + 1} {
			expectedTerm, expectedErr := references[group].Term(index)
			actualTerm, err := db.ReadTerm(group, index)
			require.Equal(t, expectedErr, err)
			require.Equal(t, expectedTerm, actualTerm)
		}
		low, maxSize := firstIndex-1+random.Uint64N(lastIndex+2-firstIndex), random.Uint64N(500)
		expected, expectedErr := references[group].Entries(low, lastIndex+1, maxSize)
		actual, err := db.ReadEntries(group, low, lastIndex+1, maxSize)
		require.Equal(t, expectedErr, err)
		require.Len(t, actual, len(expected))
		for index := range expected {
			require.True(t, proto.Equal(expected[index], actual[index]))
		}
	}
}

func TestWriteRaftRefusesGapAndWritesNothing(t *testing.T) {
	db := openDB(t, kv.NewMemory(), Options{})
	valid := RaftUpdate{Group: 1, Entries: []*raftpb.Entry{newEntry(1, 1, nil)}}
	for _, invalid := range []RaftUpdate{
		{Group: 2, Entries: []*raftpb.Entry{newEntry(2, 1, nil)}},
		{Group: 2, Entries: []*raftpb.Entry{newEntry(1, 1, nil), newEntry(3, 1, nil)}},
		{Group: 2, Truncate: EntryID{1, 1}},
	} {
		err := db.WriteRaft([]RaftUpdate{valid, invalid}, true)
		var groupErr *GroupError
		require.ErrorAs(t, err, &groupErr)
		require.ErrorIs(t, err, eventlog.ErrInvalid)
		require.EqualValues(t, 2, groupErr.Group)
		_, err = db.ReadEntries(1, 1, 2, math.MaxUint64)
		require.Equal(t, raft.ErrUnavailable, err)
	}
}

func TestGroupLifecycle(t *testing.T) {
	engine := kv.NewMemory()
	db := openDB(t, engine, smallOptions)
	bootstrap := &Bootstrap{Applied: EntryID{5, 1}, ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}, Values: []Value{{"a", []byte("1")}, {"b", []byte{}}}}
	require.NoError(t, db.WriteRaft([]RaftUpdate{
		{Group: testGroup, Bootstrap: bootstrap, Metadata: []byte("replica 1"), HardState: &raftpb.HardState{Term: new(uint64(2)), Vote: new(uint64(3))}},
		{Group: testGroup, Entries: []*raftpb.Entry{newEntry(6, 2, nil)}},
		{Group: math.MaxUint64, Metadata: []byte("other")},
	}, false))
	appendEvents(t, db, "store", 3)
	_, err := db.Apply([]ApplyRequest{{Group: testGroup, Values: []Value{{"a", nil}, {"c", []byte("3")}}}})
	require.NoError(t, err)
	require.NoError(t, db.Sync())

	engine = engine.Crash(0)
	db = openDB(t, engine, smallOptions)
	states, err := db.LoadGroups()
	require.NoError(t, err)
	require.Len(t, states, 2)
	state := states[0]
	require.Equal(t, []EntryID{{5, 1}, {6, 2}, {6, 2}}, []EntryID{state.Truncated, state.Last, state.Applied})
	require.Equal(t, []uint64{2, 3, 6}, []uint64{state.HardState.GetTerm(), state.HardState.GetVote(), state.HardState.GetCommit()})
	require.Equal(t, bootstrap.ConfState.Voters, state.ConfState.Voters)
	require.Equal(t, "replica 1", string(state.Metadata))
	values, err := db.ReadValues(testGroup)
	require.NoError(t, err)
	require.Equal(t, []Value{{"b", []byte{}}, {"c", []byte("3")}}, values)

	_, isFound, err := findOutcome(db, testGroup, "store", buildCounterKey(1))
	require.NoError(t, err)
	require.True(t, isFound)
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Tombstone: []byte("removed")}, {Group: testGroup, Remove: true}}, true))
	_, isFound, err = findOutcome(db, testGroup, "store", buildCounterKey(1))
	require.NoError(t, err)
	require.False(t, isFound)
	releaseStores(t, db)
	require.Empty(t, listKeys(t, engine, []byte{spaceState}))
	require.Empty(t, listKeys(t, engine, []byte{spaceRaftLog}))
	require.Equal(t, []string{string(groupKey(testGroup, fieldTombstone)), string(groupKey(math.MaxUint64, fieldMetadata))}, listKeys(t, engine, []byte{spaceGroup}))
}

func TestIdentityAndFormatVersion(t *testing.T) {
	engine := kv.NewMemory()
	db := openDB(t, engine, Options{})
	_, isFound, err := db.ReadIdentity()
	require.NoError(t, err)
	require.False(t, isFound)
	require.NoError(t, db.WriteIdentity(Identity{"cluster", 4}))
	require.NoError(t, db.WriteNodeValue("peers", []byte("a,b")))

	db = openDB(t, engine.Crash(0), Options{})
	identity, _, err := db.ReadIdentity()
	require.NoError(t, err)
	require.Equal(t, Identity{"cluster", 4}, identity)
	value, err := db.ReadNodeValue("peers")
	require.NoError(t, err)
	require.Equal(t, "a,b", string(value))

	require.NoError(t, db.writeSynced([]byte{spaceFormat}, appendUints(nil, FormatVersion+1)))
	_, err = Open(db.engine, Options{})
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}
