package simulator

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// epoch is time 0 on a clock without offset.
var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// minTimerDelay is the time that a loop takes to notice a deadline that has passed.
	minTimerDelay = 20 * time.Microsecond
	// maxSpinCount bounds the consecutive wake-ups of a timer whose deadline stays in the past.
	maxSpinCount = 5000
)

type action struct {
	time time.Duration
	// order keeps actions with equal times in the order of scheduling.
	order uint64
	owner *process
	run   func()
}

type actionHeap []action

func (h actionHeap) Len() int { return len(h) }
func (h actionHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].order < h[j].order)
}
func (h actionHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

// Push and Pop leave the elements to the scheduler, which avoids boxing them.
func (h *actionHeap) Push(any) {}
func (h *actionHeap) Pop() any { return nil }

// scheduler is the virtual clock and the only source of randomness.
type scheduler struct {
	now       time.Duration
	random    *rand.Rand
	actions   actionHeap
	lastOrder uint64
	stepCount int
}

// schedule runs run after delay, unless owner has stopped by then. owner may be nil.
func (s *scheduler) schedule(owner *process, delay time.Duration, run func()) {
	s.lastOrder++
	s.actions = append(s.actions, action{s.now + delay, s.lastOrder, owner, run})
	heap.Push(&s.actions, nil)
}

// step runs the next action.
func (s *scheduler) step() {
	heap.Pop(&s.actions)
	lastIndex := len(s.actions) - 1
	next := s.actions[lastIndex]
	s.actions[lastIndex], s.actions = action{}, s.actions[:lastIndex]
	s.now = next.time
	switch owner := next.owner; {
	case owner != nil && owner.isStopped:
	case owner != nil && owner.isPaused:
		owner.backlog = append(owner.backlog, next.run)
	default:
		s.stepCount++
		next.run()
	}
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawInt returns a value from minimum to maximum.
func (s *scheduler) drawInt(minimum, maximum int) int {
	return minimum + s.random.IntN(maximum-minimum+1)
}

// drawDuration favors short durations, so that every order of magnitude occurs.
func (s *scheduler) drawDuration(minimum, maximum time.Duration) time.Duration {
	fraction := s.random.Float64()
	return minimum + time.Duration(fraction*fraction*float64(maximum-minimum))
}

func drawItem[T any](s *scheduler, items ...T) T { return items[s.random.IntN(len(items))] }

// process is one run of a node or a device, from its start until its crash.
type process struct {
	scheduler           *scheduler
	isStopped, isPaused bool
	// backlog holds the actions that came due during a pause.
	backlog     []func()
	clockOffset time.Duration
	// hasUnevenClock is set by a pause or a jump, after which timeouts promise nothing.
	hasUnevenClock bool
}

func (p *process) readClock() time.Time { return epoch.Add(p.scheduler.now + p.clockOffset) }

func (p *process) schedule(delay time.Duration, run func()) { p.scheduler.schedule(p, delay, run) }

// resume runs the backlog before anything that is due later.
func (p *process) resume() {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, run := range backlog {
		if !p.isStopped {
			run()
		}
	}
}

// timer calls a state machine's flush function, at its deadline or soon after an input.
type timer struct {
	owner *process
	fire  func()
	// due is the earliest scheduled call, if isSet.
	due       time.Duration
	isSet     bool
	spinCount int
}

// fireWithin makes sure that fire runs no later than after delay.
func (t *timer) fireWithin(delay time.Duration) {
	due := t.owner.scheduler.now + delay
	if t.isSet && t.due <= due {
		return
	}
	t.due, t.isSet = due, true
	t.owner.schedule(delay, func() {
		if t.isSet && t.due == due {
			t.isSet = false
			t.fire()
		}
	})
}

// setDeadline takes a time on the owner's clock, or the zero time for none.
func (t *timer) setDeadline(deadline time.Time) {
	if deadline.IsZero() {
		t.spinCount = 0
		return
	}
	delay := deadline.Sub(t.owner.readClock())
	if t.spinCount++; delay > 0 {
		t.spinCount = 0
	} else if t.spinCount > maxSpinCount {
		panic("busy loop: a state machine's deadline stays in the past")
	}
	t.fireWithin(max(delay, minTimerDelay))
}
