package failover_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const never = 1000 * time.Hour

var (
	epoch      = time.Unix(1000, 0)
	errRefused = errors.New("refused")
)

// response is what an attempt meets. A *ServerError replaces the Welcome, and another err the opening.
type response struct {
	dialDuration, welcomeDuration time.Duration
	err                           error
	isStale                       bool
	failoverURLs                  []string
}

var healthy = response{dialDuration: 180 * time.Millisecond, welcomeDuration: 60 * time.Millisecond}

type task struct {
	dueTime time.Duration
	run     func()
}

// model drives a Planner in virtual time, and records its inputs and outputs for the TypeScript SDK.
type model struct {
	planner          *failover.Planner
	respond          func(url string) response
	now, receiveTime time.Duration
	deadline         time.Duration
	tasks            []task
	primary          *failover.Attempt
	open             []*failover.Attempt
	isRedialing      bool
	hello            wire.Hello // of the latest dial

	dialCount, pingCount, maxOpenCount int
	steps                              [][]any
}

func newModel(respond func(url string) response) *model {
	m, state := &model{respond: respond}, 0
	m.planner = failover.New(failover.Config{
		URLs:          []string{"http://c", "http://a", "http://b"},
		CheckRedirect: func(_, to string) string { return to },
		Random: func() float64 {
			state = (5*state + 3) % 8
			return float64(state) / 8
		},
	})
	m.advance()
	return m
}

func (m *model) readClock() time.Time { return epoch.Add(m.now) }

func (m *model) record(name string, values ...any) {
	m.steps = append(m.steps, append([]any{name, m.now.Milliseconds()}, values...))
}

func (m *model) schedule(delay time.Duration, run func()) {
	m.tasks = append(m.tasks, task{m.now + delay, run})
	slices.SortStableFunc(m.tasks, func(a, b task) int { return cmp.Compare(a.dueTime, b.dueTime) })
}

func (m *model) runFor(duration time.Duration) {
	for isDone := false; !isDone; {
		if len(m.tasks) > 0 && m.tasks[0].dueTime <= min(m.deadline, m.now+duration) {
			next := m.tasks[0]
			m.tasks, m.now, duration = m.tasks[1:], next.dueTime, duration-(next.dueTime-m.now)
			next.run()
		} else if isDone = m.deadline > m.now+duration; isDone {
			m.now += duration
		} else {
			m.now, duration = m.deadline, duration-(m.deadline-m.now)
			m.advance()
		}
	}
}

func (m *model) advance() {
	silence := m.now - m.receiveTime
	actions := m.planner.Advance(m.readClock(), silence)
	closedNumbers, deadlineMs := []uint32{}, any(nil)
	for _, closure := range actions.Close {
		closedNumbers = append(closedNumbers, closure.Attempt.Number)
		m.remove(closure.Attempt)
	}
	if m.deadline = 2 * never; !actions.Deadline.IsZero() {
		m.deadline = actions.Deadline.Sub(epoch)
		deadlineMs = m.deadline.Milliseconds()
	}
	m.record("advance", silence.Milliseconds(), closedNumbers, actions.Dial != nil, actions.ShouldPing, deadlineMs)
	if actions.ShouldPing {
		m.pingCount++
	}
	if actions.Dial != nil {
		m.dial(actions.Dial)
	}
	if m.planner.IsIdle() && !m.isRedialing {
		retryAfter, backoff := m.planner.GetRetryDelays(m.readClock())
		m.record("wait", retryAfter.Milliseconds(), (retryAfter + backoff).Milliseconds())
		m.isRedialing = true
		m.schedule(retryAfter+backoff, func() {
			m.isRedialing = false
			m.record("begin")
			m.dial(m.planner.Begin())
		})
	}
}

func (m *model) remove(attempt *failover.Attempt) {
	m.open = slices.DeleteFunc(m.open, func(other *failover.Attempt) bool { return other == attempt })
	if attempt == m.primary {
		m.primary = nil
	}
}

func (m *model) fail(attempt *failover.Attempt, err error) {
	if refusal, isRefusal := errors.AsType[*syncstate.ServerError](err); isRefusal {
		m.record("fail", attempt.Number, refusal.Code, refusal.RetryAfterMs, refusal.RedirectURL)
	} else {
		m.record("fail", attempt.Number)
	}
	m.planner.RecordFailure(m.readClock(), attempt, err)
	m.remove(attempt)
	m.advance()
}

func (m *model) dial(attempt *failover.Attempt) {
	m.planner.CompleteHello(attempt, &m.hello)
	result := m.respond(attempt.URL)
	m.record("dial", attempt.Number, attempt.URL, m.hello.GetAcceptsRedirect())
	m.planner.RecordDial(m.readClock(), attempt)
	m.open = append(m.open, attempt)
	m.dialCount, m.maxOpenCount = m.dialCount+1, max(m.maxOpenCount, len(m.open))
	scheduleStep := func(delay time.Duration, hasFailed bool, run func()) {
		m.schedule(delay, func() {
			switch {
			case !slices.Contains(m.open, attempt):
			case hasFailed:
				m.fail(attempt, result.err)
			default:
				run()
				m.advance()
			}
		})
	}
	scheduleStep(result.dialDuration, errors.Is(result.err, errRefused), func() {
		m.record("open", attempt.Number)
		m.planner.RecordOpen(m.readClock(), attempt)
		scheduleStep(result.welcomeDuration, result.err != nil, func() {
			welcome := &wire.Welcome{HeartbeatIntervalMs: 500, FailoverUrls: result.failoverURLs}
			envelope := []*wire.ServerMessage{{Body: &wire.ServerMessage_Welcome{Welcome: welcome}}, newHeartbeat(!result.isStale, 0)}
			silence := m.now - m.receiveTime
			isPromoted := m.planner.RecordWelcome(m.readClock(), attempt, envelope, silence)
			m.record("welcome", attempt.Number, encodeEnvelope(envelope), silence.Milliseconds(), isPromoted)
			if isPromoted {
				m.primary, m.receiveTime = attempt, m.now
			}
		})
	})
	m.advance()
}

func encodeEnvelope(messages []*wire.ServerMessage) []byte {
	data, _ := (&wire.ServerEnvelope{Messages: messages}).MarshalVT()
	return data
}

// deliver sends an envelope on the primary, if there is one.
func (m *model) deliver(messages ...*wire.ServerMessage) {
	if m.primary != nil {
		m.record("envelope", encodeEnvelope(messages))
		m.planner.RecordEnvelope(m.readClock(), messages)
		m.receiveTime = m.now
		m.advance()
	}
}

// deliverFor sends frames at interval.
func (m *model) deliverFor(duration, interval time.Duration) {
	for range duration / interval {
		m.runFor(interval)
		m.deliver(frame)
	}
}

func (m *model) push(size int) {
	if m.primary != nil {
		m.record("push", size)
		push := &wire.Push{Versions: []*wire.Version{{Record: make([]byte, size)}}}
		m.planner.RecordSent(m.readClock(), []*wire.ClientMessage{{Body: &wire.ClientMessage_Push{Push: push}}})
		m.advance()
	}
}

var (
	frame = &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{}}}
	block = &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: &wire.Block{}}}
)

func newHeartbeat(isCurrent bool, intervalMs uint32) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_Heartbeat{Heartbeat: &wire.Heartbeat{IsCurrent: isCurrent, HeartbeatIntervalMs: intervalMs}}}
}

func newLoadedHeartbeat(minMarginMs uint32) *wire.ServerMessage {
	message := newHeartbeat(true, 5000)
	message.GetHeartbeat().MinMarginMs = minMarginMs
	return message
}

func newMove(url string) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_Move{Move: &wire.Move{RedirectUrl: url}}}
}

func newOptionalMove(url string) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_Move{Move: &wire.Move{RedirectUrl: url, IsOptional: true}}}
}

func newContactInterval(intervalMs uint32) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_ContactInterval{ContactInterval: &wire.ContactInterval{IntervalMs: intervalMs}}}
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// runRandomFaults returns a model after stepCount random inputs.
func runRandomFaults(seed uint64, stepCount int) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	m := newModel(func(string) response {
		result := healthy
		result.dialDuration = drawItem(random, 180*time.Millisecond, 180*time.Millisecond, 700*time.Millisecond, 3500*time.Millisecond, never)
		result.isStale = random.IntN(4) == 0
		result.failoverURLs = drawItem(random, nil, []string{"http://d", "http://a", "http://e"})
		switch random.IntN(12) {
		case 0, 1, 2:
			result.dialDuration, result.err = drawItem(random, 0, 0, 60*time.Millisecond), errRefused
		case 3:
			result.err = &syncstate.ServerError{Code: wire.CodeOverloaded, RetryAfterMs: 1500}
		case 4:
			result.err = &syncstate.ServerError{Code: wire.CodeRedirect, RedirectURL: drawItem(random, "", "http://d")}
		case 5:
			result.welcomeDuration = never
		}
		return result
	})
	for range stepCount {
		m.runFor(time.Duration(drawItem(random, 100, 100, 100, 400, 800, 3000, 12_000)) * time.Millisecond)
		switch choice := random.IntN(12); {
		case choice < 3:
			m.push(drawItem(random, 80, 8000))
		case choice == 3 && m.primary != nil:
			m.fail(m.primary, errRefused)
		default:
			m.deliver(drawItem(random, frame, frame, frame, block, newHeartbeat(true, 20_000), newLoadedHeartbeat(900), newContactInterval(drawItem[uint32](random, 0, 1000)),
				newHeartbeat(false, 5000), newMove(drawItem(random, "", "http://d")), newOptionalMove(drawItem(random, "http://a", "http://e"))))
		}
	}
	return m
}
