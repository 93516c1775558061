package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

var firstSpace = space{group: testGroup}

// testHistory is the Raft log of testGroup. Its first entry has index 2.
type testHistory struct {
	entries []*raftpb.Entry
	heads   map[string]eventlog.Cursor
}

func newTestHistory() *testHistory { return &testHistory{heads: map[string]eventlog.Cursor{}} }

func (h *testHistory) getLastIndex() uint64 { return uint64(len(h.entries)) + 1 }

func (h *testHistory) addCommand(command Command) {
	command.Term = testTerm
	h.entries = append(h.entries, newEntry(h.getLastIndex()+1, testTerm, EncodeCommand(command)))
}

func (h *testHistory) buildCommit(storeID string, keys ...eventlog.EventKey) StoreCommit {
	head, isFound := h.heads[storeID]
	if !isFound {
		head = eventlog.StartCursor(storeID)
	}
	return StoreCommit{storeID, eventlog.Commit{Block: buildBlock(head, keys...)}}
}

// addEvents adds one entry. The counters of its events are their sequence numbers.
func (h *testHistory) addEvents(eventCount int, storeIDs ...string) {
	var command Command
	for _, storeID := range storeIDs {
		for range eventCount {
			commit := h.buildCommit(storeID, buildCounterKey(h.heads[storeID].Seq+1))
			command.Commits, h.heads[storeID] = append(command.Commits, commit), commit.Commit.Block.End
		}
	}
	h.addCommand(command)
}

func (h *testHistory) addTombstones(storeID string, keys ...eventlog.EventKey) {
	commit := h.buildCommit(storeID)
	commit.Commit.Tombstones = keys
	h.addCommand(Command{Commits: []StoreCommit{commit}})
}

// buildReplica returns a replica that has stored all entries so far, and applied and truncated those up to appliedIndex.
func (h *testHistory) buildReplica(t *testing.T, appliedIndex uint64) *DB {
	db := openDB(t, kv.NewMemory(), smallOptions)
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Bootstrap: &Bootstrap{Applied: EntryID{1, 1}}, Entries: h.entries}}, true))
	_, err := db.Apply([]ApplyRequest{{Group: testGroup, Entries: h.entries[:appliedIndex-1]}})
	require.NoError(t, err)
	releaseStores(t, db)
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Truncate: EntryID{appliedIndex, testTerm}}}, true))
	return db
}

func damageKeys(t *testing.T, db *DB, keys ...[]byte) {
	var damage kv.Batch
	for _, key := range keys {
		damage.Set(key, []byte("damaged"))
	}
	require.NoError(t, db.engine.Write(&damage, true))
}

// findSegmentKey returns the key of the segment that holds event seq.
func findSegmentKey(t *testing.T, db *DB, storeID string, seq uint64) []byte {
	keys := listKeys(t, db.engine, firstSpace.buildKey(tableSegment, storeID))
	index, _ := slices.BinarySearch(keys, string(firstSpace.buildSegmentKey(storeID, seq)))
	return []byte(keys[index])
}

func buildMergeRequest(t *testing.T, source *DB, donors ...*DB) MergeRequest {
	state, err := source.LoadGroup(testGroup)
	require.NoError(t, err)
	request := MergeRequest{Group: testGroup, Last: state.Last, HasResetBetween: func(_, _ uint64) bool { return false }}
	for _, donor := range donors {
		request.Donors = append(request.Donors, MergeSource{ReadPart: donor.NewPartReader(testGroup)})
	}
	return request
}

func installMerge(t *testing.T, source *DB, request MergeRequest) {
	staged, err := source.MergeReplicas(t.Context(), request)
	require.NoError(t, err)
	bootstrap := &Bootstrap{Applied: EntryID{1000, 1000}, KeepsStores: true, NewerStores: staged}
	require.NoError(t, source.WriteRaft([]RaftUpdate{{Group: testGroup, Bootstrap: bootstrap}}, true))
	require.NoError(t, source.Verify(t.Context(), testGroup))
	releaseStores(t, source)
	require.NoError(t, source.Verify(t.Context(), testGroup))
}

// deletedSeq stands for a deleted store in requireHeadSeqs.
const deletedSeq = -1

func requireHeadSeqs(t *testing.T, db *DB, expected map[string]int) {
	stores, err := db.ListStores(testGroup, "", 0)
	require.NoError(t, err)
	actual := map[string]int{}
	for _, store := range stores {
		if actual[store.ID] = int(store.Head.Seq); store.Head.IsDeleted {
			actual[store.ID] = deletedSeq
		}
	}
	require.Equal(t, expected, actual)
}

func TestMergeTakesEachEventFromAReplicaThatCanReadIt(t *testing.T) {
	history := newTestHistory()
	history.addEvents(100, "a", "b", "c", "d", "e", "gap")
	source := history.buildReplica(t, history.getLastIndex())
	history.addEvents(100, "a", "b", "c", "d", "e")
	olderDonor := history.buildReplica(t, history.getLastIndex())
	history.addEvents(100, "a", "b", "c", "f", "g", "gap", "h", "i")
	history.addCommand(Command{DeletedStores: []string{"d", "e", "g2"}})
	history.addTombstones("gap", eventlog.NewMarkKey(50), eventlog.NewMarkKey(199), buildCounterKey(901), buildCounterKey(902), buildCounterKey(903))
	donor := history.buildReplica(t, history.getLastIndex())
	blocks, err := donor.ReadBlocks(testGroup, "gap", 170, 1)
	require.NoError(t, err)
	for _, storeID := range []string{"b", "e", "f", "h"} {
		damageKeys(t, donor, firstSpace.buildKey(tableHead, storeID))
	}
	damageKeys(t, donor, findSegmentKey(t, donor, "c", 1), findSegmentKey(t, donor, "c", 150), findSegmentKey(t, donor, "gap", 171),
		firstSpace.buildKey(tableOutcome, "gap", "tablet", "p.902"))
	damageKeys(t, olderDonor, findSegmentKey(t, olderDonor, "c", 1))

	// A restart before the Bootstrap leaves the replica as it was.
	expectedDigest := computeDigest(t, source)
	_, err = source.MergeReplicas(t.Context(), buildMergeRequest(t, source, olderDonor, donor))
	require.NoError(t, err)
	source = openDB(t, source.engine, smallOptions)
	require.Equal(t, expectedDigest, computeDigest(t, source))
	require.Empty(t, listKeys(t, source.engine, firstSpace.next().buildPrefix(0)))

	installMerge(t, source, buildMergeRequest(t, source, olderDonor, donor))
	for range 2 {
		requireHeadSeqs(t, source, map[string]int{
			"a": 300, "b": 300, "c": 300, "d": deletedSeq, "e": deletedSeq, "f": 100, "g": 100, "g2": deletedSeq, "gap": int(blocks[0].Start.Seq), "h": 100, "i": 100,
		})
		outcome, _, err := findOutcome(source, testGroup, "c", buildCounterKey(250))
		require.NoError(t, err)
		require.EqualValues(t, 250, outcome.Seq)
		for counter, isExpected := range map[uint64]bool{199: false, 901: true, 903: true} {
			_, isFound, err := findOutcome(source, testGroup, "gap", buildCounterKey(counter))
			require.NoError(t, err)
			require.Equal(t, isExpected, isFound, counter)
		}
		marks, err := source.ListMarks(testGroup, "gap")
		require.NoError(t, err)
		require.Equal(t, []uint64{50}, marks)
		source = openDB(t, source.engine, smallOptions)
	}
}

// The source has applied the first round and stored the second. The donor has applied both and stored the third.
func TestMergeLosesNothingToAnyDamagedKeyOfAStateMachine(t *testing.T) {
	history := newTestHistory()
	addRound := func(round int) uint64 {
		history.addEvents(50, "shared", fmt.Sprint("added-", round), fmt.Sprint("deleted-", round+1))
		commit := history.buildCommit("shared", eventlog.EventKey{ClientID: "phone", ID: fmt.Sprintf("%d-without-counter", round)})
		history.heads["shared"] = commit.Commit.Block.End
		history.addCommand(Command{Commits: []StoreCommit{commit}, DeletedStores: []string{fmt.Sprint("deleted-", round)}})
		dropped := buildCounterKey(uint64(900 + round))
		history.addTombstones("shared", dropped, eventlog.NewRefusalKey(dropped), eventlog.NewMarkKey(uint64(50*round)),
			eventlog.NewAliasKey(eventlog.EventKey{ClientID: "clone", ID: buildCounterKey(uint64(round)).ID}))
		return history.getLastIndex()
	}
	firstIndex, secondIndex := addRound(1), addRound(2)
	sourceHistory := *history
	expected, err := history.buildReplica(t, addRound(3)).ListStores(testGroup, "", 0)
	require.NoError(t, err)
	for _, key := range listKeys(t, history.buildReplica(t, secondIndex).engine, firstSpace.buildPrefix(0)) {
		source, donor := sourceHistory.buildReplica(t, firstIndex), history.buildReplica(t, secondIndex)
		damageKeys(t, donor, []byte(key))
		installMerge(t, source, buildMergeRequest(t, source, donor))
		actual, err := source.ListStores(testGroup, "", 0)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%q", key)
	}
}

func TestMergeIgnoresOverwrittenEntries(t *testing.T) {
	history := newTestHistory()
	source := history.buildReplica(t, 1)
	overwritten := EncodeCommand(Command{Term: 1, Commits: []StoreCommit{history.buildCommit("c", buildCounterKey(1))}, DeletedStores: []string{"a", "b"}})
	for index := uint64(2); index <= 4; index++ {
		require.NoError(t, source.WriteRaft([]RaftUpdate{{Group: testGroup, Entries: []*raftpb.Entry{newEntry(index, 1, overwritten)}}}, true))
	}
	history.addEvents(1, "a", "b")
	history.addEvents(1, "a", "b")
	donor := history.buildReplica(t, 2)
	damageKeys(t, donor, firstSpace.buildKey(tableHead, "b"))
	installMerge(t, source, buildMergeRequest(t, source, donor))
	requireHeadSeqs(t, source, map[string]int{"a": 2, "b": 2})
}

func TestMergeInfersNoDeletionAcrossAReset(t *testing.T) {
	earlier, later := newTestHistory(), newTestHistory()
	earlier.addEvents(1, "lost")
	later.addEvents(1, "added")
	source, donor := earlier.buildReplica(t, 2), later.buildReplica(t, 2)
	damageKeys(t, donor, firstSpace.buildKey(tableHead, "lost"))
	request := buildMergeRequest(t, source, donor)
	request.HasResetBetween = func(_, _ uint64) bool { return true }
	installMerge(t, source, request)
	requireHeadSeqs(t, source, map[string]int{"lost": 1, "added": 1})
}

func TestMergeAbortsNoSnapshot(t *testing.T) {
	history := newTestHistory()
	source := history.buildReplica(t, 1)
	history.addEvents(1, "a")
	donor := history.buildReplica(t, 2)
	request, snapshot := buildMergeRequest(t, source, donor), stageChunks(t, source, readChunks(t, donor))
	_, err := source.MergeReplicas(t.Context(), request)
	require.ErrorContains(t, err, "receiving a snapshot")
	require.NoError(t, source.WriteRaft([]RaftUpdate{{Group: testGroup, Install: snapshot}}, true))
	_, err = source.MergeReplicas(t.Context(), request)
	require.ErrorContains(t, err, "the stored log ends at")
}

func TestMergeChecksTheFreeSpaceForUnappliedEntries(t *testing.T) {
	history := newTestHistory()
	history.addEvents(1, "a")
	source, errFull := history.buildReplica(t, 1), errors.New("the disk is full")
	request := buildMergeRequest(t, source)
	request.CheckFreeSpace = func() error { return errFull }
	_, err := source.MergeReplicas(t.Context(), request)
	require.ErrorIs(t, err, errFull)
}

func TestBootstrapAppliesTheReadableEntriesOfADamagedReplica(t *testing.T) {
	history := newTestHistory()
	history.addEvents(1, "damaged", "intact")
	history.addEvents(1, "lost")
	history.addEvents(1, "damaged", "intact")
	db := history.buildReplica(t, 2)
	damageKeys(t, db, firstSpace.buildKey(tableHead, "damaged"), entryKey(testGroup, 3))
	bootstrap := &Bootstrap{Applied: EntryID{1000, 1000}, KeepsStores: true, AppliesLog: true}
	require.NoError(t, db.WriteRaft([]RaftUpdate{{Group: testGroup, Bootstrap: bootstrap}}, true))
	head, err := openDB(t, db.engine, smallOptions).ReadHead(testGroup, "intact")
	require.NoError(t, err)
	require.EqualValues(t, 2, head.Seq)
}
