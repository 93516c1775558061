package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// dialRatePerCore, in dials per second, takes about a fifth of the core with TLS.
	dialRatePerCore, dialBurstPerCore = 1000, 5000
	// laggingCost is the number of dials that one counts as while the process lags.
	laggingCost = 10
	// shortageCost is the number of dials whose time the kernel takes to find no free port.
	shortageCost               = 20
	minDialDelay, maxDialDelay = 50 * time.Millisecond, 2 * time.Second
)

// socketDialer hides from the devices that they share processors, source ports and descriptors.
// When a generator lags, its devices open second connections. Without a limit, their dials
// would add to the lag and starve the loops that close sockets, and that would never end.
type socketDialer struct {
	dial         func(ctx context.Context, network, address string) (net.Conn, error)
	limiter      *rate.Limiter
	delayedCount atomic.Int64
}

var sockets = socketDialer{
	// TCP keep-alives would pass the emulation.
	dial:    (&net.Dialer{KeepAlive: -1, Control: prepareSocket}).DialContext,
	limiter: rate.NewLimiter(rate.Limit(dialRatePerCore*runtime.GOMAXPROCS(0)), dialBurstPerCore*runtime.GOMAXPROCS(0)),
}

// CountDelayedDials returns how many dials of this process have waited for its processors, a port or a descriptor.
func CountDelayedDials() int64 { return sockets.delayedCount.Load() }

func getDialCost() int {
	if IsLagging() {
		return laggingCost
	}
	return 1
}

// openSocket exempts the first attempt from the rate limit unless isLimited. Waiting dials
// retry at random, since a queue would admit only those that are about to time out.
func (d *socketDialer) openSocket(ctx context.Context, network, address string, isLimited bool) (socket net.Conn, err error) {
	for delay := minDialDelay; ; delay, isLimited = min(2*delay, maxDialDelay), true {
		if !isLimited || d.limiter.AllowN(time.Now(), getDialCost()) {
			if socket, err = d.dial(ctx, network, address); !errors.Is(err, syscall.EADDRNOTAVAIL) && !errors.Is(err, syscall.EMFILE) {
				return socket, err
			}
			if now := time.Now(); d.limiter.TokensAt(now) >= 0 {
				d.limiter.ReserveN(now, shortageCost)
			}
		}
		if delay == minDialDelay {
			d.delayedCount.Add(1)
		}
		select {
		case <-time.After(rand.N(delay)):
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}
