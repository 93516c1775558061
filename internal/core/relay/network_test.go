package relay_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/relay"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	testPartition = 0
	testStoreID   = "depot"
	stepDuration  = 5 * time.Millisecond
)

// network joins one Relay to the Leaders of the nodes 1 and 2. They share one log
// and one database in the place of Raft.
type network struct {
	completions []func() // of disk reads
	t           *testing.T
	now         time.Time
	random      *rand.Rand
	db          *storage.DB
	relay       *relay.Relay
	leaders     map[uint64]*leader.Leader

	leaderID, term, lastIndex                        uint64
	unapplied                                        []*raftpb.Entry
	isLogStalled                                     bool
	entryCount, batchCount, readCount, epochEndCount int

	// lossRate, copyRate and delayRate apply to each message.
	lossRate, copyRate, delayRate float64
	inTransit                     []func()
}

func newNetwork(t *testing.T, seed uint64) *network {
	db, err := storage.Open(kv.NewMemory(), storage.Options{})
	require.NoError(t, err)
	n := &network{t: t, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(seed, 0)), db: db, leaders: map[uint64]*leader.Leader{}}
	n.relay = relay.New(n, n.random.Uint64())
	for _, nodeID := range []uint64{1, 2} {
		side := leaderSide{n, nodeID}
		n.leaders[nodeID] = leader.New(leader.Config{Cluster: side, Sequencer: sequencer.DefaultConfig(), Random: n.random, Memory: memory.NewAccount(8 << 10)})
	}
	n.elect(1)
	return n
}

// elect loses the unapplied entries of the previous term.
func (n *network) elect(nodeID uint64) {
	if previous := n.leaders[n.leaderID]; previous != nil {
		previous.CloseTerm(n.now, testPartition)
	}
	n.electWithoutNotice(nodeID)
}

// electWithoutNotice leaves the previous leader unaware that it is deposed.
func (n *network) electWithoutNotice(nodeID uint64) {
	n.leaderID, n.term, n.unapplied = nodeID, n.term+1, nil
	n.leaders[nodeID].StartTerm(n.now, testPartition, n.term)
}

func (n *network) transmit(deliver func()) {
	if n.random.Float64() >= n.lossRate {
		n.inTransit = append(n.inTransit, deliver)
	}
}

func (n *network) run(duration time.Duration) {
	for end := n.now.Add(duration); n.now.Before(end); n.now = n.now.Add(stepDuration) {
		arriving := n.inTransit
		n.inTransit = nil
		for _, deliver := range arriving {
			isDelayed := n.random.Float64() < n.delayRate
			if !isDelayed {
				deliver()
			}
			if isDelayed || n.random.Float64() < n.copyRate {
				n.inTransit = append(n.inTransit, deliver)
			}
		}
		for ; len(n.completions) > 0; n.completions = n.completions[1:] {
			n.completions[0]()
		}
		n.applyEntries()
		n.relay.Flush(n.now)
		n.leaders[1].Flush(n.now)
		n.leaders[2].Flush(n.now)
	}
}

func (n *network) applyEntries() {
	if n.isLogStalled || len(n.unapplied) == 0 {
		return
	}
	for _, entry := range n.unapplied {
		n.lastIndex++
		entry.Index = new(n.lastIndex)
	}
	results, err := n.db.Apply([]storage.ApplyRequest{{Group: testPartition, Entries: n.unapplied}})
	require.NoError(n.t, err)
	n.unapplied = nil
	for _, result := range results {
		n.leaders[n.leaderID].Apply(n.now, result)
	}
}

func (n *network) readHead() eventlog.Cursor {
	head, err := n.db.ReadHead(testPartition, testStoreID)
	require.NoError(n.t, err)
	return head.Cursor
}

func (n *network) FindPartition(string) uint64 { return testPartition }

func (n *network) FindLeader(uint64) *peerwire.Location {
	return &peerwire.Location{Partition: testPartition, NodeId: n.leaderID, Term: n.term}
}

func (n *network) Locate(partition uint64) {
	location := n.FindLeader(partition)
	n.transmit(func() { n.relay.UpdateLocation(n.now, location) })
}

func (*network) DescribeOutage(uint64) string { return "no leader is reachable" }

func (n *network) SendToLeader(nodeID uint64, batch *peerwire.RelayBatch) {
	if n.batchCount++; batch.GetEndedEpochLengthNs() != 0 {
		n.epochEndCount++
	}
	n.transmit(func() { n.leaders[nodeID].Receive(n.now, 3, batch) })
}

type leaderSide struct {
	*network
	nodeID uint64
}

func (s leaderSide) Propose(_, term uint64, command []byte) bool {
	s.entryCount++
	s.unapplied = append(s.unapplied, &raftpb.Entry{Term: &term, Data: command})
	return true
}

func (s leaderSide) StartRead(partition, readID uint64) {
	if s.readCount++; s.nodeID == s.leaderID {
		s.inTransit = append(s.inTransit, func() { s.leaders[s.nodeID].CompleteRead(partition, readID) })
	}
}

func (leaderSide) CheckCapacity(uint64, string, uint64, bool) sequencer.Refusal {
	return sequencer.Refusal{}
}

func (s leaderSide) IsCongested(uint64) bool { return false }

func (leaderSide) ReportDamage(uint64, error) bool { return true }

func (s leaderSide) Resign(_, _ uint64, err error) { require.NoError(s.t, err) }

func (s leaderSide) SendToRelay(_ uint64, batch *peerwire.LeaderBatch) {
	s.transmit(func() { s.relay.Receive(s.now, s.nodeID, batch) })
}

func (s leaderSide) ReadStore(read *leader.StoreRead) {
	read.Run(s.db)
	s.completions = append(s.completions, func() { s.leaders[s.nodeID].CompleteStoreRead(s.now, read) })
}

// subscriber fails the test if updates have a gap or the head regresses.
type subscriber struct {
	t          *testing.T
	queue      tentative.Queue
	resetCount int
	statuses   []error
	messages   []*wire.ServerMessage
}

func (n *network) subscribe(storeID string) *subscriber {
	added := &subscriber{t: n.t}
	n.relay.Subscribe(n.now, storeID, added)
	return added
}

func (s *subscriber) OnUpdate(update *wire.Update) {
	require.GreaterOrEqual(s.t, update.GetHeadSeq(), s.queue.Head.Seq)
	_, err := s.queue.Apply(update, nil)
	require.NoError(s.t, err)
	if update.GetResetTerm() != 0 {
		s.resetCount++
	}
}

func (s *subscriber) OnMessage(_ uint64, message *wire.ServerMessage) {
	s.messages = append(s.messages, message)
}

func (*subscriber) OnEpoch(eventlog.EpochKey, eventlog.StoreGeneration) {}

func (s *subscriber) OnStatus(err error) { s.statuses = append(s.statuses, err) }

// answer is the outcome of a request.
type answer struct {
	isDone   bool
	response *peerwire.Response
	err      error
	// receipts holds the argument of each call of the request's ReceiptFunc.
	receipts []sequencer.Receipt
}

func (n *network) submit(request *peerwire.Request) *answer {
	result := &answer{}
	n.relay.Submit(n.now, request, func(response *peerwire.Response, err error) {
		require.False(n.t, result.isDone, "second answer to a request")
		result.isDone, result.response, result.err = true, response, err
	}, func(receipt sequencer.Receipt) { result.receipts = append(result.receipts, receipt) })
	return result
}

func encodeEvent(eventID string, dataSize int) []byte {
	data := slices.Repeat([]byte("1"), dataSize)
	return eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "device", ID: eventID, Type: "noted", Data: data, ConflictKeys: eventlog.Scope{}})
}

func (n *network) submitAppend(storeID, eventID string) *answer {
	return n.submit(peerwire.NewAppendRequest(storeID, sequencer.AppendRequest{Records: encodeEvent(eventID, 1)}))
}

func (leaderSide) GetSchemaVersion() uint64 { return 0 }
