package app

import (
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const minChainSize = 8

// replayChain is the view of a device's replays in store scope, where every device applies every queued
// event. It lists those events by their predicted sequence numbers, so the reducer only stores a pointer
// and writes nothing that the client must undo. The rebase function sees the same state as in a real view.
type replayChain struct {
	device *SharedDevice
	// The slices are rings, indexed by sequence number. digests and jobs are valid up to evaluatedSeq.
	events  []*eventlog.Event
	digests []history.Digest
	// jobs holds job.index + 1, or 0 for an unconditional event.
	jobs         []int32
	evaluatedSeq uint64
	// lastSeq is the last event that the current replay has applied.
	lastSeq uint64
}

// ListReplays makes d keep the unconfirmed events of store scope in a list, outside the client's view. That
// takes a fraction of the time, but does not test the view's rollbacks. It must precede the other calls.
func (d *SharedDevice) ListReplays() {
	if d.device.store.scope == StoreScope {
		d.chain = &replayChain{device: d}
	}
}

func (c *replayChain) getIndex(seq uint64) int { return int(seq) & (len(c.events) - 1) }

// addEvent replaces the events from seq on.
func (c *replayChain) addEvent(seq uint64, event *eventlog.Event) {
	if confirmedSeq := c.device.view.confirmed.seq; seq-confirmedSeq > uint64(len(c.events)) {
		previous, size := c.events, max(2*len(c.events), minChainSize)
		c.events, c.digests, c.jobs, c.evaluatedSeq = make([]*eventlog.Event, size), make([]history.Digest, size), make([]int32, size), 0
		for copiedSeq := confirmedSeq + 1; copiedSeq < seq; copiedSeq++ {
			c.events[c.getIndex(copiedSeq)] = previous[int(copiedSeq)&(len(previous)-1)]
		}
	}
	c.events[c.getIndex(seq)], c.evaluatedSeq = event, min(c.evaluatedSeq, seq-1)
}

// beginReplay takes the predicted seq of the replayed event. Its loop overlaps the cache misses of many events.
func (c *replayChain) beginReplay(seq uint64) {
	d := c.device
	c.lastSeq, c.evaluatedSeq = seq-1, max(c.evaluatedSeq, d.view.confirmed.seq)
	if c.evaluatedSeq >= c.lastSeq {
		return
	}
	for digest := c.getDigest(c.evaluatedSeq); c.evaluatedSeq < c.lastSeq; c.evaluatedSeq++ {
		index := c.getIndex(c.evaluatedSeq + 1)
		effect := c.findEffect(index)
		digest = digest.Chain(effect.hash)
		c.digests[index], c.jobs[index] = digest, effect.jobNumber
	}
}

func (c *replayChain) findEffect(index int) *effect {
	// An event without a job fails the reducer once it is confirmed.
	found, _ := c.device.device.store.findEffect(c.events[index], c.device.clientID)
	return found
}

func (c *replayChain) getDigest(seq uint64) history.Digest {
	if d := c.device; seq == d.view.confirmed.seq {
		_, digest := d.device.witness.Observe(&d.view, nil)
		return digest
	}
	return c.digests[c.getIndex(seq)]
}

// ObserveWholeStore implements history.WholeStoreView.
func (c *replayChain) ObserveWholeStore() (position uint64, seen history.Digest) {
	return c.lastSeq, c.getDigest(c.lastSeq)
}

// Get takes the ID of a job.
func (c *replayChain) Get(key string) ([]byte, bool) {
	d := c.device
	jobNumber := int32(d.device.store.jobsByID[key].index + 1)
	for seq := c.lastSeq; seq > d.view.confirmed.seq; seq-- {
		if index := c.getIndex(seq); c.jobs[index] == jobNumber {
			return c.findEffect(index).revision, true
		}
	}
	return d.view.Get(key)
}
