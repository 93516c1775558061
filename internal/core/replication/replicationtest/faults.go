package replicationtest

import (
	"time"

	"github.com/wistera/lineal/internal/storage/kv"
)

// InjectFaults applies random faults for duration, then ends them and restarts the nodes that it
// stopped. One node also has its disk emptied or replaced by one of backups, to which copies are
// added as it goes. Only one node may lose data at a time, so the cluster must converge between calls.
func (c *Cluster) InjectFaults(duration time.Duration, backups map[uint64][]*kv.Memory) {
	var nodes []*Node
	for _, n := range c.Nodes {
		if n.Host != nil {
			nodes = append(nodes, n)
		}
	}
	drawNode := func() *Node { return nodes[c.Random.IntN(len(nodes))] }
	if c.Random.IntN(2) == 0 {
		c.LossRate, c.DuplicateRate = c.Random.Float64()/5, c.Random.Float64()/10
	}
	c.MaxDelay = []time.Duration{0, time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond}[c.Random.IntN(4)]
	meanGap := 20*time.Millisecond + c.DrawDuration(time.Second)
	rolledBack := drawNode()
	for end := c.now + duration; c.now < end; c.Run(c.DrawDuration(2 * meanGap)) {
		c.injectFault(drawNode(), drawNode(), rolledBack, backups)
	}
	c.LossRate, c.DuplicateRate, c.MaxDelay = 0, 0, 0
	c.HealLinks()
	for _, n := range nodes {
		if n.SyncDelay = 2 * time.Millisecond; n.Host == nil {
			n.Start()
		}
	}
}

func (c *Cluster) injectFault(n, other, rolledBack *Node, backups map[uint64][]*kv.Memory) {
	if n.Host == nil {
		n.Start()
		return
	}
	switch c.Random.IntN(14) {
	case 0:
		n.Crash(c.Random.IntN(2) == 0)
	case 1:
		n.Crash(true)
		n.Start()
	case 2, 3:
		if rolledBack.Host != nil {
			rolledBack.Crash(c.Random.IntN(2) == 0)
		}
		// The latest copies are the hardest to tell from the current disk.
		copies := backups[rolledBack.ID]
		if age := c.Random.IntN(1 + c.Random.IntN(len(copies)+2)); age < len(copies) {
			rolledBack.Engine = copies[len(copies)-1-age].Clone()
		} else {
			rolledBack.Engine = kv.NewMemory()
		}
		rolledBack.Start()
	case 4, 5:
		backups[rolledBack.ID] = append(backups[rolledBack.ID], rolledBack.Engine.Crash(0))
	case 6:
		c.Isolate(n.ID, c.Random.IntN(3) > 0, c.Random.IntN(3) > 0)
	case 7:
		c.CutLink(n.ID, other.ID)
	case 8:
		n.Pause(c.DrawDuration(3 * time.Second))
	case 9:
		n.SyncDelay = c.DrawDuration(c.DrawDuration(2 * time.Second))
	case 10:
		n.ClockOffset += c.DrawDuration(2*time.Hour) - time.Hour
	case 11:
		n.schedule(0, func() { n.Host.ReportPeerClosed(n.Now(), other.ID) })
	default:
		c.HealLinks()
		n.SyncDelay = 2 * time.Millisecond
	}
}
