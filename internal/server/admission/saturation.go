package admission

import (
	"sync/atomic"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// A node is saturated while its live work, with its preemptions, takes saturatedShare of all cores, or its loop that of one.
	saturatedShare = 0.4
	// saturationSampleCount is the weight of the mean share against one pacing.Period.
	saturationSampleCount = 5
)

// saturationMeter tells whether the node's own live work keeps its processors busy. A queue for
// them is served in bursts, which look like the stalls of a fault. Only update needs a single caller.
type saturationMeter struct {
	meanShare   float64
	isSaturated atomic.Bool
}

func (m *saturationMeter) update(node Load) {
	var share float64
	// A node with shorter epochs is not busy, and a measurement would make it send pings.
	if node.GetEpochLength() >= pacing.BusyEpochLength {
		if load := node.MeasureLoad(); load.CoreCount > 0 {
			share = max(load.LiveTime.Seconds()/float64(load.CoreCount), load.LoopTime.Seconds()) / load.Duration.Seconds()
		}
	}
	m.meanShare += (share - m.meanShare) / saturationSampleCount
	m.isSaturated.Store(m.meanShare >= saturatedShare)
}
