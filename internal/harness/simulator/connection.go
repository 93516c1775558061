package simulator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

const (
	// handshakeTimeout and readFailureTimeout are the gateway's, shortened.
	handshakeTimeout   = 4 * time.Second
	readFailureTimeout = 4 * time.Second
	readRetryInterval  = 100 * time.Millisecond
)

// connection is an ordered byte stream between a device and a node, and the
// gateway's state for it. It implements delivery.Sink.
type connection struct {
	// hasContact means that the device has asked for a contact interval.
	hasContact    bool
	world         *world
	device        *device
	deviceProcess *process
	node          *nodeProcess
	attempt       *failover.Attempt
	hello         *wire.Hello
	subscription  *eventlog.Subscription
	// isBroken discards everything in transit, in both directions.
	isBroken bool
	// These are the arrival times of the latest message in each direction.
	upTime, downTime time.Duration
	inFlightCount    int

	id                 uint64
	feed               *feed
	isJoined, isClosed bool
	roundTrip          time.Duration
	// forbiddenType is the type that the token lacks, or empty.
	forbiddenType string
	deferred      wire.PushQueue
	// catchUp is nil while the session is live.
	catchUp *catchUp
}

type catchUp struct {
	cursor    eventlog.Cursor
	window    delivery.Window
	isReading bool
}

func (w *world) connect(d *device, target *node) *connection {
	c := &connection{world: w, device: d, deviceProcess: &d.process, node: target.nodeProcess}
	w.log("%s connects to %s", d.name, target.name)
	if c.node.isStopped {
		c.reset()
	} else if w.now < target.network.silenceEndTime && !w.isCalm {
		c.cut(handshakeTimeout, 0)
	} else {
		c.node.connections = append(c.node.connections, c)
	}
	return c
}

// transmit runs receive after the link's delay, in order with earlier messages.
func (c *connection) transmit(arrivalTime *time.Duration, receiver *process, receive func()) {
	w := c.world
	*arrivalTime = max(*arrivalTime, w.now+c.device.roundTrip/2+w.drawDuration(0, c.device.roundTrip/4))
	receiver.schedule(*arrivalTime-w.now, func() {
		if !c.isBroken {
			receive()
		}
	})
}

// stall delays everything that is sent during the next duration.
func (c *connection) stall(duration time.Duration) {
	c.upTime, c.downTime = max(c.upTime, c.world.now+duration), max(c.downTime, c.world.now+duration)
}

// cut loses the data in transit. The ends notice after the given delays.
func (c *connection) cut(deviceDelay, nodeDelay time.Duration) {
	c.isBroken = true
	c.deviceProcess.schedule(deviceDelay, func() { c.device.disconnect(c, "connection cut") })
	c.node.schedule(nodeDelay, c.release)
}

func (c *connection) reset() { c.cut(c.device.roundTrip/2, 0) }

// closeFromDevice lets the data in transit arrive first.
func (c *connection) closeFromDevice() { c.transmit(&c.upTime, &c.node.process, c.release) }

func (c *connection) closeFromNode(reason string) {
	c.release()
	c.transmit(&c.downTime, c.deviceProcess, func() { c.device.disconnect(c, reason) })
}

func (c *connection) requestMove() {
	if c.isJoined && !c.isClosed {
		c.Send(delivery.AppendMessage(nil, &wire.ServerMessage{Body: &wire.ServerMessage_Move{Move: &wire.Move{}}}), nil)
	}
}

func (c *connection) release() {
	if c.isClosed {
		return
	}
	c.isClosed, c.catchUp = true, nil
	c.node.connections = slices.DeleteFunc(c.node.connections, func(other *connection) bool { return other == c })
	if c.feed != nil {
		c.feed.removeConnection(c)
	}
}

func (c *connection) sendToNode(messages []*wire.ClientMessage) {
	w := c.world
	data, err := proto.Marshal(&wire.ClientEnvelope{Messages: messages})
	w.require(err)
	w.addToTrace(data)
	c.transmit(&c.upTime, &c.node.process, func() {
		envelope := new(wire.ClientEnvelope)
		w.require(proto.Unmarshal(data, envelope))
		for _, message := range envelope.GetMessages() {
			if !c.isClosed {
				w.log("%s receives from %s: %v", c.node.name, c.device.name, message)
				c.handleMessage(message)
			}
		}
	})
}

func (c *connection) handleMessage(message *wire.ClientMessage) {
	switch body := message.GetBody().(type) {
	case *wire.ClientMessage_Hello:
		c.handleHello(body.Hello)
	case *wire.ClientMessage_ContactInterval:
		c.setContactInterval(body.ContactInterval.GetIntervalMs())
	case *wire.ClientMessage_Ping:
		c.Send(nil, nil)
	case *wire.ClientMessage_Pong:
		if roundTrip, isValid := delivery.MeasureRoundTrip(c.node.readClock(), body.Pong.GetPingId()); isValid {
			c.roundTrip = roundTrip
		}
	case *wire.ClientMessage_TopicsRequest:
		c.answerTopicsRequest(body.TopicsRequest)
	case *wire.ClientMessage_Progress:
		if c.catchUp != nil {
			c.catchUp.window.RecordProgress(c.node.readClock(), body.Progress.GetSeq())
			c.advanceCatchUp()
		}
	default:
		c.world.require(wire.ValidateMessage(c.device.clientID, message))
		if c.hasContact {
			c.feed.state.PostponePause(c.node.readClock(), c.id)
			c.advanceContact()
		}
		if c.forbiddenType != "" {
			c.recordForbiddenVersions(message)
			wire.RefuseVersions(message, func(event *eventlog.Event) error { return c.checkType(event.Type) })
		}
		if c.subscription != nil {
			wire.RefuseUnfollowedVersions(message, c.subscription)
		}
		if push := message.GetPush(); push != nil {
			push.Order, push.IsFiltered = c.hello.GetOrder(), c.subscription != nil
		}
		if !c.deferMessage(message) {
			c.forwardMessage(message)
		}
	}
}

func (c *connection) answerTopicsRequest(request *wire.TopicsRequest) {
	if request.GetIsContinuous() {
		c.feed.state.AnnounceTopics(c.id, request.GetClientId())
	}
	c.node.readBlocks(c.feed.store, request.GetAfterSeq(), eventlog.TargetBlockSize, c.world.now+readFailureTimeout, func(blocks []eventlog.Block) {
		switch {
		case c.isClosed:
		case len(blocks) == 0:
			c.closeFromNode("no replica is readable")
		default:
			answer := delivery.NewTopicAnswer(request)
			for _, block := range blocks {
				c.world.require(answer.AddBlock(block))
			}
			c.Send(delivery.AppendMessage(nil, answer.GetMessage()), nil)
		}
	})
}

// Prefetch implements delivery.Sink.
func (*connection) Prefetch() {}

func (c *connection) forwardMessage(message *wire.ClientMessage) {
	c.node.sendToLeader(c.feed.store.id, backend.Connection{ID: c.id, ClientID: c.device.clientID, RoundTrip: c.roundTrip}, message)
}

// OnOffer implements delivery.Sink. The node reads every replay at once.
func (*connection) OnOffer(*wire.Offer) {}

// AcceptsStructure implements delivery.Sink. Half of the connections stand for a released SDK.
func (c *connection) AcceptsStructure() bool { return c.id%2 == 0 }

func (c *connection) handleHello(hello *wire.Hello) {
	var err error
	c.subscription, err = hello.GetSubscription().Decode()
	c.world.require(err)
	c.drawToken()
	c.id, c.feed = c.world.newID(), c.node.acquireFeed(c.device.store)
	c.catchUp = &catchUp{cursor: eventlog.Cursor{Seq: hello.GetCursorSeq(), Hash: hello.GetCursorHash()}}
	c.feed.connections = append(c.feed.connections, c)
	c.node.schedule(handshakeTimeout, func() {
		if !c.isJoined {
			c.closeFromNode("handshake timeout")
		}
	})
	c.advanceCatchUp()
}

// verifyCursor reads a fresh head if the device is ahead of the feed.
func (c *connection) verifyCursor() {
	state := c.catchUp
	join := func() {
		c.isJoined, state.isReading = true, false
		c.paceCatchUp()
		if c.subscription == nil {
			c.feed.state.Add(c.node.readClock(), c.id, c, state.cursor, &wire.Welcome{})
		} else {
			c.feed.state.AddFiltered(c.node.readClock(), c.id, c, state.cursor, &wire.Welcome{}, c.subscription, nil)
		}
		if intervalMs := c.hello.GetContactIntervalMs(); intervalMs != 0 {
			c.setContactInterval(intervalMs)
		}
		c.advanceCatchUp()
	}
	if c.subscription != nil {
		c.unmaskCursor(join)
		return
	}
	if state.cursor.Seq <= c.feed.state.Head().Seq {
		join()
		return
	}
	c.world.cover("gateway: device ahead of the feed")
	state.isReading = true
	c.node.readHead(c.feed.store, func(_ eventlog.Cursor, err error) {
		switch {
		case c.isClosed:
		case err != nil:
			c.closeFromNode(err.Error())
		default:
			join()
		}
	})
}

// advanceCatchUp sends blocks until the session is live or must wait.
func (c *connection) advanceCatchUp() {
	for state := c.catchUp; state != nil && !state.isReading && c.feed.state.IsReady() && state.window.IsOpen(c.roundTrip); {
		if !c.isJoined {
			c.verifyCursor()
			return
		}
		switch action, block := c.stepCatchUp(state.cursor); action {
		case delivery.ActionLive:
			c.catchUp = nil
			return
		case delivery.ActionWait:
			return
		case delivery.ActionSendBlock:
			c.sendBlock(block)
		case delivery.ActionReadLog:
			state.isReading = true
			c.node.readBlocks(c.feed.store, state.cursor.Seq, 0, c.world.now+readFailureTimeout, func(blocks []eventlog.Block) {
				if state.isReading = false; c.isClosed {
					return
				}
				if len(blocks) == 0 {
					c.closeFromNode("no replica is readable")
					return
				}
				c.sendBlock(blocks[0])
				c.advanceCatchUp()
			})
		}
	}
}

func (c *connection) sendBlock(block eventlog.Block) {
	state := c.catchUp
	if block.End.Seq <= state.cursor.Seq {
		c.world.fail(checker.P2, c.feed.store, c.node.name, "the block after seq %d ends at seq %d", state.cursor.Seq, block.End.Seq)
	}
	if c.subscription != nil {
		c.sendExcerpt(block)
		return
	}
	state.cursor = block.End
	c.paceCatchUp()
	state.window.RecordSend(c.node.readClock(), block.End.Seq, len(block.Data))
	c.Send(delivery.EncodeBlock(block))
}

// Send implements delivery.Sink.
func (c *connection) Send(prefix, suffix []byte) {
	data := slices.Concat(prefix, suffix)
	c.world.addToTrace(data)
	c.inFlightCount++
	c.downTime = max(c.downTime, c.node.node.network.transmit(c.world.now, len(data)))
	c.transmit(&c.downTime, c.deviceProcess, func() {
		c.inFlightCount--
		c.device.receive(c, data)
	})
}

// IsCongested implements delivery.Sink.
func (c *connection) IsCongested() bool {
	return !c.world.isCalm && c.inFlightCount > c.world.scenario.maxInFlightCount
}

// OnLag implements delivery.Sink. The feed advances the catch-up after its flush.
func (c *connection) OnLag(cursor eventlog.Cursor) {
	c.world.cover("gateway: live session falls back to blocks")
	c.catchUp = &catchUp{cursor: cursor}
}
