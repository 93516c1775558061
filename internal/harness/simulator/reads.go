package simulator

import (
	"errors"
	"time"

	"github.com/wistera/lineal/internal/core/leader"
)

const maxSlowReadDelay = time.Second

var errReadFailed = errors.New("simulated transient read error")

// scheduleRead lets commits be applied both before the read and before its completion.
func (n *nodeProcess) scheduleRead(read *leader.StoreRead) {
	w := n.world
	maxDelay, isFaultPeriod := w.scenario.maxDiskDelay+n.node.diskDelay, w.now < w.scenario.faultDuration
	if isFaultPeriod && w.drawChance(w.scenario.readFaultShare) {
		w.cover("read: slow")
		maxDelay += maxSlowReadDelay
	}
	n.schedule(w.drawDuration(0, maxDelay), func() {
		if isFaultPeriod && w.drawChance(w.scenario.readFaultShare) {
			w.cover("read: failed")
			read.Err = errReadFailed
		} else {
			read.Run(n.db)
			w.coverLookup(read)
		}
		n.schedule(w.drawDuration(0, maxDelay), func() {
			n.state.Leader.CompleteStoreRead(n.readClock(), read)
			n.requestFlush()
		})
	})
}

func (w *world) coverLookup(read *leader.StoreRead) {
	if read.Lookup == nil || read.Err != nil {
		return
	}
	for _, query := range read.Lookup.Conflicts {
		if query.ConflictSeq == 0 {
			w.cover("read: no conflict in the log")
		} else {
			w.cover("read: conflict in the log")
		}
	}
}
