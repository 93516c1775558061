package simulator

import (
	"cmp"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// loadedSeedDivisor selects the seeds in which nodes also serve many stores that are not simulated.
	loadedSeedDivisor = 7
	maxNetworkDelay   = 400 * time.Millisecond
)

func (w *world) isLoaded() bool { return w.result.Seed%loadedSeedDivisor == loadedSeedDivisor-1 }

// scheduleLoad varies the length of the node's epochs over its whole range until the faults end.
func (n *nodeProcess) scheduleLoad() {
	w := n.world
	n.schedule(pacing.Period, func() {
		load := pacing.Load{Duration: pacing.Period, CoreCount: 1}
		if !w.isCalm {
			load.LiveTime, load.NetworkDelay = w.drawDuration(0, pacing.Period), w.drawDuration(0, maxNetworkDelay)
		}
		if w.result.Seed/loadedSeedDivisor%2 == 0 {
			// A node that keeps up with such delays stays at the target length, and slows its fan-out.
			load.NetworkDelay, load.FanOutTime = min(load.NetworkDelay, pacing.TargetEpochLength/2), load.LiveTime/2
		}
		n.epochs.Update(load)
		n.state.Leader.SetEpochLength(n.epochs.GetLength())
		n.scheduleLoad()
	})
}

// scheduleEpochEnd follows the node's own clock, which the faults skew.
func (n *nodeProcess) scheduleEpochEnd() {
	length := n.epochs.GetLength()
	n.schedule(pacing.GetEpochDelay(n.readClock(), cmp.Or(length, pacing.Period)), func() {
		if n.readInputs(length); length > 0 {
			n.state.EndEpoch(n.readClock(), length)
			n.requestFlush()
		}
		n.scheduleEpochEnd()
	})
}

// sendToLeader keeps a push until the end of the epoch, as the device's socket does.
func (n *nodeProcess) sendToLeader(storeID string, connection backend.Connection, message *wire.ClientMessage) {
	n.unreadInputs = append(n.unreadInputs, func(epochLength time.Duration) {
		connection.EpochLength = epochLength
		n.relay.Send(storeID, connection, message, nil)
		n.requestFlush()
	})
	if n.epochs.GetLength() == 0 || message.GetReplay() != nil {
		n.readInputs(0)
	}
}

func (n *nodeProcess) readInputs(epochLength time.Duration) {
	for _, read := range n.unreadInputs {
		read(epochLength)
	}
	n.unreadInputs = nil
}
