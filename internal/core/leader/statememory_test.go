package leader

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const storedPartition = 1

// storedFixture is a fixture whose partition storedPartition applies its entries to a database.
type storedFixture struct {
	*fixture
	db                   *storage.DB
	entries              []*raftpb.Entry
	lastIndex, requestID uint64
	readIDs              []uint64
	responses            []*peerwire.Response
}

func newStoredFixture(t *testing.T, accountSize int) *storedFixture {
	db, err := storage.Open(kv.NewMemory(), storage.Options{})
	require.NoError(t, err)
	f := &storedFixture{fixture: &fixture{t: t, now: time.Unix(1, 0)}, db: db, requestID: 100}
	f.Leader = New(Config{Cluster: f, Sequencer: sequencer.DefaultConfig(), Random: rand.New(rand.NewPCG(1, 2)), Memory: memory.NewAccount(accountSize)})
	f.StartTerm(f.now, storedPartition, 1)
	f.receive(&peerwire.RelayMessage{Body: &peerwire.RelayMessage_Attach{Attach: &peerwire.Attach{Partition: storedPartition}}})
	return f
}

func (f *storedFixture) Propose(_, term uint64, data []byte) bool {
	f.lastIndex++
	f.entries = append(f.entries, &raftpb.Entry{Term: &term, Index: new(f.lastIndex), Data: data})
	return true
}

func (f *storedFixture) StartRead(_, readID uint64) { f.readIDs = append(f.readIDs, readID) }

func (f *storedFixture) SendToRelay(_ uint64, batch *peerwire.LeaderBatch) {
	for _, message := range batch.GetMessages() {
		if response := message.GetResponse(); response != nil {
			f.responses = append(f.responses, response)
		}
	}
}

// appendEvents returns the answer to a push of eventCount events with counters from firstCounter.
func (f *storedFixture) appendEvents(storeID, clientID string, baseSeq uint64, firstCounter, eventCount int, scope eventlog.Scope) sequencer.AppendResult {
	request := sequencer.AppendRequest{BaseSeq: baseSeq}
	for offset := range eventCount {
		event := eventlog.Event{ClientID: clientID, ID: fmt.Sprint("a.", firstCounter+offset), Type: "noted", Data: []byte("1"), ConflictKeys: scope}
		request.Records = eventlog.AppendRecord(request.Records, &event)
	}
	f.requestID, f.responses = f.requestID+1, nil
	f.receive(&peerwire.RelayMessage{Id: f.requestID, Body: &peerwire.RelayMessage_Request{Request: peerwire.NewAppendRequest(storeID, request)}})
	for stepCount := 0; len(f.responses) == 0; stepCount++ {
		require.Less(f.t, stepCount, 100, "the push has no answer")
		f.now = f.now.Add(10 * time.Microsecond)
		f.Leader.Flush(f.now)
		f.completeTasks()
	}
	return f.responses[0].GetAppendResult().Decode()
}

func (f *storedFixture) completeTasks() {
	for _, read := range f.reads {
		read.Run(f.db)
		f.CompleteStoreRead(f.now, read)
	}
	if len(f.entries) > 0 {
		results, err := f.db.Apply([]storage.ApplyRequest{{Group: storedPartition, Entries: f.entries}})
		require.NoError(f.t, err)
		for _, result := range results {
			f.Apply(f.now, result)
		}
	}
	for _, readID := range f.readIDs {
		f.CompleteRead(storedPartition, readID)
	}
	f.reads, f.entries, f.readIDs = nil, nil, nil
}

func measureHeapSize() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestIdleStateFitsItsReservation(t *testing.T) {
	const accountSize = 16 << 20
	for name, test := range map[string]struct{ pushCount, storeCount, clientCount, eventCount int }{
		"many stores":  {4000, 4000, 1, 1},
		"many clients": {20_000, 1, 20_000, 1},
		"long pushes":  {60, 60, 1, eventlog.MaxPushEventCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStoredFixture(t, accountSize)
			f.config.Sequencer.MaxKeyIndexSize = accountSize / 32
			for index := range test.pushCount {
				result := f.appendEvents(fmt.Sprint("store-", index%test.storeCount), fmt.Sprint("client-", index%test.clientCount), 0, 0, test.eventCount, eventlog.Scope{})
				require.Equal(t, sequencer.AppendCommitted, result.Status)
			}
			freeSize, _ := f.config.Memory.GetStats()
			require.Less(t, accountSize-freeSize, accountSize/4)

			heapSize := measureHeapSize()
			f.endTerm(storedPartition)
			require.Less(t, heapSize-measureHeapSize(), accountSize-freeSize+f.config.Sequencer.MaxKeyIndexSize)
			freeSize, _ = f.config.Memory.GetStats()
			require.Equal(t, accountSize, freeSize)
		})
	}
}

func TestReleaseOfIdleStateChangesNoAnswer(t *testing.T) {
	const storeCount = 500
	small, large := newStoredFixture(t, 2<<20), newStoredFixture(t, 1<<30)
	random, headSeqs, statusCounts := rand.New(rand.NewPCG(3, 4)), map[string]uint64{}, map[sequencer.AppendStatus]int{}
	scopes := []eventlog.Scope{nil, {}, {"a"}, {"b"}, {"a", "c"}}
	for index := range 8 * storeCount {
		storeID, clientID := fmt.Sprint("store-", random.IntN(storeCount)), fmt.Sprint("client-", random.IntN(2))
		baseSeq, counter, eventCount, scope := random.Uint64N(headSeqs[storeID]+1), random.IntN(12), 1+random.IntN(2), scopes[random.IntN(len(scopes))]
		expected := large.appendEvents(storeID, clientID, baseSeq, counter, eventCount, scope)
		require.Equal(t, expected, small.appendEvents(storeID, clientID, baseSeq, counter, eventCount, scope), "push %d", index)
		headSeqs[storeID] = expected.HeadSeq
		statusCounts[expected.Status]++
	}
	require.Len(t, statusCounts, 3, "commits, conflicts and duplicates")
	require.Less(t, len(small.partitions[storedPartition].stores), len(large.partitions[storedPartition].stores)/2)
}
