package main

import (
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
)

// faultOptions describes a degraded node, its eviction and a leader change, in that order.
type faultOptions struct {
	FaultInterval time.Duration `help:"Interval between node faults; 0 for none."`
	FaultDuration time.Duration `default:"2s" help:"Time from the start of a fault to the eviction of the node."`
	NodeDelay     time.Duration `help:"Delay of the downloads of the faulty node's devices."`
	NodeShare     float64       `default:"0.33" help:"Share of the devices that are on the faulty node."`
	LeaderDelay   time.Duration `help:"Delay of all downloads during a fault."`
	MoveInterval  time.Duration `help:"Interval between moves of single devices to another node, also outside faults; 0 for none."`
	HasSlowLinks  bool          `name:"slow-links" help:"Tell each new leader that the links between the nodes are slow, as a busy host does."`
	ElectionTime  time.Duration `help:"Time without a leader after the eviction; 0 keeps the leader."`
}

func (d *device) isOnFaultyNode() bool {
	return float64(d.index) < d.model.options.NodeShare*float64(len(d.model.devices))
}

func (d *device) getFaultDelay() time.Duration {
	m := d.model
	switch {
	case !m.isDegraded:
		return 0
	case d.isOnFaultyNode():
		return m.options.LeaderDelay + m.options.NodeDelay
	default:
		return m.options.LeaderDelay
	}
}

func (m *model) scheduleFaults() {
	const deviceStride = 7919 // a prime, which mixes busy and quiet writers
	for index, at := 0, m.options.MoveInterval; at > 0 && at < m.store.Workload.Duration; index, at = index+1, at+m.options.MoveInterval {
		m.schedule(at, m.devices[index*deviceStride%len(m.devices)].moveToOtherNode)
	}
	interval := m.options.FaultInterval
	for start := interval; interval > 0 && start < m.store.Workload.Duration; start += interval {
		m.schedule(start, func() { m.isDegraded = true })
		m.schedule(start+m.options.FaultDuration, m.evictNode)
	}
}

func (m *model) evictNode() {
	m.isDegraded = false
	for _, d := range m.devices {
		if d.isOnFaultyNode() && d.isSubscribed {
			m.sequencer.Disconnect(d.origin)
			d.origin.NodeID += uint64(len(m.devices))
			d.startOutage(link.Outage{Interval: workload.Interval{Start: m.now, End: m.now}})
		}
	}
	if m.options.ElectionTime > 0 && m.hasLeader {
		m.hasLeader = false
		// The old leader's last commits and update precede the new leader's reset.
		m.schedule(m.now+max(m.options.ElectionTime, m.options.FlushInterval+commitLatency+m.options.ServerDelay), m.startLeader)
	}
}

func (m *model) startLeader() {
	m.term, m.hasLeader, m.versions = m.term+1, true, nil
	m.sequencer.Close()
	m.sequencer = sequencer.New(m.config, m.term, m.queue.Head)
	m.sequencer.SetSlowLinks(m.options.HasSlowLinks)
	m.update = m.sequencer.Snapshot()
}

// moveToOtherNode replaces the connection without an outage, as after a Move.
func (d *device) moveToOtherNode() {
	m, closed := d.model, d.origin
	if !d.isInStep {
		return
	}
	m.schedule(d.up.Send(m.now, directMessageSize), func() {
		m.sequencer.Disconnect(closed)
		m.flushSequencer()
	})
	d.origin.NodeID += uint64(len(m.devices))
	d.sentCount, d.resolvedSize, d.arrivalTime, d.uploadArrivalTime, d.offer, d.isSubscribed, d.isInStep = 0, 0, 0, 0, nil, false, false
	d.catchUp(d.snapshot.headSeq)
}
