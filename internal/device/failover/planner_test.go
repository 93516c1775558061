package failover_test

import (
	"encoding/json"
	"flag"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/wire"
)

var shouldRewrite = flag.Bool("rewrite", false, "rewrite spec/failover-vectors.json")

// connectModel returns a device that is live on http://a. Its further attempts meet next.
func connectModel(t *testing.T, next response) *model {
	m := newModel(func(string) response { return healthy })
	m.deliverFor(5*time.Second, 100*time.Millisecond)
	require.Equal(t, "http://a", m.primary.URL)
	m.setResponse(next)
	m.dialCount = 0
	return m
}

func (m *model) setResponse(next response) { m.respond = func(string) response { return next } }

func TestSilentNodeIsReplacedWithinASecond(t *testing.T) {
	m := connectModel(t, healthy)
	m.runFor(time.Second)
	require.Equal(t, "http://b", m.primary.URL)
	require.Len(t, m.open, 1)
}

func TestStallCostsNoReconnect(t *testing.T) {
	m := connectModel(t, response{dialDuration: never})
	m.runFor(10 * time.Second)
	m.deliver(frame)
	require.EqualValues(t, 1, m.primary.Number)
	require.Len(t, m.open, 1)
}

func TestHungAttemptGetsASecondOne(t *testing.T) {
	for _, hung := range []response{{dialDuration: never}, {dialDuration: healthy.dialDuration, welcomeDuration: never}} {
		m := newModel(func(url string) response { return map[string]response{"http://a": hung, "http://b": healthy}[url] })
		m.runFor(1300 * time.Millisecond)
		require.Equal(t, "http://b", m.primary.URL)
		require.Len(t, m.open, 1)
	}
}

func TestRedirectToAHungNodeIsDeclined(t *testing.T) {
	redirect := response{dialDuration: healthy.dialDuration, err: &syncstate.ServerError{Code: wire.CodeRedirect, RedirectURL: "http://a"}}
	m := newModel(func(url string) response {
		return map[string]response{"http://a": {dialDuration: never}, "http://b": redirect, "http://c": healthy}[url]
	})
	m.runFor(1500 * time.Millisecond)
	require.NotNil(t, m.primary)
	require.Equal(t, "http://c", m.primary.URL)
}

func TestBusyNodeAdmitsADeviceThatReachesNoReplica(t *testing.T) {
	for _, replica := range []response{{dialDuration: never}, {dialDuration: healthy.dialDuration, err: errRefused}} {
		m := newModel(nil)
		m.respond = func(url string) response {
			switch {
			case strings.HasPrefix(url, "http://replica"):
				return replica
			case !m.hello.GetAcceptsRepeatedRedirect():
				return healthy
			}
			redirect := &syncstate.ServerError{Code: wire.CodeRedirect, RedirectURL: "http://replica" + strconv.Itoa(m.dialCount%3)}
			return response{dialDuration: healthy.dialDuration, err: redirect}
		}
		m.runFor(10 * time.Second)
		require.NotNil(t, m.primary)
	}
}

func TestPingTellsASlowLeaderFromADeadConnection(t *testing.T) {
	m := connectModel(t, healthy)
	m.deliver(newHeartbeat(true, 20_000))
	m.push(80)
	m.runFor(400 * time.Millisecond)
	m.deliver()
	m.runFor(10 * time.Second)
	require.Equal(t, []int{1, 0}, []int{m.pingCount, m.dialCount})

	m.push(80)
	m.runFor(800 * time.Millisecond)
	require.Equal(t, "http://b", m.primary.URL)
}

func TestAnnouncedMarginPreventsPingsAndCandidates(t *testing.T) {
	m := connectModel(t, healthy)
	m.deliver(newLoadedHeartbeat(2000))
	m.push(80)
	m.runFor(1900 * time.Millisecond)
	require.Equal(t, []int{0, 0}, []int{m.pingCount, m.dialCount})
	m.runFor(2500 * time.Millisecond)
	require.Equal(t, "http://b", m.primary.URL)
}

func TestMove(t *testing.T) {
	stale := healthy
	stale.isStale = true
	for _, next := range []response{stale, {dialDuration: 60 * time.Millisecond, err: errRefused}} {
		m := connectModel(t, next)
		m.deliver(newMove(""))
		m.deliverFor(time.Minute, 100*time.Millisecond)
		require.EqualValues(t, 1, m.primary.Number, "a device that finds no better node stays")
		require.Equal(t, 5, m.dialCount)

		m.setResponse(healthy)
		m.deliver(newMove("http://d"))
		m.deliverFor(300*time.Millisecond, 10*time.Millisecond)
		require.Equal(t, "http://d", m.primary.URL)
	}
}

func TestOptionalMoveCostsOneAttempt(t *testing.T) {
	overloaded := &syncstate.ServerError{Code: wire.CodeOverloaded, RetryAfterMs: 100_000}
	for _, next := range []response{{dialDuration: never}, {err: errRefused}, {dialDuration: healthy.dialDuration, err: overloaded}} {
		m := connectModel(t, next)
		m.deliver(newOptionalMove("http://d"))
		m.deliverFor(20*time.Second, 100*time.Millisecond)
		require.EqualValues(t, 1, m.primary.Number)
		require.Equal(t, 1, m.dialCount)

		m.setResponse(healthy)
		m.deliver(newOptionalMove("http://d"))
		m.deliverFor(300*time.Millisecond, 10*time.Millisecond)
		require.Equal(t, "http://d", m.primary.URL, "the failure delays no later attempt")
	}
}

func TestHungOptionalMoveDelaysNoFailover(t *testing.T) {
	m := connectModel(t, healthy)
	m.respond = func(url string) response {
		return map[string]response{"http://d": {dialDuration: never}, "http://b": healthy}[url]
	}
	m.deliver(newOptionalMove("http://d"))
	m.runFor(1300 * time.Millisecond)
	require.Equal(t, "http://b", m.primary.URL)
}

func TestDeviceTriesTheOtherReplicasOnlyIfItHasReachedOne(t *testing.T) {
	for expectedURL, failoverURLs := range map[string][]string{"http://d": {"http://a", "http://d"}, "http://b": {"http://d", "http://e"}} {
		replica := healthy
		replica.failoverURLs = failoverURLs
		m := newModel(func(string) response { return replica })
		m.deliverFor(5*time.Second, 100*time.Millisecond)
		m.fail(m.primary, errRefused)
		m.runFor(300 * time.Millisecond)
		require.Equal(t, expectedURL, m.primary.URL)
	}
}

func TestDeviceUsuallyReturnsToItsNodeAfterAnOutage(t *testing.T) {
	returnCount := 0
	for index := range 40 {
		m := connectModel(t, response{err: errRefused})
		m.fail(m.primary, errRefused)
		m.runFor(time.Second + time.Duration(index)*130*time.Millisecond)
		m.setResponse(healthy)
		if m.runFor(600 * time.Millisecond); m.primary.URL == "http://a" {
			returnCount++
		}
	}
	require.GreaterOrEqual(t, returnCount, 28)
}

func TestSavedNodeNeedsItsCluster(t *testing.T) {
	urls := []string{"https://b", "https://a"}
	advertised, listed := failover.EncodeSavedNode(urls, "https://node"), failover.EncodeSavedNode(urls, "https://b")
	require.Equal(t, "3826002220 a", failover.EncodeSavedNode([]string{"a"}, "a"))
	require.Equal(t, "https://node", failover.DecodeSavedNode(urls, advertised))
	require.Equal(t, "https://b", failover.DecodeSavedNode(urls, listed))
	require.Empty(t, failover.DecodeSavedNode([]string{"https://other"}, advertised))
	require.Empty(t, failover.DecodeSavedNode([]string{"https://a"}, listed), "the app has removed the URL")
	require.Empty(t, failover.EncodeSavedNode([]string{"https://user:password@a"}, "https://user:password@a"))

	planner := failover.New(failover.Config{URLs: urls, LastURL: "https://node", IsRestricted: true, Random: func() float64 { return 0 }})
	require.Contains(t, urls, planner.Begin().URL)
}

func TestConfirmedContactIntervalShortensTheSilence(t *testing.T) {
	m := connectModel(t, healthy)
	m.deliver(newHeartbeat(true, 20_000))
	m.planner.ContactInterval = time.Second
	actions := m.planner.Advance(m.readClock(), 0)
	require.EqualValues(t, 1000, actions.Request.GetContactInterval().GetIntervalMs())
	m.deliver(newContactInterval(1000))
	m.runFor(1200 * time.Millisecond)
	require.Zero(t, m.dialCount)
	m.runFor(300 * time.Millisecond)
	require.Equal(t, "http://b", m.primary.URL)
	require.EqualValues(t, 1000, m.hello.GetContactIntervalMs())
}

func TestUniformlySlowClusterGetsFewAttempts(t *testing.T) {
	const duration = 10 * time.Minute
	for _, delay := range []time.Duration{time.Second, 3 * time.Second, 8 * time.Second} {
		for _, next := range []response{
			healthy,
			{dialDuration: healthy.dialDuration, welcomeDuration: delay},
			{dialDuration: delay, welcomeDuration: delay},
			{dialDuration: healthy.dialDuration, err: &syncstate.ServerError{Code: wire.CodeOverloaded, RetryAfterMs: 5000}},
		} {
			m := connectModel(t, next)
			m.deliverFor(duration, delay)
			t.Logf("delay %v, %+v: %d attempts", delay, next, m.dialCount)
			require.LessOrEqual(t, m.dialCount, int(duration/(12*time.Second)))
		}
	}
}

func TestRedialFollowsTheEndOfAnOutageClosely(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 20 * time.Second, time.Hour} {
		m := connectModel(t, response{err: errRefused})
		m.runFor(outage)
		require.Nil(t, m.primary)
		require.Less(t, m.dialCount, 1000)
		m.setResponse(healthy)
		m.runFor(min(max(outage/32, 100*time.Millisecond), 10*time.Second) + 240*time.Millisecond)
		require.NotNil(t, m.primary)
	}
}

func TestRefusingClusterGetsBackoff(t *testing.T) {
	m := connectModel(t, response{dialDuration: 60 * time.Millisecond, err: errRefused})
	m.fail(m.primary, errRefused)
	m.runFor(0)
	require.Equal(t, 1, m.dialCount)
	m.runFor(time.Minute)
	require.Less(t, m.dialCount, 60)
}

func TestOneConnectionRemainsAfterRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		m := runRandomFaults(seed, 200)
		m.setResponse(healthy)
		for range 600 {
			m.runFor(100 * time.Millisecond)
			m.deliver(newHeartbeat(true, 500))
		}
		require.NotNil(t, m.primary, "seed %d", seed)
		require.Len(t, m.open, 1, "seed %d", seed)
		require.LessOrEqual(t, m.maxOpenCount, 3, "seed %d", seed)
	}
}

// The TypeScript SDK replays the same steps.
func TestVectors(t *testing.T) {
	const path = "../../../spec/failover-vectors.json"
	var lines []string
	for _, step := range runRandomFaults(1, 250).steps {
		line, err := json.Marshal(step)
		require.NoError(t, err)
		lines = append(lines, string(line))
	}
	actual := "[\n" + strings.Join(lines, ",\n") + "\n]\n"
	if *shouldRewrite {
		require.NoError(t, os.WriteFile(path, []byte(actual), 0o600))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), actual)
}
