package gateway

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/admission"
)

func TestLargePushWaitsForWindowAndCommitReleasesIt(t *testing.T) {
	f := startFixture(t, Config{})
	device, start := f.connect(startCursor, ""), time.Now()
	_, err := f.gateway.AcquirePushWindow(f.ctx, "other", admission.PushWindowSize)
	require.NoError(t, err)

	device.send(newPush(f.backend.newRecords(2, admission.MinLargePushSize)...))
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 2 })
	require.GreaterOrEqual(t, time.Since(start), admission.GetHoldTimeout(admission.PushWindowSize))
	inbox := &f.backend.getListener().(*feed).inbox
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	require.Empty(t, inbox.largePushes)
}

func TestReconnectLoopLeavesAttemptsForOtherClients(t *testing.T) {
	f := startFixture(t, Config{})
	f.gateway.gate = admission.NewGate(0.001, 64)
	tryConnect := func(clientID string) bool {
		device, hello := f.dial(), newHello(startCursor, "")
		defer func() { _ = device.conn.CloseNow() }()
		hello.GetHello().ClientId = clientID
		device.send(hello)
		return device.receive().GetWelcome() != nil
	}
	f.waitUntil(func() bool { return !tryConnect("looping") })
	require.True(t, tryConnect("new"))
}

func TestLargeReplayWaitsForWindow(t *testing.T) {
	f := startFixture(t, Config{})
	device, start := f.connect(startCursor, ""), time.Now()
	_, err := f.gateway.AcquirePushWindow(f.ctx, "other", admission.PushWindowSize)
	require.NoError(t, err)

	versions := newPush(f.backend.newRecords(2, admission.MinLargePushSize)...).GetPush().GetVersions()
	device.send(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: &wire.Replay{Chain: 1, OfferNumber: 1, Versions: versions}}})
	f.waitUntil(func() bool { return f.backend.lastReplay.Load() != nil })
	require.GreaterOrEqual(t, time.Since(start), admission.GetHoldTimeout(admission.PushWindowSize))
}

func TestReplayThatAddsNoBytesPassesFullWindow(t *testing.T) {
	f := startFixture(t, Config{})
	device, push := f.connect(startCursor, ""), newPush(f.backend.newRecords(2, admission.PushWindowSize/2)...)
	device.send(push)
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 2 })
	// These smaller pushes precede the replay, and together hold the window beyond pushWindowTimeout.
	var endedCount atomic.Int64
	for index := range 40 {
		go func() {
			_, _ = f.gateway.pushWindow.Acquire(f.ctx, strconv.Itoa(index), admission.PushWindowSize)
			endedCount.Add(1)
		}()
	}
	f.waitUntil(func() bool { return endedCount.Load() >= 2 })

	device.send(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: &wire.Replay{Chain: 1, OfferNumber: 1, Versions: push.GetPush().GetVersions()}}})
	f.waitUntil(func() bool { return f.backend.lastReplay.Load() != nil })
}

func TestReplayIsChargedOnceForItsGrowth(t *testing.T) {
	const unit = admission.MinLargePushSize
	var credit windowCredit
	chargeReplay := func(chain uint64, size int) int {
		versions := []*wire.Version{{Record: make([]byte, size)}}
		return credit.chargeMessage(chain, &wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: &wire.Replay{Versions: versions}}})
	}
	require.Equal(t, unit, credit.chargeMessage(1, newPush(make([]byte, unit))))
	require.Zero(t, chargeReplay(1, 2*unit-1))
	require.Equal(t, 2*unit, chargeReplay(1, 3*unit))
	require.Zero(t, chargeReplay(1, 3*unit))
	require.Equal(t, 3*unit, chargeReplay(2, 3*unit))
}

func TestOnlyLargePushesWithoutATurnWaitForStorageAndThenProceed(t *testing.T) {
	var sizes []int
	f := startFixture(t, Config{WaitForStorage: func(ctx context.Context, size int) {
		sizes = append(sizes, size)
		<-ctx.Done()
	}})
	for flow, size := range map[string]int{"small": admission.MinLargePushSize - 1, "turn" + BlockingFlowSuffix: 2 * admission.MinLargePushSize, "large": admission.MinLargePushSize} {
		release, err := f.gateway.AcquirePushWindow(f.ctx, flow, size)
		require.NoError(t, err)
		release()
	}
	require.Equal(t, []int{admission.MinLargePushSize}, sizes)
}
