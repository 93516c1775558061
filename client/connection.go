package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	maxServerEnvelopeSize = 4 * eventlog.MaxPlainSize
	// maxOutboxLength is reached only if the node sends requests and reads no answers.
	maxOutboxLength = 1 << 14
	// replyInterval stands in for the heartbeat interval while a Hello or a Push
	// waits for its answer.
	replyInterval = 3 * time.Second
	// The margin of the silence timeout is a multiple of the time that the handshake
	// took, within these bounds. That time is what a needless reconnect costs, and
	// slow links also stall longest.
	minSilenceMargin    = 500 * time.Millisecond
	maxSilenceMargin    = 6 * time.Second
	silenceMarginFactor = 4
	// minUploadRate, in bytes a second, allows for a push that is still on its way.
	minUploadRate = 8 << 10
)

var errSilence = errors.New("the node has sent nothing")

// envelopeBuffers keeps read buffers out of idle connections.
var envelopeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// connection is one WebSocket. One goroutine calls receive; the other methods are
// safe for concurrent use.
type connection struct {
	url             string
	acceptsRedirect bool
	socket          *websocket.Conn
	// ctx ends with the connection. fail ends it and sets the reason.
	ctx  context.Context
	fail context.CancelCauseFunc

	dialTime      time.Time
	silenceMargin time.Duration
	// readStart is the time since dialTime at which the current read of the socket
	// began, or 0. Time spent in callbacks thus never counts as silence.
	readStart      atomic.Int64
	readCount      atomic.Uint64 // completed reads
	silenceTimeout atomic.Int64
	// acceptsStructure means that the node decodes structured uploads.
	acceptsStructure atomic.Bool

	mutex     sync.Mutex
	watchdog  *time.Timer
	outbox    []*wire.ClientMessage
	isWriting bool
}

// monitoredConn reports reads below TLS and WebSocket framing, so that every byte
// of a large message counts as a sign of life.
type monitoredConn struct {
	net.Conn
	owner *connection
}

func (m monitoredConn) Read(buffer []byte) (int, error) {
	m.owner.readStart.Store(max(1, int64(time.Since(m.owner.dialTime))))
	defer m.owner.readStart.Store(0)
	defer m.owner.readCount.Add(1)
	return m.Conn.Read(buffer)
}

// dialConnection opens a connection that lasts until ctx ends or it fails.
func dialConnection(ctx context.Context, endpoint *endpoint, target dialTarget) (*connection, error) {
	c := &connection{url: target.url, acceptsRedirect: target.acceptsRedirect, dialTime: time.Now()}
	dialCtx, cancelDial := context.WithTimeout(ctx, target.timeout)
	defer cancelDial()
	transport := endpoint.newTransport()
	defer transport.CloseIdleConnections()
	dial := transport.DialContext
	transport.ReadBufferSize, transport.WriteBufferSize = 512, 512
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(dialCtx, network, address)
		if err != nil {
			return nil, err
		}
		return monitoredConn{conn, c}, nil
	}
	//nolint:bodyclose // websocket.Dial owns the body.
	socket, response, err := websocket.Dial(dialCtx, target.url+wire.Path, &websocket.DialOptions{
		HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{wire.Subprotocol},
	})
	if err != nil {
		return nil, convertHandshakeError(response, err)
	}
	socket.SetReadLimit(maxServerEnvelopeSize)
	c.socket = socket
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.silenceMargin = min(max(silenceMarginFactor*time.Since(c.dialTime), minSilenceMargin), maxSilenceMargin)
	c.setHeartbeatInterval(replyInterval)
	context.AfterFunc(c.ctx, c.release)
	return c, nil
}

func convertHandshakeError(response *http.Response, err error) error {
	if response == nil {
		return err
	}
	serverErr := &ServerError{Code: wire.CodeUnavailable, Message: "WebSocket handshake: " + response.Status}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		serverErr.RetryAfterMs = uint32(seconds * 1000)
	}
	return serverErr
}

func (c *connection) release() {
	c.mutex.Lock()
	c.watchdog.Stop()
	c.mutex.Unlock()
	_ = c.socket.CloseNow() // The connection has already failed.
}

func (c *connection) getSilenceTimeout(heartbeatInterval time.Duration) time.Duration {
	return 2*heartbeatInterval + c.silenceMargin
}

func (c *connection) setHeartbeatInterval(interval time.Duration) {
	if timeout := int64(c.getSilenceTimeout(interval)); interval > 0 && c.silenceTimeout.Swap(timeout) != timeout {
		c.checkSilence()
	}
}

// checkSilence ends a silent connection, or schedules the next check.
func (c *connection) checkSilence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timeout, silence := time.Duration(c.silenceTimeout.Load()), c.measureSilence()
	switch {
	case c.watchdog == nil:
		c.watchdog = time.AfterFunc(timeout, c.checkSilence)
	case silence >= timeout:
		c.fail(fmt.Errorf("%w for %v", errSilence, silence.Round(time.Millisecond)))
	case c.ctx.Err() == nil:
		c.watchdog.Reset(timeout - silence)
	}
}

func (c *connection) measureSilence() time.Duration {
	readStart := c.readStart.Load()
	if readStart == 0 {
		return 0
	}
	return time.Since(c.dialTime) - time.Duration(readStart)
}

// expectReply detects a dead connection sooner than an idle store's heartbeat
// would, after a push of size bytes.
func (c *connection) expectReply(size int) {
	timeout := c.getSilenceTimeout(replyInterval) + time.Duration(size/minUploadRate)*time.Second
	if timeout >= time.Duration(c.silenceTimeout.Load()) {
		return
	}
	readCount := c.readCount.Load()
	time.AfterFunc(timeout, func() {
		// The silence alone cannot tell: it also exceeds timeout after a quick reply, if this timer is late.
		if c.measureSilence() >= replyInterval && c.readCount.Load() == readCount {
			c.fail(fmt.Errorf("%w for %v after a push", errSilence, timeout))
		}
	})
}

// receive returns messages that must not be modified. cache may be nil.
func (c *connection) receive(cache *decoding.Cache) ([]*wire.ServerMessage, error) {
	// A context would cost a registration for each read; release closes the socket instead.
	_, reader, err := c.socket.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	buffer := envelopeBuffers.Get().(*bytes.Buffer)
	defer envelopeBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(reader); err != nil {
		return nil, err
	}
	messages, err := cache.DecodeEnvelope(buffer.Bytes())
	if err != nil {
		return nil, fmt.Errorf("decode an envelope of %d bytes: %w", buffer.Len(), err)
	}
	if len(messages) > 0 && messages[0].GetWelcome().GetStructureVersion() == structure.Version {
		c.acceptsStructure.Store(true)
	}
	return messages, nil
}

// send queues messages without blocking.
func (c *connection) send(messages ...*wire.ClientMessage) {
	if len(messages) == 0 {
		return
	}
	if hello := messages[0].GetHello(); hello != nil {
		hello.AcceptsRedirect = c.acceptsRedirect
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.outbox) >= maxOutboxLength {
		c.fail(fmt.Errorf("the node has not read the last %d messages", len(c.outbox)))
		return
	}
	c.outbox = append(c.outbox, messages...)
	if !c.isWriting {
		c.isWriting = true
		go c.runWriter()
	}
}

func (c *connection) runWriter() {
	for {
		messages, hasPush := c.takeEnvelope()
		if messages == nil {
			return
		}
		if c.acceptsStructure.Load() {
			for index, message := range messages {
				messages[index] = wire.EncodeUpload(message)
			}
		}
		data, err := proto.Marshal(&wire.ClientEnvelope{Messages: messages})
		if err == nil {
			if hasPush {
				c.expectReply(len(data))
			}
			err = c.socket.Write(context.Background(), websocket.MessageBinary, data)
		}
		if err != nil {
			// A node that sends an Error and closes also makes writes fail, so the
			// reader gets some time to find the real reason.
			time.AfterFunc(time.Second, func() { c.fail(err) })
			return
		}
	}
}

// takeEnvelope returns the next messages that fit into one envelope, or nil after
// it has marked the writer as ended.
func (c *connection) takeEnvelope() (messages []*wire.ClientMessage, hasPush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	messageCount, size := 0, 0
	for _, message := range c.outbox {
		if size += proto.Size(message); messageCount > 0 && size > eventlog.MaxPushSize {
			break
		}
		messageCount++
		hasPush = hasPush || message.GetPush() != nil
	}
	if messageCount == 0 {
		c.outbox, c.isWriting = nil, false
		return nil, false
	}
	messages, c.outbox = c.outbox[:messageCount:messageCount], c.outbox[messageCount:]
	return messages, hasPush
}
