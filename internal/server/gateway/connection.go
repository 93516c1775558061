package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lxzan/gws"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

const (
	// maxLiveQueuedSize is the unsent data at which a connection falls back to its cursor.
	maxLiveQueuedSize = 128 << 10
	// messageInterval limits a connection's messages, which include those that no
	// push limit covers. Beyond messageBurstDuration, the reader pauses.
	messageInterval      = 50 * time.Microsecond
	messageBurstDuration = time.Second
	// tokenMessageCount is the cost of verifying a token, in messages.
	tokenMessageCount = 1000

	closeStatusNormal = 1000
)

// errDisconnected ends a connection to which no Error can be sent.
var errDisconnected = errors.New("disconnected")

// connection is one device. It implements delivery.Sink. Fields that are not
// atomic belong to the reader, or do not change after the handshake.
type connection struct {
	gateway     *Gateway
	socket      socket
	input       input
	websocket   *gws.Conn
	reservation memory.Reservation
	// anonymous lists the connection until it has shown a token.
	anonymous anonymousEntry
	isFailed  atomic.Bool
	hasTLS    bool
	// isDevice means that Gateway.deviceCount includes the connection.
	isDevice bool
	// cancelHandshake is set during the handshake.
	cancelHandshake atomic.Pointer[context.CancelFunc]

	id       uint64
	clientID string
	// catchUpTenant is the tenant of the first token.
	catchUpTenant string
	order         *wire.ConnectionOrder
	feed          *feed
	catchUp       atomic.Pointer[catchUp]
	// topicReader is nil until it is needed.
	topicReader *topicReader
	// backlogEndSeq is the last event that the connection must read through the lane.
	backlogEndSeq uint64
	// moveTime is the earliest time of the next Move, or zero before the Welcome. Gateway.mutex guards it.
	moveTime         time.Time
	steering         deviceSteering
	device           deviceState
	acceptsStructure bool
	// subscription is nil for the whole store. backfillEndSeq is that of the Hello.
	subscription   *eventlog.Subscription
	backfillEndSeq uint64

	// pushMutex guards the fields from here to roundTrip against the goroutine of a deferral.
	pushMutex sync.Mutex
	deferral  *deferral
	// batchDivisor outlasts a deferral, which ends with each chain.
	batchDivisor float32
	// writeErr is why the token does not allow pushes, or nil.
	writeErr error
	// writableTypes is nil if the token may write all types.
	writableTypes *auth.EventTypes
	// writableTopics is nil if it is not limited to topics.
	writableTopics *auth.TopicLimit
	claims         []byte
	// mapVersion is that of the schemas which the oldest unforwarded push has passed.
	mapVersion uint64
	// expiresAt, shareName and tenant are those of the current token.
	expiresAt         time.Time
	shareName, tenant string
	// hasForwarded means that the leader may hold state for the connection.
	hasForwarded bool
	// refusedChain is the latest chain that the gateway has ended itself.
	refusedChain uint64
	credit       rateCredit
	// lastChain is the highest chain that it has received.
	lastChain uint64
	roundTrip time.Duration

	// hasContact means that Gateway.contacts has the connection, and hasBatches that it may be paused.
	hasContact, hasBatches bool
	busyUntil              time.Time
	hasReadDeadline        bool
	minRoundTrip           atomic.Int64
	// idleDeadline is in nanoseconds after Gateway.startTime, or 0 outside a read.
	idleDeadline atomic.Int64
	// tokenDeadline is the expiry in the same form, or 0.
	tokenDeadline atomic.Int64
	// tokenKey has verified the current token.
	tokenKey atomic.Pointer[auth.KeyStatus]
	// transferDeadline postpones idleDeadline while a ping may wait behind a large message.
	transferDeadline atomic.Int64
}

// Send implements delivery.Sink.
func (c *connection) Send(prefix, suffix []byte) {
	c.allowForTransfer(len(prefix) + len(suffix))
	c.socket.sendFrame(binaryFrame, prefix, suffix)
	c.gateway.metrics.sentEnvelopes.Inc()
	c.gateway.metrics.sentBytes.Add(float64(len(prefix) + len(suffix)))
}

// AcceptsStructure implements delivery.Sink.
func (c *connection) AcceptsStructure() bool { return c.acceptsStructure }

// IsCongested implements delivery.Sink.
func (c *connection) IsCongested() bool {
	queuedSize := c.socket.queuedSize.Load()
	return queuedSize > maxLiveQueuedSize || queuedSize > 0 && !c.canQueueData()
}

// canQueueData reports whether the store is below its share of unsent data.
func (c *connection) canQueueData() bool { return c.gateway.memory.unsent.HasRoom(c.feed.storeID) }

// OnLag implements delivery.Sink.
func (c *connection) OnLag(cursor eventlog.Cursor) {
	c.gateway.metrics.lags.Inc()
	c.startCatchUp(cursor)
}

func (c *connection) sendMessage(message *wire.ServerMessage) {
	c.Send(delivery.AppendMessage(nil, message), nil)
}

// fail sends an Error and starts the closing handshake. It does not block.
func (c *connection) fail(err error) {
	if c.isFailed.Swap(true) {
		return
	}
	if !errors.Is(err, errDisconnected) {
		message := encodeError(err)
		c.gateway.metrics.refusals.WithLabelValues(message.GetCode()).Inc()
		c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Error{Error: message}})
		c.socket.sendFrame(closeFrame, binary.BigEndian.AppendUint16(nil, closeStatusNormal), nil)
		time.AfterFunc(closeTimeout, c.socket.abort)
	}
	if cancel := c.cancelHandshake.Load(); cancel != nil {
		(*cancel)()
	}
}

// finish releases the connection. Only the reader calls it.
func (c *connection) finish(err error) {
	c.fail(err)
	if f := c.feed; f != nil {
		f.mutex.Lock()
		f.state.Remove(c.id)
		f.mutex.Unlock()
		f.arrivals.removeClient(c.clientID)
		if current := c.catchUp.Load(); current != nil {
			current.cancel()
		}
		if c.topicReader != nil {
			c.topicReader.cancel()
		}
		c.pushMutex.Lock()
		c.releaseChain()
		c.pushMutex.Unlock()
		c.gateway.releaseFeed(f)
	}
	// Closing a socket with unread data resets it, which could discard the Error.
	for isOpen := !errors.Is(err, errDisconnected); isOpen; {
		_, _, readErr := c.websocket.NextReader()
		isOpen = readErr == nil
	}
	c.socket.Close()
	c.gateway.removeConnection(c)
}

func (c *connection) handleMessage(message *wire.ClientMessage, size int) error {
	if c.isFailed.Load() {
		return nil
	}
	now := time.Now()
	c.throttle(now, 1+size/admission.BytesPerEvent)
	switch body := message.GetBody().(type) {
	case *wire.ClientMessage_Push:
		return c.forward(message, body.Push.GetChain(), size)
	case *wire.ClientMessage_Replay:
		c.input.recordReplay(body.Replay)
		return c.forward(message, body.Replay.GetChain(), size)
	case *wire.ClientMessage_Structured:
		return c.handleStructured(body.Structured)
	case *wire.ClientMessage_Ping:
		c.Send(nil, nil)
	case *wire.ClientMessage_ClockRequest:
		c.sendClock(now)
	case *wire.ClientMessage_ContactInterval:
		return c.setContactInterval(body.ContactInterval.GetIntervalMs())
	case *wire.ClientMessage_HeadRequest:
		c.recordRequest()
		c.requestHead()
	case *wire.ClientMessage_TopicsRequest:
		return c.requestTopics(body.TopicsRequest)
	case *wire.ClientMessage_Pong:
		c.recordPong(now, body.Pong.GetPingId())
	case *wire.ClientMessage_Progress:
		c.recordProgress(now, body.Progress.GetSeq())
	case *wire.ClientMessage_Report:
		c.device.recordReport(body.Report)
	case *wire.ClientMessage_RefreshToken:
		c.throttle(now, tokenMessageCount)
		c.pushMutex.Lock()
		defer c.pushMutex.Unlock()
		return c.refreshToken(body.RefreshToken.GetToken())
	case *wire.ClientMessage_Hello:
		return fmt.Errorf("received a second hello: %w", eventlog.ErrInvalid)
	default:
		return fmt.Errorf("message has no known body: %w", eventlog.ErrInvalid)
	}
	return nil
}

func (c *connection) throttle(now time.Time, messageCount int) {
	debt := max(c.busyUntil.Sub(now), 0) + time.Duration(messageCount)*messageInterval
	c.busyUntil = now.Add(debt)
	if debt > messageBurstDuration {
		time.Sleep(debt - messageBurstDuration)
	}
}

func (c *connection) recordPong(now time.Time, pingID uint64) {
	roundTrip, isValid := delivery.MeasureRoundTrip(now, pingID)
	if !isValid {
		return
	}
	if c.roundTrip == 0 || int64(roundTrip) < c.minRoundTrip.Load() {
		c.minRoundTrip.Store(int64(roundTrip))
	}
	c.pushMutex.Lock()
	c.roundTrip = roundTrip
	c.pushMutex.Unlock()
	// The minimum excludes queueing, which coalescing would only make worse.
	c.gateway.scheduler.RecordRoundTrip(time.Duration(c.minRoundTrip.Load()))
	c.gateway.metrics.roundTripSeconds.Observe(roundTrip.Seconds())
}
