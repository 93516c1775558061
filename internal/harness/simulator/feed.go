package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// stalenessTimeout is how long a node without peers may tell readers that they are current.
const stalenessTimeout = 4 * time.Second

// feed runs a delivery.Feed as the gateway does. It implements backend.Listener.
type feed struct {
	node        *nodeProcess
	store       *store
	state       *delivery.Feed
	input       delivery.Input
	schedule    delivery.FlushSchedule
	flushTimer  timer
	connections []*connection
}

func (n *nodeProcess) acquireFeed(store *store) *feed {
	if n.feeds[store] == nil {
		f := &feed{node: n, store: store, state: delivery.NewFeed(n.readClock(), store.id, nil)}
		f.flushTimer = timer{owner: &n.process, fire: f.flush}
		n.feeds[store] = f
		n.relay.Subscribe(n.readClock(), store.id, f)
		n.requestFlush()
	}
	return n.feeds[store]
}

func (f *feed) removeConnection(removed *connection) {
	f.state.Remove(removed.id)
	f.connections = slices.DeleteFunc(f.connections, func(other *connection) bool { return other == removed })
	f.node.readInputs(0)
	f.node.relay.Disconnect(f.store.id, removed.id)
	if len(f.connections) == 0 {
		delete(f.node.feeds, f.store)
		f.node.relay.Unsubscribe(f.store.id)
	}
	f.node.requestFlush()
}

// OnUpdate implements backend.Listener.
func (f *feed) OnUpdate(update *wire.Update) {
	f.node.world.log("%s receives for %s: %v", f.node.name, f.store.id, update)
	f.input.Updates = append(f.input.Updates, update)
	f.schedule.RecordUpdate(f.node.readClock(), update)
	f.requestFlush()
}

// OnEpoch implements backend.Listener.
func (f *feed) OnEpoch(key eventlog.EpochKey, _ eventlog.StoreGeneration) { f.input.Key = key }

// OnMessage implements backend.Listener.
func (f *feed) OnMessage(connectionID uint64, message *wire.ServerMessage) {
	f.input.Messages = append(f.input.Messages, delivery.Message{ConnectionID: connectionID, Message: message})
	f.schedule.RecordMessage(f.node.readClock())
	f.requestFlush()
}

// OnStatus implements backend.Listener.
func (f *feed) OnStatus(err error) {
	if errors.Is(err, backend.ErrPartitionReset) {
		// A listener must not call the relay.
		f.node.schedule(0, f.closeConnections)
	}
	f.input.IsStale = err != nil
	f.schedule.RecordUpdate(f.node.readClock(), nil)
	f.requestFlush()
}

func (f *feed) closeConnections() {
	for _, c := range slices.Clone(f.connections) {
		c.reset()
	}
}

func (f *feed) requestFlush() {
	w := f.node.world
	f.flushTimer.fireWithin(max(f.schedule.GetDueTime().Sub(f.node.readClock()), 0) + w.drawDuration(0, w.scenario.maxFeedDelay))
}

func (f *feed) flush() {
	if len(f.connections) == 0 {
		return
	}
	w, input, previousHead := f.node.world, f.input, f.state.Head()
	f.input = delivery.Input{IsStale: input.IsStale, Key: input.Key}
	if input.IsPartial = f.schedule.StartFlush(f.node.readClock()); input.IsPartial && len(input.Updates) > 0 {
		w.cover("gateway: partial flush")
	}
	f.schedule.EndFlush(f.node.epochs.GetLength(), f.state.GetQueuedCount())
	if f.schedule.SetSlow(f.node.epochs.IsFanOutSlow()); f.node.epochs.IsFanOutSlow() {
		w.cover("gateway: slow fan-out")
	}
	if err := f.state.Flush(f.node.readClock(), input); err != nil {
		w.fail(checker.P2, f.store, f.node.name, "the feed rejected an update: %v", err)
		return
	}
	if head := f.state.Head(); head.Seq < previousHead.Seq {
		w.fail(checker.P2, f.store, f.node.name, "the feed's head went from seq %d back to seq %d", previousHead.Seq, head.Seq)
	}
	for _, c := range slices.Clone(f.connections) {
		c.advanceCatchUp()
	}
	f.flushTimer.setDeadline(f.state.Deadline())
	if f.schedule.HasUpdates() {
		f.requestFlush()
	}
}

// checkStaleness runs when the node has been isolated for stalenessTimeout.
func (n *nodeProcess) checkStaleness() {
	w := n.world
	for _, store := range w.stores {
		f := n.feeds[store]
		if f == nil || !f.state.IsReady() || w.isCalm || n.hasUnevenClock {
			continue
		}
		if w.cover("gateway: isolated node reports staleness"); !f.state.IsStale() {
			w.fail(checker.P5, store, n.name, "the node claims to be current after %v without a peer", stalenessTimeout)
		}
	}
}
