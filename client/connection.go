package client

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	maxServerEnvelopeSize = 4 * eventlog.MaxPlainSize
	// maxOutboxLength is reached only if the node sends requests and reads no answers.
	maxOutboxLength = 1 << 14
)

// envelopeBuffers keeps read buffers out of idle connections.
var envelopeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// connection is one WebSocket. One goroutine calls receive; the other methods are
// safe for concurrent use.
type connection struct {
	attempt *failover.Attempt
	socket  *websocket.Conn
	// A candidate sets hello, helloTime and firstEnvelope for the sync goroutine, under the Store's mutex.
	hello         *wire.Hello
	helloTime     time.Time
	firstEnvelope []*wire.ServerMessage
	// The Store's mutex guards rights and hasRenewedToken, which reports that the token is newer than a topic_forbidden.
	rights          tokenRights
	hasRenewedToken bool
	// It also guards hasOwnBackfill.
	hasOwnBackfill bool
	// ctx ends with the connection. fail ends it and sets the reason.
	ctx  context.Context
	fail context.CancelCauseFunc

	dialTime time.Time
	// readStart is the time since dialTime at which the current read of the socket
	// began, or 0. Time spent in callbacks thus never counts as silence.
	readStart atomic.Int64
	// isLate follows freshness.Status. readAheadHeadSeq is the latest head that an envelopeReader has found.
	isLate           atomic.Bool
	readAheadHeadSeq atomic.Uint64
	// acceptsStructure means that the node decodes structured uploads.
	acceptsStructure atomic.Bool

	mutex     sync.Mutex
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
	return m.Conn.Read(buffer)
}

// newConnection returns a connection that lasts until ctx ends or it fails.
func newConnection(ctx context.Context, attempt *failover.Attempt) *connection {
	c := &connection{attempt: attempt, dialTime: time.Now()}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	return c
}

func (c *connection) dial(endpoint *endpoint, header http.Header) error {
	transport := endpoint.newTransport()
	defer transport.CloseIdleConnections()
	dial := transport.DialContext
	transport.ReadBufferSize, transport.WriteBufferSize = 512, 512
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(c.ctx, network, address)
		if err != nil {
			return nil, err
		}
		return monitoredConn{conn, c}, nil
	}
	//nolint:bodyclose // websocket.Dial owns the body.
	socket, response, err := websocket.Dial(c.ctx, c.attempt.URL+wire.Path, &websocket.DialOptions{
		HTTPClient: &http.Client{Transport: transport, CheckRedirect: apiclient.CheckRedirect}, HTTPHeader: header, Subprotocols: []string{wire.Subprotocol},
	})
	if err != nil {
		return convertHandshakeError(response, err)
	}
	socket.SetReadLimit(maxServerEnvelopeSize)
	c.socket = socket
	context.AfterFunc(c.ctx, func() { _ = socket.CloseNow() }) // The connection has already failed.
	return nil
}

func convertHandshakeError(response *http.Response, err error) error {
	if response == nil {
		return err
	}
	retryAfter := apiclient.ParseRetryAfter(response.Header)
	return &ServerError{Code: wire.CodeUnavailable, Message: "WebSocket handshake: " + response.Status, RetryAfterMs: uint32(retryAfter.Milliseconds())}
}

// measureSilence returns 0 if c is nil.
func (c *connection) measureSilence() time.Duration {
	if c == nil {
		return 0
	}
	readStart := c.readStart.Load()
	if readStart == 0 {
		return 0
	}
	return time.Since(c.dialTime) - time.Duration(readStart)
}

// receive returns messages that must not be modified. cache may be nil.
func (c *connection) receive(cache *decoding.Cache) ([]*wire.ServerMessage, error) {
	// A context would cost a registration for each read; the end of c.ctx closes the socket instead.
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
		messages := c.takeEnvelope()
		if messages == nil {
			return
		}
		if c.acceptsStructure.Load() {
			for index, message := range messages {
				messages[index] = wire.EncodeUpload(message)
			}
		}
		data, err := (&wire.ClientEnvelope{Messages: messages}).MarshalVT()
		if err == nil {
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
func (c *connection) takeEnvelope() (messages []*wire.ClientMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	messageCount, size := 0, 0
	for _, message := range c.outbox {
		if size += message.SizeVT(); messageCount > 0 && size > eventlog.MaxPushSize {
			break
		}
		messageCount++
	}
	if messageCount == 0 {
		c.outbox, c.isWriting = nil, false
		return nil
	}
	messages, c.outbox = c.outbox[:messageCount:messageCount], c.outbox[messageCount:]
	return messages
}
