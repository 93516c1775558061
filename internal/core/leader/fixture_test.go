package leader

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
)

// fixture is a Leader with one relay, and its collaborators. Partition p has one store,
// whose attachment, subscription and only connection have the ID p.
type fixture struct {
	*Leader
	t          *testing.T
	now        time.Time
	pushCounts map[uint64]uint64
	reads      []*StoreRead
	// With an idPrefix that ends in a dot, only the first event needs a lookup.
	idPrefix string
	// commitSizes holds the number of events in each proposed commit.
	commitSizes []int
	// waitedLength is the epoch of the relay.
	waitedLength  time.Duration
	isDiskStalled bool
}

func newFixture(t *testing.T, partitionCount uint64) *fixture {
	f := &fixture{t: t, now: time.Unix(1, 0), pushCounts: map[uint64]uint64{}}
	f.Leader = New(Config{Cluster: f, Sequencer: sequencer.DefaultConfig(), Random: rand.New(rand.NewPCG(1, 2)), Memory: memory.NewAccount(10 << 20)})
	for id := range partitionCount {
		f.StartTerm(f.now, id, 1)
		f.receive(&peerwire.RelayMessage{Id: id, Body: &peerwire.RelayMessage_Attach{Attach: &peerwire.Attach{Partition: id}}})
		f.receive(&peerwire.RelayMessage{Id: id, Body: &peerwire.RelayMessage_Subscribe{Subscribe: &peerwire.Subscribe{AttachmentId: id, StoreId: "store"}}})
	}
	f.Flush(f.now)
	return f
}

func (f *fixture) Propose(_, _ uint64, data []byte) bool {
	command, err := storage.DecodeCommand(data)
	require.NoError(f.t, err)
	for _, commit := range command.Commits {
		f.commitSizes = append(f.commitSizes, commit.Commit.Block.EventCount())
	}
	return true
}

func (*fixture) StartRead(_, _ uint64) {}

func (*fixture) CheckCapacity(uint64, string, uint64, bool) sequencer.Refusal {
	return sequencer.Refusal{}
}

func (*fixture) IsCongested(uint64) bool                   { return false }
func (f *fixture) Resign(_, _ uint64, err error)           { f.t.Fatal(err) }
func (f *fixture) ReportDamage(_ uint64, err error) bool   { f.t.Fatal(err); return false }
func (*fixture) FindLeader(uint64) *peerwire.Location      { return nil }
func (*fixture) SendToRelay(uint64, *peerwire.LeaderBatch) {}
func (f *fixture) ReadStore(read *StoreRead)               { f.reads = append(f.reads, read) }

// Flush also completes the reads, which find empty stores.
func (f *fixture) Flush(now time.Time) {
	for f.Leader.Flush(now); len(f.reads) > 0 && !f.isDiskStalled; f.Leader.Flush(now) {
		f.CompleteStoreRead(now, f.reads[0])
		f.reads = f.reads[1:]
	}
}

func (f *fixture) receive(message *peerwire.RelayMessage) {
	f.Receive(f.now, 1, &peerwire.RelayBatch{Messages: []*peerwire.RelayMessage{message}})
}

func (f *fixture) pushEvent(id uint64, dataSize int) {
	index := f.pushCounts[id]
	f.pushCounts[id]++
	record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "device", ID: fmt.Sprint(f.idPrefix, index), Type: "noted", Data: make([]byte, dataSize)})
	push := &wire.Push{Chain: 1, Versions: []*wire.Version{{Index: index, Record: record}}}
	f.receive(&peerwire.RelayMessage{Id: id, Body: &peerwire.RelayMessage_DeviceInput{DeviceInput: &peerwire.DeviceInput{
		ConnectionId: id, ClientId: "device", EpochLengthNs: int64(f.waitedLength), Message: &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}},
	}}})
	f.Flush(f.now)
}

func (*fixture) GetSchemaVersion() uint64 { return 0 }
