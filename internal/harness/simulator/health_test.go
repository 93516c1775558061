package simulator

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// statusListener records what a gateway would tell its devices.
type statusListener struct {
	status      error
	outageCount int
}

func (*statusListener) OnUpdate(*wire.Update)                               {}
func (*statusListener) OnEpoch(eventlog.EpochKey, eventlog.StoreGeneration) {}
func (*statusListener) OnMessage(uint64, *wire.ServerMessage)               {}

func (l *statusListener) OnStatus(status error) {
	if l.status = status; status != nil {
		l.outageCount++
	}
}

// startBusyStore returns three nodes whose first store gets an event every 50 ms, and a subscription on a follower.
func startBusyStore(seed uint64) (w *world, leader, follower *node, listener *statusListener) {
	w = newWorld(seed, nil)
	s := &w.scenario
	s.nodeCount, s.replicaCount, s.partitionCount, s.deviceCount, s.appenderCount, s.faults = 3, 3, 1, 0, 0, nil
	s.maxPeerDelay, s.maxLoopDelay, s.maxDiskDelay = time.Millisecond, time.Millisecond, time.Millisecond
	w.setUp()
	// The controller first balances the leaders.
	w.runFor(15 * time.Second)
	leader, listener = w.findLeader(w.stores[0]), &statusListener{}
	follower = w.nodes[leader.id%3]
	follower.relay.Subscribe(follower.readClock(), w.stores[0].id, listener)
	follower.requestFlush()
	for index := range 400 {
		w.schedule(nil, time.Duration(index)*50*time.Millisecond, func() {
			event := eventlog.NewRecord(&eventlog.Event{ClientID: "client", ID: strconv.Itoa(index), Type: typeNote, Data: []byte("1"), ConflictKeys: eventlog.Scope{}})
			request := sequencer.AppendRequest{Records: event.Bytes}
			leader.submit(peerwire.NewAppendRequest(w.stores[0].id, request), func(*peerwire.Response, error) {})
		})
	}
	w.runFor(time.Second + w.drawDuration(0, time.Second))
	return w, leader, follower, listener
}

func TestFollowerThatCannotSendReportsStaleness(t *testing.T) {
	for seed := range uint64(5) {
		w, _, follower, listener := startBusyStore(seed)
		for _, other := range w.nodes {
			w.block(follower, other, time.Minute)
		}
		w.runFor(stalenessTimeout - 500*time.Millisecond)
		require.Error(t, listener.status, "seed %d", seed)
	}
}

func TestCutLinkIsBypassedWithoutAnElection(t *testing.T) {
	for seed := range uint64(5) {
		w, leader, follower, listener := startBusyStore(seed)
		w.block(leader, follower, 8*time.Second)
		w.block(follower, leader, 8*time.Second)
		w.runFor(1500 * time.Millisecond)
		require.NoError(t, listener.status, "seed %d", seed)
		listener.outageCount = 0
		w.runFor(12 * time.Second)
		require.Zero(t, listener.outageCount, "seed %d", seed)
		require.Equal(t, leader.id, w.findLeader(w.stores[0]).id, "seed %d", seed)
	}
}

func TestDelayedLeaderHandsOver(t *testing.T) {
	for seed := range uint64(5) {
		w, leader, _, listener := startBusyStore(seed)
		leader.network.sendDelay = 150 * time.Millisecond
		w.runFor(3500 * time.Millisecond)
		require.Equal(t, health.Evicted, leader.healthState, "seed %d", seed)
		require.NotEqual(t, leader.id, w.findLeader(w.stores[0]).id, "seed %d", seed)
		require.Zero(t, listener.outageCount, "seed %d", seed)
	}
}
