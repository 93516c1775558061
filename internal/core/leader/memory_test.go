package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type congestedCluster struct{ Cluster }

func (congestedCluster) IsCongested(uint64) bool { return true }

func TestOverloadRefusesOnlyTheLargeStore(t *testing.T) {
	for isCongested, maxSize := range map[bool]int{false: 10 << 20 / 5, true: maxCongestedSize} {
		f := newFixture(t, 1)
		if isCongested {
			f.config.Cluster = congestedCluster{f}
		}
		counters := &f.shards[0].counters
		for counters.RefusalCount == 0 {
			f.pushEvent(0, 1000)
		}
		require.InEpsilon(t, maxSize, f.partitions[0].stores["store"].reservation.Size(), 0.1)

		f.receive(&peerwire.RelayMessage{Id: 1, Body: &peerwire.RelayMessage_Subscribe{Subscribe: &peerwire.Subscribe{StoreId: "neighbor"}}})
		f.pushEvent(1, 5000)
		require.EqualValues(t, 1, counters.RefusalCount)
		require.Greater(t, f.partitions[0].stores["neighbor"].reservation.Size(), 5000)

		f.endTerm(0)
		freeSize, _ := f.config.Memory.GetStats()
		require.Equal(t, 10<<20, freeSize)
	}
}

func TestSmallPushesCannotOutrunTheArchive(t *testing.T) {
	f := newFixture(t, 1)
	f.config.ChargeUpload = func(_ uint64, _, _ string, _ int, mayRefuse bool) bool { return !mayRefuse }
	f.pushEvent(0, 1000)
	require.EqualValues(t, 1, f.SumCounters().RefusalCount)
}

func TestFullStoreAdmitsOnlyMinimalPushes(t *testing.T) {
	f := newFixture(t, 1)
	for f.SumCounters().RefusalCount == 0 {
		f.pushEvent(0, 1000)
	}
	full := f.partitions[0].stores["store"]
	shareSize := full.reservation.Size()
	admitPush := func(recordSize int, indexes ...uint64) bool {
		push := &wire.Push{}
		for _, index := range indexes {
			push.Versions = append(push.Versions, &wire.Version{Index: index, Record: make([]byte, recordSize)})
		}
		return f.shards[0].admitPush(full, "device", push)
	}
	require.False(t, admitPush(1200, 0, 1), "two events")
	require.False(t, admitPush(1200, 1), "the continuation of a chain")
	require.True(t, admitPush(1200, 0), "one event")
	require.True(t, admitPush(1200, wire.SuccessorFlag, 1), "one atomic group")
	require.True(t, f.shards[0].admitAppend(f.now, full, peerwire.NewAppendRequest("store", sequencer.AppendRequest{Records: make([]byte, 1200)}).GetAppend()))
	require.True(t, admitPush(100_000, 0), "an event that is larger than the headroom")
	require.False(t, admitPush(1, 0), "the headroom is exhausted")
	require.Less(t, full.reservation.Size(), shareSize+minimalPushHeadroom+eventCopyCount*100_000)
}

func TestOverloadDoesNotMakeAClientMissItsTurn(t *testing.T) {
	for name, test := range map[string]struct {
		clientID                  string
		dataSize                  int
		isCommitted, isTurnMissed bool
	}{
		"small push":     {clientID: "waiting", dataSize: 100, isCommitted: true},
		"large push":     {clientID: "waiting", dataSize: maxExemptTurnSize},
		"another client": {clientID: "other", dataSize: 100, isTurnMissed: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			requestID := uint64(100)
			appendEvent := func(clientID string, dataSize int, request sequencer.AppendRequest) {
				requestID++
				request.Records = eventlog.AppendRecord(nil, &eventlog.Event{ClientID: clientID, ID: "event", Type: "noted", Data: make([]byte, dataSize)})
				f.receive(&peerwire.RelayMessage{Id: requestID, Body: &peerwire.RelayMessage_Request{Request: peerwire.NewAppendRequest("store", request)}})
				f.Flush(f.now)
			}
			appendEvent("first", 1, sequencer.AppendRequest{})
			f.partitions[0].stores["store"].sequencer.Confirm()
			appendEvent("waiting", 1, sequencer.AppendRequest{WaitForTurn: true})
			f.pushEvent(0, maxCongestedSize)
			f.config.Cluster = congestedCluster{f}

			appendEvent(test.clientID, test.dataSize, sequencer.AppendRequest{BaseSeq: 1, Turn: "1.1"})
			for range 20 {
				f.now = f.now.Add(100 * time.Millisecond)
				f.Flush(f.now)
			}
			require.Equal(t, test.isCommitted, len(f.commitSizes) == 2)
			require.Equal(t, test.isTurnMissed, f.SumCounters().EvictionCount > 0)
		})
	}
}
