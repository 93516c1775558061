package simulator

import (
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/harness/checker"
)

const (
	// redialInterval is the time between two reports of a refused connection.
	redialInterval = 100 * time.Millisecond
	// maxSentSize is far above the traffic of any run, so only a loop of messages reaches it.
	maxSentSize = 32 << 20
)

// network carries the messages between nodes. Without faults, each traffic class is ordered.
type network struct {
	routes                               map[[2]uint64]*route
	lossRate, duplicationRate, delayRate float64
	sentSize                             int
}

// route is one direction between two nodes.
type route struct {
	// blockCount counts the partitions that cut the route.
	blockCount int
	// These are the arrival times of the latest message in each traffic class.
	liveTime, bulkTime time.Duration
	redialTime         time.Duration
	// informedSender has learned the receiver's address from a handshake.
	informedSender *nodeProcess
}

func (w *world) getRoute(from, to *node) *route {
	key := [2]uint64{from.id, to.id}
	if w.network.routes[key] == nil {
		w.network.routes[key] = new(route)
	}
	return w.network.routes[key]
}

func (w *world) sendMessage(from *node, message engine.Message) {
	to := w.nodes[message.To-1]
	route := w.getRoute(from, to)
	w.addToTrace(message.Envelope.GetReplication())
	if w.network.sentSize += len(message.Envelope.GetReplication()); w.network.sentSize > maxSentSize {
		w.fail(checker.Completeness, nil, from.name, "the replication traffic exceeds %d bytes", maxSentSize)
	}
	if _, hasAddress := from.state.Placement().FindNode(to.id); route.blockCount > 0 || (!hasAddress && route.informedSender != from.nodeProcess) {
		return
	}
	if to.isStopped {
		if to.refusesConnections && w.now >= route.redialTime {
			route.redialTime = w.now + redialInterval
			w.reportUnreachable(from, to)
		}
		return
	}
	arrivalTime := &route.liveTime
	if message.IsBulk {
		arrivalTime = &route.bulkTime
	}
	*arrivalTime = max(*arrivalTime, from.network.transmit(w.now, message.Envelope.SizeVT())+w.drawDuration(50*time.Microsecond, w.scenario.maxPeerDelay))
	delay := *arrivalTime - w.now
	if w.network.lossRate > 0 {
		if w.drawChance(w.network.lossRate) {
			if w.drawChance(0.1) {
				w.reportUnreachable(from, to)
			}
			return
		}
		if w.drawChance(w.network.duplicationRate) {
			w.deliverMessage(from, to, message, w.drawDuration(0, 3*time.Second))
		}
		if w.drawChance(w.network.delayRate) {
			delay += w.drawDuration(0, time.Second)
		}
	}
	w.deliverMessage(from, to, message, delay)
}

// deliverMessage loses the message if the receiving process ends first, as a
// connection would.
func (w *world) deliverMessage(from, to *node, message engine.Message, delay time.Duration) {
	receiver := to.nodeProcess
	receiver.schedule(delay, func() {
		w.getRoute(to, from).informedSender = receiver
		w.require(receiver.state.Receive(receiver.readClock(), from.id, message.Envelope))
		receiver.requestFlush()
	})
}

func (w *world) reportUnreachable(observer, peer *node) {
	current := observer.nodeProcess
	current.schedule(w.drawDuration(50*time.Microsecond, w.scenario.maxPeerDelay), func() {
		current.state.ReportUnreachable(current.readClock(), peer.id)
		current.requestFlush()
	})
}
