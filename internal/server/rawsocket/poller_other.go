//go:build !(linux && (amd64 || arm64))

package rawsocket

import (
	"bufio"
	"net"
	"time"
)

// Poller adopts no socket on this platform, so each connection needs a goroutine that reads it.
type Poller struct{}

// Socket does not exist on this platform.
type Socket struct{}

// NewPoller returns a Poller that does nothing.
func NewPoller(func(time.Duration)) *Poller { return &Poller{} }

// Adopt returns conn and nil.
func (*Poller) Adopt(conn net.Conn, _ func()) (net.Conn, *Socket) { return conn, nil }

// SetPeriodic does nothing.
func (*Poller) SetPeriodic(bool) {}

// Poll does nothing.
func (*Poller) Poll() {}

// Close does nothing.
func (*Poller) Close() {}

// Serve does nothing.
func (*Socket) Serve(func() bool) {}

// HasInput returns true.
func (*Socket) HasInput(*bufio.Reader) bool { return true }

// SetUrgent does nothing.
func (*Socket) SetUrgent(bool) {}
