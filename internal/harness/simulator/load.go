package simulator

import (
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// loadedSeedDivisor selects the seeds in which nodes also serve many stores that are not simulated.
	loadedSeedDivisor = 7
	maxPacketCount    = 5000
	maxNetworkDelay   = 80 * time.Millisecond
)

func (w *world) isLoaded() bool { return w.result.Seed%loadedSeedDivisor == loadedSeedDivisor-1 }

// scheduleLoad varies the node's interval over its whole range until the faults end.
func (n *nodeProcess) scheduleLoad() {
	w := n.world
	n.schedule(pacing.Period, func() {
		load := pacing.Load{Duration: pacing.Period}
		if !w.isCalm {
			load.PacketCount, load.NetworkDelay = w.drawInt(0, maxPacketCount), w.drawDuration(0, maxNetworkDelay)
		}
		n.pacer.Update(load)
		n.state.Leader.SetInterval(n.pacer.GetInterval())
		n.scheduleLoad()
	})
}
