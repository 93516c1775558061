package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

var summaryTestOptions = Options{BlockSize: 1 << 10, SpanSize: 4 << 10, IndexFlushEventCount: 64}

// summarizeEvents appends to the model, and returns the summaries of those events. archived gets their blocks.
func (m *evictionModel) summarizeEvents(t *testing.T, archived blockArchive, summaryCount int) (commands []Command) {
	for range summaryCount {
		var summary *Summary
		var blocks []eventlog.Block
		for range 1 + m.random.IntN(4) {
			start := m.head
			m.appendEvents(t, 1+m.random.IntN(200))
			var records []byte
			var metadata eventlog.MetadataBuilder
			for seq := start.Seq + 1; seq <= m.head.Seq; seq++ {
				records = eventlog.AppendRecord(records, &m.events[seq-1])
				metadata.AddRun(1, int64(seq), nil)
			}
			block := eventlog.NewBlock(start, records, int(m.head.Seq-start.Seq))
			block.Metadata = metadata.Build()
			next, err := SummarizeBlock(block)
			require.NoError(t, err)
			if blocks = append(blocks, block); summary == nil {
				summary = next
			} else {
				decoded, err := DecodeSummary(next.Encode())
				require.NoError(t, err)
				require.True(t, summary.Extend(decoded, 1<<20))
			}
		}
		joined, err := eventlog.JoinBlocks(nil, slices.Values(blocks))
		require.NoError(t, err)
		archived[joined.End], summary.ArchiveID = joined, "archive"
		commands = append(commands, Command{Term: testTerm, Summaries: []StoreSummary{{"store", summary.Encode()}}})
	}
	return commands
}

func applyTogether(t *testing.T, db *DB, commands []Command) {
	applied, err := db.ReadApplied(testGroup)
	require.NoError(t, err)
	var entries []*raftpb.Entry
	for index, command := range commands {
		entries = append(entries, newEntry(applied.Index+1+uint64(index), testTerm, EncodeCommand(command)))
	}
	_, err = db.Apply([]ApplyRequest{{Group: testGroup, Entries: entries}})
	require.NoError(t, err)
}

func TestSummariesGiveTheAnswersOfTheirEvents(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			model, archived, engine := newEvictionModel(seed), blockArchive{}, kv.NewMemory()
			db, err := Open(engine, summaryTestOptions)
			require.NoError(t, err)
			var commands []Command
			if seed%2 == 1 {
				// The engine keeps the deleted indexes until the end of the Apply that has the first summaries.
				newEvictionModel(seed+100).appendEvents(t, 900, db)
				commands = []Command{{Term: testTerm, DeletedStores: []string{"store"}, RevivedStores: []string{"store"}}}
			}
			for range 3 {
				added := model.summarizeEvents(t, archived, 1+model.random.IntN(3))
				applyTogether(t, db, slices.Concat(commands, added, added[:1]))
				model.requireAnswers(t, db, archived)
				if commands = nil; model.random.IntN(2) == 0 {
					engine = engine.Crash(engine.UnsyncedWriteCount())
					db, err = Open(engine, summaryTestOptions)
					require.NoError(t, err)
				} else {
					releaseStores(t, db)
				}
			}
			head, err := db.ReadHead(testGroup, "store")
			require.NoError(t, err)
			require.EqualValues(t, model.head.Seq, head.CommitTimeMs)
			model.appendEvents(t, 600, db)
			model.requireAnswers(t, db, archived)
			archived.evictAll(t, db)
			model.requireAnswers(t, db, archived)
		})
	}
}

func TestSummaryFollowsOnlySummaries(t *testing.T) {
	for name, prepare := range map[string]func(*evictionModel, *DB){
		"events": func(model *evictionModel, db *DB) { model.appendEvents(t, 5, db) },
		"a gap":  func(model *evictionModel, _ *DB) { model.appendEvents(t, 5) },
		"a tombstone": func(model *evictionModel, db *DB) {
			commit := eventlog.Commit{Block: eventlog.Block{Start: model.head, End: model.head}, Tombstones: []eventlog.EventKey{{ClientID: "c", ID: "e"}}}
			applyCommand(t, db, Command{Term: testTerm, Commits: []StoreCommit{{"store", commit}}})
		},
	} {
		model := newEvictionModel(1)
		db, err := Open(kv.NewMemory(), summaryTestOptions)
		require.NoError(t, err)
		applyTogether(t, db, model.summarizeEvents(t, blockArchive{}, 1))
		prepare(model, db)
		expected, err := db.ReadHead(testGroup, "store")
		require.NoError(t, err)
		result := applyCommand(t, db, model.summarizeEvents(t, blockArchive{}, 1)[0])[0]
		require.Equal(t, expected.Cursor, result.Head, name)
	}
}

func TestChangedSummaryIsRefusedOrApplied(t *testing.T) {
	encoded := newEvictionModel(1).summarizeEvents(t, blockArchive{}, 1)[0].Summaries[0].Data
	for index := range encoded {
		_, err := DecodeSummary(encoded[:index])
		require.ErrorIs(t, err, eventlog.ErrCorrupt)
		changed := slices.Clone(encoded)
		changed[index] ^= 1 << (index % 8)
		db, err := Open(kv.NewMemory(), summaryTestOptions)
		require.NoError(t, err)
		result := applyCommand(t, db, Command{Term: testTerm, Summaries: []StoreSummary{{"store", changed}}})[0]
		if _, err := DecodeSummary(changed); err != nil {
			require.Zero(t, result.Head.Seq)
		}
	}
}
