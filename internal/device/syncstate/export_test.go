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

var ErrQueuedByCopy = errQueuedByCopy
