package gateway

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const testSpillURL = "http://spill.test"

// spillSteering has one node in another set.
type spillSteering struct {
	fixedSteering
	isClusterFull atomic.Bool
}

func (s *spillSteering) RequestAnyNode(_ string, isAllowed URLFilter) string {
	if s.isClusterFull.Load() || (isAllowed != nil && !isAllowed(testSpillURL)) {
		return ""
	}
	return testSpillURL
}

func (*spillSteering) ListFailoverURLs(_ string, shouldSpill bool, _ URLFilter) []string {
	if shouldSpill {
		return []string{testSpillURL}
	}
	return []string{testLeaderURL}
}

// sendSteerableHello returns the answer to a device whose app lists urls.
func (f *fixture) sendSteerableHello(urls ...string) (*testDevice, *wire.ServerMessage) {
	device, hello := f.dial(), newHello(startCursor, "")
	hello.GetHello().AcceptsRedirect, hello.GetHello().AcceptsOptionalMove, device.cursor = true, true, startCursor
	for _, url := range urls {
		hello.GetHello().UrlHashes = append(hello.GetHello().UrlHashes, wire.HashURL(url))
	}
	device.send(hello)
	return device, device.receive()
}

func TestFullNodeRedirectsWithoutADelayWhileAnotherHasRoom(t *testing.T) {
	const limit = 3 * surplusDivisor
	steering := &spillSteering{}
	f := startFixture(t, Config{Steering: steering, MaxConnectionCount: limit})
	first := f.connect(startCursor, "")
	for range limit - 1 {
		f.connect(startCursor, "")
	}
	expectError := func(expected *wire.Error, urls ...string) {
		device, answer := f.sendSteerableHello(urls...)
		actual := answer.GetError()
		require.Equal(t, []any{expected.GetCode(), expected.GetRedirectUrl(), expected.GetRetryAfterMs()}, []any{actual.GetCode(), actual.GetRedirectUrl(), actual.GetRetryAfterMs()})
		require.NoError(t, device.conn.CloseNow())
		f.waitUntil(func() bool { return f.gateway.ConnectionCount() == limit })
	}
	expectError(&wire.Error{Code: wire.CodeRedirect, RedirectUrl: testSpillURL}, "http://own.test", testSpillURL)
	expectError(&wire.Error{Code: wire.CodeRedirect}, "http://balancer.test")
	expectError(&wire.Error{Code: wire.CodeRedirect}, "http://balancer.test", "http://second-balancer.test")
	steering.isClusterFull.Store(true)
	expectError(&wire.Error{Code: wire.CodeOverloaded, RetryAfterMs: 1000}, "http://own.test", testSpillURL)
	require.Equal(t, Occupancy{limit, limit}, f.gateway.MeasureOccupancy())

	require.NoError(t, first.conn.CloseNow())
	f.waitUntil(func() bool { return !f.gateway.MeasureOccupancy().IsFull() })
	f.connect(startCursor, "")
}

func TestOnlySmallStoresOfALoadedNodeSpill(t *testing.T) {
	const minCount = 10
	f := startFixture(t, Config{Steering: &spillSteering{}, MaxConnectionCount: minCount * spillDivisor * 2, HasReachableURLs: true})
	for count := 1; count <= maxSmallStoreSize+1; count++ {
		expectedURL := testLeaderURL
		if count > 2*minCount && count <= maxSmallStoreSize {
			expectedURL = testSpillURL
		}
		_, answer := f.sendSteerableHello()
		require.Equal(t, []string{expectedURL, "http://own.test"}, answer.GetWelcome().GetFailoverUrls(), "device %d", count)
	}
}

func TestRedirectGrantsLeaveAReserveForFullNodesAndArePaced(t *testing.T) {
	f := startFixture(t, Config{MaxConnectionCount: reserveDivisor})
	idle, full := Occupancy{0, 100}, Occupancy{100, 100}
	isGranted := func(source Occupancy) bool {
		isGranted, err := f.gateway.GrantRedirect(testStoreID, source, true)
		require.Equal(t, f.gateway.MeasureOccupancy().IsFull(), err != nil)
		return isGranted
	}
	for range reserveDivisor - 1 {
		require.True(t, isGranted(idle))
		f.connect(startCursor, "")
	}
	require.False(t, isGranted(idle))
	f.gateway.grants.redirects.SetLimit(1e-9)
	f.gateway.grants.redirects.SetBurst(2)
	require.True(t, isGranted(full))
	device := f.connect(startCursor, "")
	require.False(t, isGranted(full))
	require.NoError(t, device.conn.CloseNow())
	f.waitUntil(func() bool { return !f.gateway.MeasureOccupancy().IsFull() })
	require.True(t, isGranted(full))
	require.False(t, isGranted(full), "the burst is used up")
}

func TestGrantsRespectTheStoreSizeTheConnectionLimitAndTheRate(t *testing.T) {
	f := startFixture(t, Config{MaxConnectionCount: 50})
	f.connect(startCursor, "")
	f.connect(startCursor, "")
	requests := []MoveRequest{{testStoreID, 5, 1}, {testStoreID, 5, 2}, {"other", 100, 0}, {"last", 1, 0}}
	require.Equal(t, []int{0, 5, 41}, f.gateway.GrantMoves(requests, true))

	f.gateway.grants.moves.SetLimit(1e-9)
	f.gateway.grants.moves.SetBurst(7)
	require.Equal(t, []int{0, 5, 2}, f.gateway.GrantMoves(requests, true))
	require.Empty(t, f.gateway.GrantMoves(requests, true))
}

func TestNodeWithoutCapacityForSmallStoresStillTakesLargeOnes(t *testing.T) {
	f := startFixture(t, Config{})
	for count := 1; count <= largeStoreShare+1; count++ {
		f.connect(startCursor, "")
		isGranted, err := f.gateway.GrantRedirect(testStoreID, Occupancy{0, 100}, false)
		require.NoError(t, err)
		require.Equal(t, count > largeStoreShare, isGranted)
		require.Equal(t, count > largeStoreShare, f.gateway.GrantMoves([]MoveRequest{{testStoreID, 1, 100}}, false)[0] == 1)
	}
}
