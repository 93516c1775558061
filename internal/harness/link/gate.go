package link

import (
	"sync"
	"time"
)

const (
	// dialsPerTick is about as many TLS handshakes as a second thread completes in a tick.
	dialsPerTick = 4
	// maxDialInterval applies to long ticks. It leaves a saturated process most of a core for its other work.
	maxDialInterval = 8 * time.Millisecond
	// The bursts are the dials that never wait: a whole storm, or what a loop of many small stores hardly notices.
	dialBurst, batchingDialBurst = 1024, 64
)

// dialGate admits a few dials in each tick of its loop, in their order. Handshakes
// that take the loop's processors lengthen its ticks, and so slow the dials that would add to them.
type dialGate struct {
	mutex sync.Mutex
	// debt is the number of dials that no tick has paid for yet, including those of waiters.
	debt    int
	waiters []chan struct{}
	// tickTime is when the timer was set.
	tickTime time.Time
}

// RequestDial returns nil if the device may dial at once, and else a channel that is closed when it may.
// A real device has its own processor, so the wait must not count towards its timeouts.
func (l *Link) RequestDial() <-chan struct{} {
	if !l.clock.hasOrigin() {
		return nil
	}
	return l.loop.requestDial()
}

func (l *Loop) requestDial() <-chan struct{} {
	g, burst := &l.gate, dialBurst
	if l.IsBatching {
		burst = batchingDialBurst
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.debt++; g.debt == 1 {
		g.tickTime = time.Now()
		l.Schedule((*gateTimer)(l), g.tickTime)
	}
	if g.debt <= burst {
		return nil
	}
	sockets.delayedCount.Add(1)
	g.waiters = append(g.waiters, make(chan struct{}))
	return g.waiters[len(g.waiters)-1]
}

// gateTimer is the Task that runs in each tick while the gate has a debt.
type gateTimer Loop

func (t *gateTimer) Run() { t.admitDials(time.Now()) }

func (t *gateTimer) admitDials(now time.Time) {
	g := &t.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	dialCount := max(dialsPerTick, int(now.Sub(g.tickTime)/maxDialInterval))
	admittedCount := min(len(g.waiters), dialCount)
	for _, waiter := range g.waiters[:admittedCount] {
		close(waiter)
	}
	if g.waiters, g.debt, g.tickTime = g.waiters[admittedCount:], max(g.debt-dialCount, 0), now; g.debt > 0 {
		(*Loop)(t).Schedule(t, now)
	}
}
