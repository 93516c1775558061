package leader

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	shardedPartitionCount = 16
	shardedStoreCount     = 160
)

// shardedFixture runs many stores on real storage. Store i has the subscription i, and is in partition 1 + i%shardedPartitionCount.
type shardedFixture struct {
	fixture
	db          *storage.DB
	proposals   []storage.ApplyRequest
	lastIndexes map[uint64]uint64
	// batches holds all output, and outputs what does not depend on the shard count, by message or receipt ID.
	batches [][]byte
	outputs map[uint64][]string
}

func (f *shardedFixture) Propose(partition, term uint64, data []byte) bool {
	f.lastIndexes[partition]++
	if count := len(f.proposals); count == 0 || f.proposals[count-1].Group != partition {
		f.proposals = append(f.proposals, storage.ApplyRequest{Group: partition})
	}
	request := &f.proposals[len(f.proposals)-1]
	request.Entries = append(request.Entries, &raftpb.Entry{Term: &term, Index: new(f.lastIndexes[partition]), Data: data})
	return true
}

func (f *shardedFixture) SendToRelay(_ uint64, batch *peerwire.LeaderBatch) {
	encoded, err := batch.MarshalVT()
	require.NoError(f.t, err)
	f.batches = append(f.batches, encoded)
	for _, message := range batch.GetMessages() {
		update, result := message.GetUpdate(), message.GetResponse().GetAppendResult().Decode()
		output := fmt.Sprintf("%T %T %v %d %v", message.GetBody(), message.GetDeviceOutput().GetMessage().GetBody(), update.Head(), len(update.GetChanges()), result)
		f.outputs[message.GetId()] = append(f.outputs[message.GetId()], output)
	}
	for kind, ids := range [][]uint64{batch.GetReceiptIds(), batch.GetCommittedReceiptIds()} {
		for _, id := range ids {
			f.outputs[id] = append(f.outputs[id], fmt.Sprint("receipt ", kind))
		}
	}
}

// runIteration passes messages to the Leader, and completes the disk tasks of one flush.
func (f *shardedFixture) runIteration(messages []*peerwire.RelayMessage) {
	f.now = f.now.Add(20 * time.Millisecond)
	f.Receive(f.now, 1, &peerwire.RelayBatch{Messages: messages})
	f.EndEpoch(f.now)
	for f.Leader.Flush(f.now); len(f.reads) > 0; f.Leader.Flush(f.now) {
		for _, read := range f.reads {
			read.Run(f.db)
			f.CompleteStoreRead(f.now, read)
		}
		f.reads = nil
	}
	var results []storage.ApplyResult
	for _, request := range f.proposals {
		applied, err := f.db.Apply([]storage.ApplyRequest{request})
		require.NoError(f.t, err)
		results = append(results, applied...)
	}
	f.proposals = nil
	f.Apply(f.now, results...)
	f.Leader.Flush(f.now)
}

// runShardedWorkload mixes pushes, a few of which conflict, with appends, disconnections and deletions.
func runShardedWorkload(t *testing.T, seed uint64, shardCount int, runTasks func(int, func(int))) *shardedFixture {
	db, err := storage.Open(kv.NewMemory(), storage.Options{})
	require.NoError(t, err)
	f := &shardedFixture{fixture: fixture{t: t, now: time.Unix(1, 0)}, db: db, lastIndexes: map[uint64]uint64{}, outputs: map[uint64][]string{}}
	f.Leader = New(Config{
		NodeID: 1, Cluster: f, Sequencer: sequencer.DefaultConfig(), Random: rand.New(rand.NewPCG(1, 2)), Memory: memory.NewAccount(1 << 30),
		ShardCount: shardCount, RunTasks: runTasks,
	})
	f.SetEpochLength(time.Duration(seed%2) * 16 * time.Millisecond)
	getAttachmentID := func(storeIndex uint64) uint64 { return shardedStoreCount + storeIndex%shardedPartitionCount }
	var messages []*peerwire.RelayMessage
	for index := range uint64(shardedStoreCount) {
		if index < shardedPartitionCount {
			f.StartTerm(f.now, 1+index, 1)
			messages = append(messages, &peerwire.RelayMessage{Id: getAttachmentID(index), Body: &peerwire.RelayMessage_Attach{Attach: &peerwire.Attach{Partition: 1 + index}}})
		}
		subscribe := &peerwire.Subscribe{AttachmentId: getAttachmentID(index), StoreId: fmt.Sprint("store-", index)}
		messages = append(messages, &peerwire.RelayMessage{Id: index, Body: &peerwire.RelayMessage_Subscribe{Subscribe: subscribe}})
	}
	random, lastID, pushCounts := rand.New(rand.NewPCG(seed, 0)), uint64(2*shardedStoreCount), map[uint64]uint64{}
	for range 20 {
		f.runIteration(messages)
		messages = nil
		for range 400 {
			lastID += 2
			index, connectionID := random.Uint64N(shardedStoreCount), random.Uint64N(3)
			connectionID += 3 * index
			event := eventlog.Event{ClientID: fmt.Sprint("device-", connectionID), ID: fmt.Sprint("a.", lastID), Type: "noted", Data: []byte("1"), ConflictKeys: eventlog.Scope{}}
			if random.IntN(20) == 0 {
				event.ConflictKeys = eventlog.Scope{"job"}
			}
			message, storeID := &peerwire.RelayMessage{Id: index, ReceiptId: lastID + 1}, fmt.Sprint("store-", index)
			submit := func(request *peerwire.Request) {
				request.AttachmentId = getAttachmentID(index)
				message.Id, message.Body = lastID, &peerwire.RelayMessage_Request{Request: request}
			}
			// The other messages are rare in the first half, so that it has long runs of inputs.
			switch choice := random.IntN(400); {
			case choice == 0:
				submit(peerwire.NewDeleteStoreRequest(storeID))
			case choice == 1:
				message.Body = &peerwire.RelayMessage_DisconnectedId{DisconnectedId: connectionID}
			case choice < 100 && len(messages) >= 200:
				event.ClientID = "appender"
				submit(peerwire.NewAppendRequest(storeID, sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &event)}))
			default:
				push := &wire.Push{Chain: 1, Versions: []*wire.Version{{Index: pushCounts[connectionID], Record: eventlog.AppendRecord(nil, &event)}}}
				pushCounts[connectionID]++
				message.Body = &peerwire.RelayMessage_DeviceInput{DeviceInput: &peerwire.DeviceInput{
					ConnectionId: connectionID, ClientId: event.ClientID, Message: &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}},
				}}
			}
			messages = append(messages, message)
		}
	}
	return f
}

func TestShardsDoNotChangeOutput(t *testing.T) {
	for seed := range uint64(4) {
		parallelRunCount := 0
		parallel := runShardedWorkload(t, seed, 8, func(taskCount int, run func(int)) {
			parallelRunCount++
			var tasks sync.WaitGroup
			for index := range taskCount {
				tasks.Go(func() { run(index) })
			}
			tasks.Wait()
		})
		require.Greater(t, parallelRunCount, 50)
		require.Equal(t, runShardedWorkload(t, seed, 8, nil).batches, parallel.batches, "seed %d", seed)

		single := runShardedWorkload(t, seed, 1, nil)
		require.Equal(t, single.outputs, parallel.outputs, "seed %d", seed)
		require.Equal(t, single.Stats(), parallel.Stats())
		counters := parallel.SumCounters()
		require.Equal(t, single.SumCounters(), counters)
		require.Greater(t, counters.ConfirmedEventCount, uint64(3000))
		require.Positive(t, counters.OfferCount)
	}
}

func TestShardsSharePartitionsWithCommonStride(t *testing.T) {
	l := New(Config{Memory: memory.NewAccount(1 << 20), ShardCount: 8})
	for _, stride := range []uint64{1, 2, 3, 4} {
		partitionCounts := map[*shard]int{}
		for id := uint64(0); id < 96; id += stride {
			partitionCounts[l.getShard(id)]++
		}
		require.Len(t, partitionCounts, 8)
		for _, partitionCount := range partitionCounts {
			require.InDelta(t, 12/stride, partitionCount, 2, "stride %d", stride)
		}
	}
}
