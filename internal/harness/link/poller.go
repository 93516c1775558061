package link

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tickInterval is the resolution of the emulation, and of the runtime's own timers.
	tickInterval = time.Millisecond
	slotCount    = 512
	// coresPerPoller leaves a poller idle most of the time, since a frame costs the SDK
	// several times what it costs the poller.
	coresPerPoller = 3
)

var (
	getPollers = sync.OnceValue(func() []poller {
		return make([]poller, (runtime.GOMAXPROCS(0)+coresPerPoller-1)/coresPerPoller)
	})
	nextPollerIndex atomic.Uint64
	processStart    = time.Now()
)

func selectPoller() *poller {
	pollers := getPollers()
	return &pollers[nextPollerIndex.Add(1)%uint64(len(pollers))]
}

// poller serves the sockets and the timers of many connections, once per tick. A
// goroutine and runtime timers for each connection cost several thread wake-ups per
// frame. Its goroutine runs only while it has work. Its mutex is locked after a link's.
type poller struct {
	mutex       sync.Mutex
	isRunning   bool
	selector    selector
	connections map[int]*delayedConn
	// slots is a timing wheel. The slots before nextTick are empty.
	slots      [slotCount][]timer
	nextTick   int64
	timerCount int

	// Only the goroutine uses the rest.
	events    []socketEvent
	dueTimers []timer
	buffer    [maxSegmentSize]byte
}

type timer struct {
	// dueTime is relative to processStart.
	dueTime    time.Duration
	connection *delayedConn
}

type socketEvent struct {
	descriptor int
	// isEnding means that the peer has closed or reset the socket.
	isEnding   bool
	connection *delayedConn
}

func (p *poller) addSocket(c *delayedConn) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.selector.add(c.descriptor); err != nil {
		return err
	}
	if p.connections == nil {
		p.connections = map[int]*delayedConn{}
	}
	p.connections[c.descriptor] = c
	p.start()
	return nil
}

// removeSocket must precede the closing of descriptor.
func (p *poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.selector.remove(descriptor)
	delete(p.connections, descriptor)
}

// addTimer makes the poller call c.handleTimer at dueTime, which is within the wheel.
func (p *poller) addTimer(c *delayedConn, dueTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.start()
	slot := &p.slots[max(int64(dueTime/tickInterval), p.nextTick)%slotCount]
	*slot = append(*slot, timer{dueTime, c})
	p.timerCount++
}

func (p *poller) start() {
	if !p.isRunning {
		p.isRunning, p.nextTick = true, int64(time.Since(processStart)/tickInterval)
		go p.run()
	}
}

func (p *poller) run() {
	for {
		start := time.Now()
		p.events = p.selector.listReadable(p.events[:0])
		if !p.collectWork() {
			return
		}
		for _, due := range p.dueTimers {
			due.connection.handleTimer(due.dueTime, p.buffer[:])
		}
		for _, event := range p.events {
			if event.connection != nil {
				event.connection.handleReadable(event.isEnding, p.buffer[:])
			}
		}
		clear(p.dueTimers)
		clear(p.events)
		// Even a poller that is behind must let the readers that it has woken run.
		time.Sleep(max(tickInterval-time.Since(start), 1))
	}
}

// collectWork returns false if the goroutine must end.
func (p *poller) collectWork() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.events {
		p.events[index].connection = p.connections[p.events[index].descriptor]
	}
	p.isRunning, p.dueTimers = len(p.connections)+p.timerCount > 0, p.dueTimers[:0]
	for now := time.Since(processStart); ; p.nextTick++ {
		slot := &p.slots[p.nextTick%slotCount]
		*slot = slices.DeleteFunc(*slot, func(t timer) bool {
			if t.dueTime <= now {
				p.dueTimers = append(p.dueTimers, t)
			}
			return t.dueTime <= now
		})
		if p.nextTick >= int64(now/tickInterval) {
			break
		}
	}
	p.timerCount -= len(p.dueTimers)
	return p.isRunning
}
