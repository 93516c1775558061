package runner

import (
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/linklimit"
)

// limitDeviceCount is the number of a group's devices after which a generator computes
// the links' limit for no further store. Each takes about 10 ms.
const limitDeviceCount = 300

// maxModelledConflictShare bounds the conflicts, each of which costs a round trip in the model but not in the queue.
const maxModelledConflictShare = 0.05

// addLinkLimits requires the measured traffic.
func (g *generator) addLinkLimits() {
	deviceCounts := map[string]int{}
	for _, s := range g.stores {
		group := g.report.GetGroup(s.Group.Name)
		// The model has no bursts or topics, and cannot resolve the latencies of a local network.
		isModelled := len(s.Group.Bursts)+s.Group.FilteredDeviceCount == 0 && group.LatencyMs.Quantile(0.5)-group.ExcessMs.Quantile(0.5) > toMilliseconds(linklimit.TickInterval)
		hasHotKeys := float64(group.DroppedCount+group.RewrittenCount) > maxModelledConflictShare*float64(group.ScheduledCount)
		if !isModelled || hasHotKeys || group.DeliveryCount == 0 || deviceCounts[s.Group.Name] >= limitDeviceCount {
			continue
		}
		deviceCounts[s.Group.Name] += s.Group.DeviceCount
		eventSize := float64(group.LinkBytes) / float64(group.DeliveryCount)
		for sample := range linklimit.ListSamples(s.Store.Store, g.config.ConflictScope == app.KeyScope, eventSize) {
			latencyMs := toMilliseconds(sample.Latency)
			group.GetWriterNetwork(sample.Writer.Name).LimitMs.Add(latencyMs)
			if isReported(g.config.ReportNetworks, sample.Writer) && isReported(g.config.ReportNetworks, sample.Receiver) {
				group.LimitMs.Add(latencyMs)
			}
		}
	}
}
