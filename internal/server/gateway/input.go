package gateway

import (
	"bufio"
	"net"
	"sync"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

// input is the receiving side of a connection.
type input struct {
	reader bufio.Reader
	// polled is nil if the connection needs a goroutine that waits for its messages.
	polled *rawsocket.Socket

	// mutex guards the identity of the latest offer.
	mutex                   sync.Mutex
	offerChain, offerNumber uint64
}

// Poller returns the reader of the devices' sockets. The node makes it periodic while it has epochs.
func (g *Gateway) Poller() *rawsocket.Poller { return g.poller }

// openSocket passes conn to the gateway's poller, if that can take it.
func (c *connection) openSocket(conn net.Conn) {
	// The adopted socket keeps the share of the descriptors that conn releases.
	onClose := func() {}
	counted, isCounted := rawsocket.Unwrap(conn).(*countedConn)
	if isCounted {
		openCount := &counted.listener.openCount
		onClose = func() { openCount.Add(-1) }
	}
	if conn, c.input.polled = c.gateway.poller.Adopt(conn, onClose); c.input.polled != nil && isCounted {
		counted.listener.openCount.Add(1)
	}
	c.input.reader = *bufio.NewReaderSize(rawsocket.NewReader(conn), readBufferSize)
	c.socket.open(conn, c)
}

// runReader starts to read the messages after the handshake.
func (c *connection) runReader() {
	if c.input.polled == nil {
		c.readMessages()
	} else {
		c.input.polled.Serve(c.readMessages)
	}
}

// readMessages returns when the connection has ended, or its polled socket has no more input.
func (c *connection) readMessages() (isOpen bool) {
	if c.input.polled != nil {
		rawsocket.LendReadBuffer(c.socket.Conn)
		defer rawsocket.ReclaimReadBuffers(c.socket.Conn)
	}
	for c.input.polled == nil || c.input.polled.HasInput(&c.input.reader) {
		if err := c.readEnvelope(wire.MaxClientEnvelopeSize, idleTimeout, c.handleMessage); err != nil {
			c.finish(err)
			return false
		}
	}
	c.setReadTimeout(idleTimeout)
	return true
}

// OnOffer implements delivery.Sink. The devices behind this one wait for its replay, so that waits for no epoch.
func (c *connection) OnOffer(offer *wire.Offer) {
	if i := &c.input; i.polled != nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.offerChain, i.offerNumber = offer.GetChain(), offer.GetNumber()
		i.polled.SetUrgent(true)
	}
}

func (i *input) recordReplay(replay *wire.Replay) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.polled != nil && replay.GetChain() == i.offerChain && replay.GetOfferNumber() >= i.offerNumber {
		i.polled.SetUrgent(false)
	}
}
