//go:build !linux

package rawsocket

import (
	"net"
	"time"
)

// Poller exists only on Linux. Elsewhere, each reader keeps its goroutine.
type Poller struct{}

// Waiter is never suspended.
type Waiter struct{ Resume func(isTimeout bool) }

// NewPoller returns nil.
func NewPoller(time.Duration) *Poller { return nil }

// Close does nothing.
func (*Poller) Close() {}

// Suspend returns false.
func (*Poller) Suspend(*Waiter, net.Conn, time.Time) bool { return false }

// Wake does nothing.
func (*Poller) Wake(*Waiter) {}
