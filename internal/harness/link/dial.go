package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// While an address lacks a port or a descriptor, it has turnCount attempts at a time, and each that fails keeps its turn for shortageDelay.
const turnCount, shortageDelay = 16, 500 * time.Millisecond

// socketDialer hides from the devices that they share source ports and descriptors. Without a
// free port, each attempt costs the kernel milliseconds. Thousands of them would starve
// the pollers that close sockets, and the shortage would never end. So they take turns.
type socketDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// queues maps an address to its *dialQueue.
	queues       sync.Map
	delayedCount atomic.Int64
}

type dialQueue struct {
	length atomic.Int64
	turn   chan struct{}
}

// TCP keep-alives would pass the emulation.
var sockets = socketDialer{dial: (&net.Dialer{KeepAlive: -1, Control: prepareSocket}).DialContext}

// CountDelayedDials returns how many dials of this process have waited for a port or a descriptor.
func CountDelayedDials() int64 { return sockets.delayedCount.Load() }

func isShortage(err error) bool {
	return errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EMFILE)
}

func (d *socketDialer) openSocket(ctx context.Context, network, address string) (socket net.Conn, err error) {
	found, _ := d.queues.LoadOrStore(address, &dialQueue{turn: make(chan struct{}, turnCount)})
	queue := found.(*dialQueue)
	if queue.length.Load() == 0 {
		if socket, err = d.dial(ctx, network, address); !isShortage(err) {
			return socket, err
		}
	}
	d.delayedCount.Add(1)
	queue.length.Add(1)
	defer queue.length.Add(-1)
	for {
		select {
		case queue.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), err)
		}
		if socket, err = d.dial(ctx, network, address); !isShortage(err) {
			<-queue.turn
			return socket, err
		}
		time.AfterFunc(shortageDelay, func() { <-queue.turn })
	}
}
