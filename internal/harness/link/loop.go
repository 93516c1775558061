package link

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tickInterval is the resolution of the emulation, and of the runtime's own timers.
	tickInterval = time.Millisecond
	// batchingTickInterval saves most wake-ups, which are costly on a virtual machine. It adds 1 ms to each crossing of a link.
	batchingTickInterval = 3 * time.Millisecond
	slotCount            = 2048
	// A loop is behind once a tick has taken maxTickDuration. It checks that after each tasksPerCheck tasks.
	maxTickDuration, tasksPerCheck = 3 * time.Millisecond, 16
)

var processStart, hasSeveralThreads = time.Now(), runtime.GOMAXPROCS(0) > 1

// Task is work for a Loop. Run delays all other work of the loop until it returns.
type Task interface{ Run() }

// Loop serves the sockets and the timers of many connections, once per tick. A
// goroutine and runtime timers for each connection cost several thread wake-ups per
// frame. Its goroutine runs only while it has work. Its mutex is locked after a link's.
// The zero value is ready for use. A Loop is safe for concurrent use.
type Loop struct {
	// IsBatching suits thousands of mostly idle devices, and must be set before the first use. The loop then
	// ticks less often, and keeps its tasks when it is behind, since a goroutine for each would cost more still.
	IsBatching bool

	clock               lagClock
	gate                dialGate
	mutex               sync.Mutex
	isRunning, isClosed bool
	selector            selector
	// connections is indexed by descriptor.
	connections     []*delayedConn
	connectionCount int
	// slots is a timing wheel. A slot also holds the timers of later turns.
	slots      [slotCount][]timer
	nextTick   int64
	timerCount int
	isBehind   atomic.Bool

	// Only the goroutine uses the rest.
	events   []socketEvent
	dueTasks []Task
	buffer   [maxSegmentSize]byte
}

type timer struct {
	// dueTime is relative to processStart.
	dueTime time.Duration
	task    Task
}

type socketEvent struct {
	descriptor int
	// isEnding means that the peer has closed or reset the socket.
	isEnding   bool
	connection *delayedConn
}

func (l *Loop) addSocket(c *delayedConn) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.selector.add(c.descriptor); err != nil {
		return err
	}
	for len(l.connections) <= c.descriptor {
		l.connections = append(l.connections, nil)
	}
	l.connections[c.descriptor] = c
	l.connectionCount++
	l.start()
	return nil
}

// removeSocket must precede the closing of descriptor.
func (l *Loop) removeSocket(descriptor int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.selector.remove(descriptor)
	l.connections[descriptor] = nil
	l.connectionCount--
}

// Schedule runs task once, in the first tick from dueTime on. It cannot be cancelled.
func (l *Loop) Schedule(task Task, dueTime time.Time) { l.addTimer(task, dueTime.Sub(processStart)) }

func (l *Loop) addTimer(task Task, dueTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	l.start()
	slot := &l.slots[max(int64(dueTime/tickInterval), l.nextTick)%slotCount]
	*slot = append(*slot, timer{dueTime, task})
	l.timerCount++
}

// Close discards the present and all later timers.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clear(l.slots[:])
	l.timerCount, l.isClosed = 0, true
}

func (l *Loop) start() {
	if !l.isRunning {
		l.isRunning, l.nextTick = true, int64(time.Since(processStart)/tickInterval)
		go l.run()
	}
}

func (l *Loop) run() {
	interval := tickInterval
	if l.IsBatching {
		interval = batchingTickInterval
	}
	for isFirst := true; ; isFirst = false {
		start := time.Now()
		l.clock.beginTick(start.Sub(processStart), isFirst)
		l.events = l.selector.listReadable(l.events[:0])
		if !l.collectWork() {
			return
		}
		for index, task := range l.dueTasks {
			l.checkDelay(start, index)
			task.Run()
		}
		for index, event := range l.events {
			if l.checkDelay(start, index); event.connection != nil {
				event.connection.handleReadable(event.isEnding)
			}
		}
		clear(l.dueTasks)
		clear(l.events)
		duration := time.Since(start)
		l.isBehind.Store(duration > maxTickDuration && hasSeveralThreads)
		sleep(interval - duration)
	}
}

func (l *Loop) checkDelay(start time.Time, taskIndex int) {
	if (taskIndex+1)%tasksPerCheck == 0 && hasSeveralThreads && time.Since(start) > maxTickDuration {
		l.isBehind.Store(true)
	}
}

// IsBehind reports that the current or the previous tick has taken too long, and that a task should leave its work to another thread.
func (l *Loop) IsBehind() bool { return !l.IsBatching && l.isBehind.Load() }

// sleep blocks the thread if other threads can run the goroutines. A timer of the runtime would wake a second thread in each tick.
// While tasks wait, the thread is needed for them: the runtime would take milliseconds to replace it.
func sleep(duration time.Duration) {
	if duration > 0 && hasSeveralThreads && waitingTaskCount.Load() == 0 {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(duration)))) // A signal only shortens a tick.
		return
	}
	// Even a loop that is behind must let the readers that it has woken run.
	time.Sleep(max(duration, 1))
}

// collectWork returns false if the goroutine must end.
func (l *Loop) collectWork() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.events {
		l.events[index].connection = l.connections[l.events[index].descriptor]
	}
	l.isRunning, l.dueTasks = l.connectionCount+l.timerCount > 0, l.dueTasks[:0]
	for now := time.Since(processStart); ; l.nextTick++ {
		slot := &l.slots[l.nextTick%slotCount]
		timers := *slot
		for index := len(timers) - 1; index >= 0; index-- {
			if last := len(timers) - 1; timers[index].dueTime <= now {
				l.dueTasks = append(l.dueTasks, timers[index].task)
				timers[index], timers[last] = timers[last], timer{}
				timers = timers[:last]
			}
		}
		if *slot = timers; l.nextTick >= int64(now/tickInterval) {
			break
		}
	}
	l.timerCount -= len(l.dueTasks)
	return l.isRunning
}
