package leader

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

var modelStoreIDs = []string{"a", "b", "c"}

// historyModel runs one partition on real storage, and records every position that its clients have read.
type historyModel struct {
	fixture
	random    *rand.Rand
	db        *storage.DB
	term      uint64
	lastID    uint64
	responses map[uint64]*peerwire.Response
	readIDs   []uint64
	// log holds the committed entries, and proposals those that a crash loses.
	log, proposals []*raftpb.Entry

	positions map[string][]eventlog.SignedCursor
	// numbers holds the positions that clients may still know only by their seq.
	numbers map[string][]eventlog.Cursor
	// hasHiddenLoss is true from a rollback until its acceptance, which log[acceptedCount-1] has.
	hasHiddenLoss bool
	acceptedCount int
}

func (m *historyModel) Propose(_, term uint64, data []byte) bool {
	m.proposals = append(m.proposals, &raftpb.Entry{Term: &term, Index: new(uint64(len(m.log) + len(m.proposals) + 1)), Data: data})
	return true
}

func (m *historyModel) StartRead(_, readID uint64) { m.readIDs = append(m.readIDs, readID) }

func (m *historyModel) SendToRelay(_ uint64, batch *peerwire.LeaderBatch) {
	for _, message := range batch.GetMessages() {
		m.responses[message.GetId()] = message.GetResponse()
	}
}

// restart starts a new process, in a later term, on the first entryCount entries of the log.
func (m *historyModel) restart(entryCount int, termStep uint64) {
	var err error
	m.db, err = storage.Open(kv.NewMemory(), storage.Options{})
	require.NoError(m.t, err)
	m.log, m.proposals, m.reads, m.readIDs, m.term = slices.Clone(m.log[:entryCount]), nil, nil, nil, m.term+termStep
	_, err = m.db.Apply([]storage.ApplyRequest{{Entries: m.log}})
	require.NoError(m.t, err)
	config := Config{Cluster: m, Sequencer: sequencer.DefaultConfig(), Random: m.random, Memory: memory.NewAccount(1 << 20)}
	copy(config.KeySeed[:], fmt.Sprint(m.random.Uint64()))
	m.Leader = New(config)
	m.StartTerm(m.now, 0, m.term)
	m.receive(&peerwire.RelayMessage{Body: &peerwire.RelayMessage_Attach{Attach: &peerwire.Attach{}}})
}

func (m *historyModel) submit(request *peerwire.Request) (id uint64) {
	m.lastID++
	m.receive(&peerwire.RelayMessage{Id: m.lastID, Body: &peerwire.RelayMessage_Request{Request: request}})
	return m.lastID
}

// advance makes one random step of the disk or of Raft.
func (m *historyModel) advance() {
	m.Leader.Flush(m.now)
	switch step := m.random.IntN(3); {
	case step == 0 && len(m.reads) > 0:
		read := m.reads[0]
		if m.reads = m.reads[1:]; read.historyOwner != nil && m.random.IntN(4) == 0 {
			read.Err = errors.New("transient read error")
		} else {
			read.Run(m.db)
		}
		m.CompleteStoreRead(m.now, read)
	case step == 1 && len(m.proposals) > 0:
		results, err := m.db.Apply([]storage.ApplyRequest{{Entries: m.proposals[:1]}})
		require.NoError(m.t, err)
		m.log, m.proposals = append(m.log, m.proposals[0]), m.proposals[1:]
		for _, result := range results {
			m.Apply(m.now, result)
		}
	case len(m.readIDs) > 0:
		m.CompleteRead(0, m.readIDs[0])
		m.readIDs = m.readIDs[1:]
	}
	m.now = m.now.Add(5 * time.Millisecond)
	m.Receive(m.now, 1, &peerwire.RelayBatch{})
}

func (m *historyModel) call(request *peerwire.Request) *peerwire.Response {
	id := m.submit(request)
	for stepCount := 0; m.responses[id] == nil; stepCount++ {
		require.Less(m.t, stepCount, 1000, "no answer to %v", request)
		m.advance()
	}
	return m.responses[id]
}

func (m *historyModel) change(kind peerwire.HistoryChange_Kind) {
	m.call(peerwire.NewHistoryRequest("", &peerwire.HistoryChange{Kind: kind}))
}

func (m *historyModel) newPush(storeID string, baseSeq uint64) *peerwire.Request {
	event := eventlog.Event{ClientID: "client", ID: fmt.Sprint("event-", m.lastID, "-x"), Type: "noted", Data: []byte("1"), ConflictKeys: eventlog.Scope{}}
	return peerwire.NewAppendRequest(storeID, sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &event), BaseSeq: baseSeq, ChecksCut: true})
}

func (m *historyModel) isInLog(storeID string, cursor eventlog.Cursor) bool {
	if cursor.Seq == 0 {
		return true
	}
	blocks, err := m.db.ReadBlocks(0, storeID, cursor.Seq-1, 0)
	require.NoError(m.t, err)
	if len(blocks) == 0 {
		return false
	}
	prefix, err := blocks[0].SliceUntil(cursor.Seq)
	require.NoError(m.t, err)
	return prefix.End == cursor
}

// presentPositions reads the head of a store as a new client, after the earlier ones have presented what they hold.
func (m *historyModel) presentPositions(storeID string) {
	response := m.call(peerwire.NewReadHeadRequest(storeID))
	signer := eventlog.NewSigner(peerwire.DecodeEpochKey(response.GetEpochKey()), storeID)
	for _, position := range m.positions[storeID] {
		if signer.HasSigned(position) && !m.isInLog(storeID, position.Cursor) {
			require.True(m.t, m.hasHiddenLoss, "seq %d of store %s is a false proof", position.Seq, storeID)
			m.call(peerwire.NewHistoryRequest(storeID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REPORT_LOSS, Seq: position.Seq, EpochKey: response.GetEpochKey()}))
			m.restart(len(m.log), 1)
			require.Equal(m.t, sequencer.AppendRefused, m.call(m.newPush(storeID, 0)).GetAppendResult().Decode().Status)
			return
		}
	}
	for _, number := range m.numbers[storeID] {
		if !m.hasHiddenLoss && !m.isInLog(storeID, number) {
			require.NotEqual(m.t, sequencer.AppendCommitted, m.call(m.newPush(storeID, number.Seq)).GetAppendResult().Decode().Status, "seq %d of store %s is trusted", number.Seq, storeID)
		}
	}
	m.positions[storeID], m.numbers[storeID] = append(m.positions[storeID], signer.Sign(response.Head())), append(m.numbers[storeID], response.Head())
}

func (m *historyModel) acceptLoss() {
	m.change(peerwire.HistoryChange_KIND_ACCEPT_LOSS)
	m.hasHiddenLoss, m.acceptedCount = false, len(m.log)
	require.Equal(m.t, sequencer.AppendCommitted, m.call(m.newPush("a", 0)).GetAppendResult().Decode().Status)
}

func (m *historyModel) runStep() {
	storeID, entryCount := modelStoreIDs[m.random.IntN(len(modelStoreIDs))], m.random.IntN(len(m.log)+1)
	switch m.random.IntN(24) {
	case 0:
		// A request is in flight at the crash.
		m.submit(m.newPush(storeID, 0))
		for range m.random.IntN(8) {
			m.advance()
		}
		m.restart(len(m.log), 1)
	case 1:
		m.hasHiddenLoss = true
		if m.term = 1; entryCount > 0 {
			m.term = m.log[entryCount-1].GetTerm()
		}
		m.restart(entryCount, 1)
	case 2, 3:
		// A reset continues from any replica, which may predate the acceptance of a rollback.
		m.hasHiddenLoss = m.hasHiddenLoss || entryCount < m.acceptedCount
		m.restart(entryCount, replication.ResetGap)
	case 4, 5:
		m.acceptLoss()
	case 6:
		m.change(peerwire.HistoryChange_KIND_LIFT_CUTS)
		clear(m.numbers)
		require.Nil(m.t, m.call(peerwire.NewReadHeadRequest(storeID)).CutSeq)
	case 7:
		m.change(peerwire.HistoryChange_KIND_CUT_PARTITION)
	default:
		m.call(m.newPush(storeID, 0))
	}
	m.presentPositions(storeID)
}

func newHistoryModel(t *testing.T, seed uint64) *historyModel {
	m := &historyModel{
		fixture: fixture{t: t, now: time.Unix(1, 0)}, random: rand.New(rand.NewPCG(seed, 0)), responses: map[uint64]*peerwire.Response{},
		positions: map[string][]eventlog.SignedCursor{}, numbers: map[string][]eventlog.Cursor{},
	}
	m.restart(0, 1)
	return m
}

// Only a rollback that no operator has accepted may yield a proof, or leave a lost number trusted.
func TestRandomLossesAreProvenOrCut(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newHistoryModel(t, seed)
			for range 60 {
				m.runStep()
			}
		})
	}
}

func TestResetCutsEachStoreAtItsHead(t *testing.T) {
	m := newHistoryModel(t, 1)
	m.call(m.newPush("a", 0))
	for range 2 {
		m.restart(len(m.log), replication.ResetGap)
		for storeID, expectedCutSeq := range map[string]uint64{"a": 1, "b": 0} {
			require.Equal(t, sequencer.AppendCommitted, m.call(m.newPush(storeID, expectedCutSeq)).GetAppendResult().Decode().Status)
			m.restart(len(m.log), 1)
			require.Equal(t, &expectedCutSeq, m.call(peerwire.NewReadHeadRequest(storeID)).CutSeq)
		}
	}
}
