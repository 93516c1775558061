package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread"
)

const testLeaderURL = "http://leader.test"

// followerSteering is that of a replica whose leader grants grantedCount moves.
type followerSteering struct {
	fixedSteering
	grantedCount int
}

func (followerSteering) FindLeaderURL(string) string { return testLeaderURL }

func (followerSteering) FindMoveTarget(_ time.Time, _ string, isSmall bool) MoveTarget {
	if !isSmall {
		return MoveTarget{}
	}
	return MoveTarget{NodeID: 2, URL: testLeaderURL, IsFromReplica: true}
}

func (s followerSteering) RequestMoves(_ context.Context, _ uint64, requests []MoveRequest) []int {
	return []int{min(s.grantedCount, requests[0].DeviceCount)}
}

// connectSteerable returns a live device that the gateway may move.
func (f *fixture) connectSteerable(acceptsOptionalMove bool, urls ...string) *testDevice {
	device, hello := f.dial(), newHello(startCursor, "")
	hello.GetHello().AcceptsRedirect, hello.GetHello().AcceptsOptionalMove, device.cursor = true, acceptsOptionalMove, startCursor
	for _, url := range urls {
		hello.GetHello().UrlHashes = append(hello.GetHello().UrlHashes, wire.HashURL(url))
	}
	// The Clock follows the handshake.
	device.send(hello, &wire.ClientMessage{Body: &wire.ClientMessage_ClockRequest{ClockRequest: &wire.ClockRequest{}}})
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetClock() != nil })
	return device
}

func (d *testDevice) waitForMove() *wire.Move {
	return d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetMove() != nil }).GetMove()
}

func TestOnlyADeviceThatListsTheLeaderIsAskedToMoveAndOnlyOnce(t *testing.T) {
	f := startFixture(t, Config{Steering: followerSteering{grantedCount: 10}})
	f.connectSteerable(false)
	f.connectSteerable(true, "http://a.test", "http://b.test")
	device := f.connectSteerable(true, "http://a.test", testLeaderURL)
	require.Equal(t, 2, f.gateway.BalanceDevices(10), "the third follows its leader")
	require.Equal(t, 1, f.gateway.SteerDevices(f.ctx, 0))
	move := device.waitForMove()
	require.Equal(t, []any{testLeaderURL, true}, []any{move.GetRedirectUrl(), move.GetIsOptional()})
	require.Zero(t, f.gateway.SteerDevices(f.ctx, 0))
}

func TestReleasedSDKGetsAPlainMoveToAnAdvertisedLeader(t *testing.T) {
	f := startFixture(t, Config{Steering: followerSteering{grantedCount: 10}, HasReachableURLs: true})
	device := f.connectSteerable(false)
	require.Equal(t, 1, f.gateway.SteerDevices(f.ctx, 0))
	require.False(t, device.waitForMove().GetIsOptional())
}

func TestOnlyGrantedDevicesOfSmallStoresMove(t *testing.T) {
	f := startFixture(t, Config{Steering: followerSteering{grantedCount: 3}, HasReachableURLs: true})
	for range maxSmallStoreSize {
		f.connectSteerable(true)
	}
	require.Equal(t, 3, f.gateway.SteerDevices(f.ctx, 0))
	f.connectSteerable(true)
	require.Zero(t, f.gateway.SteerDevices(f.ctx, 0))
}

func TestLongBacklogIsSentToAReplicaThatHasNotGranted(t *testing.T) {
	f := startFixture(t, Config{Steering: fixedSteering{backlogURL: testLeaderURL}, HasReachableURLs: true})
	f.backend.commit(false, f.backend.newRecords(logread.MaxShortBacklogCount+100, 1)...)
	sendHello := func(cursor eventlog.Cursor, acceptsRedirect bool) *testDevice {
		device, hello := f.dial(), newHello(cursor, "")
		hello.GetHello().AcceptsRedirect, hello.GetHello().AcceptsOptionalMove, device.cursor = acceptsRedirect, true, cursor
		device.send(hello)
		return device
	}
	require.NotNil(t, sendHello(f.backend.cursors[200], true).receive().GetWelcome())
	require.Equal(t, testLeaderURL, sendHello(startCursor, true).receive().GetError().GetRedirectUrl())

	// A device that declines gets an optional Move from a busy node, and its backlog once that is idle.
	ctx, cancel := context.WithCancel(f.ctx)
	var waiters sync.WaitGroup
	defer waiters.Wait()
	defer cancel()
	for range 1000 {
		waiters.Go(func() {
			for ctx.Err() == nil {
				if grant, err := f.gateway.admission.Admit(ctx, admission.Work{Class: admission.ClassCatchUp}); err == nil {
					grant.Finish(10 * time.Millisecond)
				}
			}
		})
	}
	f.waitUntil(func() bool { return f.gateway.admission.GetDelay(admission.ClassCatchUp) > 10*maxLoneLaneDelay })
	device := sendHello(startCursor, false)
	move := device.waitForMove()
	require.Equal(t, []any{testLeaderURL, true}, []any{move.GetRedirectUrl(), move.GetIsOptional()})
	cancel()
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetBlock() != nil })
}
