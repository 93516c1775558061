package syncstate

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// Connect attaches a connection that does not overlap, and queues its Hello.
func (m *Machine) Connect(_ time.Time, token string) {
	hello := m.NewHello(token)
	m.Attach(hello)
	m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Hello{Hello: hello}})
}

// GetTopicsRequest returns the unanswered request, or nil.
func (m *Machine) GetTopicsRequest() *wire.TopicsRequest { return m.connection.lookup.request }

var ErrQueuedByCopy = errQueuedByCopy
