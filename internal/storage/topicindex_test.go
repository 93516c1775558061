package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func drawTopicName(random *rand.Rand) string {
	return fmt.Sprint("a/", random.IntN(30), []string{"", "/", "/b/c/d/e"}[random.IntN(3)], random.IntN(30))
}

func drawTopicCommit(random *rand.Rand, head eventlog.Cursor) (commit eventlog.Commit, records []eventlog.Record) {
	var data []byte
	var metadata eventlog.MetadataBuilder
	for index := range uint64(1 + random.IntN(8)) {
		event := eventlog.Event{Seq: head.Seq + index + 1, ClientID: fmt.Sprint("client", random.IntN(200)), Type: "noted", Data: []byte("{}")}
		switch event.ID = fmt.Sprint("a.", event.Seq); {
		case random.IntN(400) == 0:
		case random.IntN(2) == 0:
			event.ConflictKeys = eventlog.Scope{drawTopicName(random)}
		default:
			event.ConflictKeys, event.Topics = eventlog.Scope{}, []string{drawTopicName(random)}
		}
		records, data = append(records, eventlog.NewRecord(&event)), eventlog.AppendRecord(data, &event)
		metadata.AddEvent(1, event.Topics)
	}
	if commit.Block = eventlog.NewBlock(head, data, len(records)); random.IntN(10) == 0 {
		commit.Block = commit.Block.Compress()
	}
	commit.Block.Metadata = metadata.Build()
	return commit, records
}

func drawSubscription(t *testing.T, random *rand.Rand) *eventlog.Subscription {
	var lists [3][]string
	name, kind := drawTopicName(random), random.IntN(len(lists))
	lists[kind] = []string{[]string{name, name[:1+random.IntN(len(name))], fmt.Sprint("client", random.IntN(200))}[kind]}
	subscription, err := eventlog.NewSubscription(lists[0], lists[1], lists[2])
	require.NoError(t, err)
	return subscription
}

func TestTopicIndexSkipsOnlyUnselectedEvents(t *testing.T) {
	for seed := range uint64(3) {
		random, engine := rand.New(rand.NewPCG(seed, 0)), kv.NewMemory()
		db, head := openDB(t, engine, smallOptions), eventlog.StartCursor("store")
		var expected []eventlog.Record
		for step := range 400 {
			commit, records := drawTopicCommit(random, head)
			applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}})
			switch head, expected = commit.Block.End, append(expected, records...); random.IntN(10) {
			case 0:
				releaseStores(t, db)
			case 1:
				maintainFully(t, db, startTime)
			}
			if step%100 == 99 {
				releaseStores(t, db)
				require.NoError(t, db.Sync())
				db = openDB(t, engine, smallOptions)
			}
		}
		requireStoredRecords(t, db, expected)

		// The first span loses its page, like one of an earlier release.
		space := db.getSpace(testGroup)
		prefix := space.buildShardKey("store", topicShard, 0)
		var batch kv.Batch
		batch.Delete([]byte(listKeys(t, engine, prefix[:len(prefix)-8])[0]))
		require.NoError(t, engine.Write(&batch, false))

		requireSkipsOnlyUnselected(t, db, random, expected)
	}
}

func requireSkipsOnlyUnselected(t *testing.T, db *DB, random *rand.Rand, expected []eventlog.Record) {
	skippedCount, skippableCount := 0, 0
	log := eventlog.LogID{StoreID: "store", Generation: readStoreState(t, db, "store").Generation}
	for range 2000 {
		subscription, afterSeq := drawSubscription(t, random), random.Uint64N(uint64(len(expected)))
		seq, err := db.SkipUnselected(testGroup, eventlog.TopicQuery{LogID: eventlog.LogID{StoreID: "store", Generation: log.Generation + 1}, Subscription: subscription}, afterSeq)
		require.NoError(t, err)
		require.Equal(t, afterSeq, seq, "the replica is in another generation")
		seq, err = db.SkipUnselected(testGroup, eventlog.TopicQuery{LogID: log, Subscription: subscription}, afterSeq)
		require.NoError(t, err)
		unselectedCount := slices.IndexFunc(expected[afterSeq:], func(record eventlog.Record) bool { return subscription.Selects(&record.Event) })
		if unselectedCount < 0 {
			unselectedCount = len(expected[afterSeq:])
		}
		require.GreaterOrEqual(t, seq, afterSeq)
		require.LessOrEqual(t, seq, afterSeq+uint64(unselectedCount), "subscription=%v", subscription)
		skippedCount, skippableCount = skippedCount+int(seq-afterSeq), skippableCount+unselectedCount
	}
	require.Greater(t, skippedCount, skippableCount/2)
}

func requireStoredRecords(t *testing.T, db *DB, expected []eventlog.Record) {
	var actual []eventlog.Record
	blocks, err := db.ReadBlocks(testGroup, "store", 0, 1<<30)
	require.NoError(t, err)
	for _, block := range blocks {
		actual, err = block.AppendRecords(actual, 0)
		require.NoError(t, err)
	}
	require.Equal(t, expected, actual)
	expectedSize := 0
	for _, record := range expected {
		expectedSize += record.GetSize()
	}
	head, err := db.ReadHead(testGroup, "store")
	require.NoError(t, err)
	require.EqualValues(t, expectedSize, head.LogSize)
}

func TestSummaryKeepsTheTopicIndexAndTheSizeOfTopics(t *testing.T) {
	random, db, head := rand.New(rand.NewPCG(1, 0)), openDB(t, kv.NewMemory(), smallOptions), eventlog.StartCursor("store")
	var summary *Summary
	var expected []eventlog.Record
	expectedSize := 0
	for range 100 {
		commit, records := drawTopicCommit(random, head)
		next, err := SummarizeBlock(commit.Block)
		require.NoError(t, err)
		if head, expected, expectedSize = commit.Block.End, append(expected, records...), expectedSize+commit.Block.GetSize(); summary == nil {
			summary = next
		} else {
			require.True(t, summary.Extend(next, 1<<20))
		}
	}
	summary.ArchiveID = "archive"
	applyCommand(t, db, Command{Term: testTerm, Summaries: []StoreSummary{{"store", summary.Encode()}}})
	releaseStores(t, db)
	stored, err := db.ReadHead(testGroup, "store")
	require.NoError(t, err)
	require.EqualValues(t, expectedSize, stored.LogSize)
	requireSkipsOnlyUnselected(t, db, random, expected)
}
