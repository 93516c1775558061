package gateway

import (
	"context"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
)

// exhaust makes the work of class wait in the test's store, until the returned function is called.
func (f *fixture) exhaust(class admission.Class) (release func()) {
	work := admission.Work{Class: class, StoreID: testStoreID, Cost: time.Hour, IsBlocking: true}
	ctx, cancel := context.WithCancel(f.ctx)
	grant, _ := f.gateway.admission.TryAdmit(work)
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		// A window forgets a grant after a second.
		for sleep(ctx, 20*time.Millisecond) == nil {
			next, _ := f.gateway.admission.TryAdmit(work)
			grant.Finish(0)
			grant = next
		}
		grant.Finish(0)
	}()
	// This one is charged to the store, because the resource is full.
	charged, _ := f.gateway.admission.TryAdmit(work)
	var waiters sync.WaitGroup
	if class == admission.ClassPush {
		// Small pushes of a steady store would bypass the window, but not while another tenant waits.
		other := admission.Work{Class: class, Tenant: "other", StoreID: "other", Cost: time.Hour}
		waiters.Go(func() {
			if admitted, err := f.gateway.admission.Admit(ctx, other); err == nil {
				<-ctx.Done()
				admitted.Finish(0)
			}
		})
		f.waitUntil(func() bool { return f.gateway.admission.CountWaitingClients(other) == 1 })
	}
	return func() {
		cancel()
		waiters.Wait()
		<-isDone
		charged.Finish(0)
	}
}

func countWaiters(t *testing.T, registry *prometheus.Registry, class admission.Class) int {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "lineal_admission_waiting_requests" && metric.GetLabel()[0].GetValue() == string(class) {
				return int(metric.GetGauge().GetValue())
			}
		}
	}
	return -1
}

func (b *testBackend) listRecords() [][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.records
}

func (d *testDevice) waitForDeferral() *wire.Deferral {
	return d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetDeferral() != nil }).GetDeferral()
}

// newChainPush returns the records from firstIndex on as a push of chain.
func newChainPush(chain uint64, firstIndex int, records ...[]byte) *wire.ClientMessage {
	message := newPush(records...)
	message.GetPush().Chain = chain
	for offset, version := range message.GetPush().GetVersions() {
		version.Index = uint64(firstIndex + offset)
	}
	return message
}

func TestDeferredPushesCommitInOrderAndLetPingsAndReplaysPass(t *testing.T) {
	f := startFixture(t, Config{})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(42, 1000)
	device.send(newChainPush(1, 0, records[0]))
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 1 })
	release := f.exhaust(admission.ClassPush)
	device.send(newChainPush(1, 1, records[1:30]...), newChainPush(1, 30, records[30:40]...))
	require.Equal(t, wire.CodeOverloaded, device.waitForDeferral().GetCode())

	replay := &wire.Replay{Chain: 1, Versions: []*wire.Version{{Index: 0, Record: records[40]}, {Index: 35, Record: records[41]}}}
	device.send(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}}, &wire.ClientMessage{Body: &wire.ClientMessage_ClockRequest{ClockRequest: &wire.ClockRequest{}}})
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetClock() != nil })
	require.Len(t, f.backend.lastReplay.Load().GetVersions(), 1)
	require.EqualValues(t, 1, f.backend.getHead().Seq)

	release()
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 40 })
	records[35] = records[41]
	require.Equal(t, records[:40], f.backend.listRecords())
	require.Zero(t, f.backend.disconnectCount.Load())
}

// A second batch would wait for another round of all backlogged stores.
func TestPushesThatArriveDuringADeferralShareItsTurn(t *testing.T) {
	f := startFixture(t, Config{})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(3, 10)
	release := f.exhaust(admission.ClassPush)
	device.send(newChainPush(1, 0, records[0]))
	device.waitForDeferral()
	device.send(newChainPush(1, 1, records[1]), newChainPush(1, 2, records[2]), &wire.ClientMessage{Body: &wire.ClientMessage_ClockRequest{ClockRequest: &wire.ClockRequest{}}})
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetClock() != nil })
	release()
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 3 })
	require.Equal(t, records, f.backend.listRecords())
	require.EqualValues(t, 1, f.backend.receiptCount.Load())
}

func TestNewChainReplacesTheDeferredOne(t *testing.T) {
	f := startFixture(t, Config{})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(2, 10)
	release := f.exhaust(admission.ClassPush)
	device.send(newChainPush(1, 0, records[0]), newChainPush(2, 0, records[1]))
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetDeferral().GetChain() == 2 })
	release()
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 1 })
	require.Equal(t, records[1:], f.backend.listRecords())
}

func TestDeferredPushesAreBoundedByMemory(t *testing.T) {
	f := startFixture(t, Config{Memory: memory.NewAccount(1 << 20)})
	device := f.connect(startCursor, "")
	defer f.exhaust(admission.ClassPush)()
	for index := range 200 {
		device.send(newChainPush(1, index, f.backend.newRecords(1, 4000)...))
	}
	restart := device.waitForRestart()
	require.Equal(t, wire.CodeOverloaded, restart.GetCode())
	require.GreaterOrEqual(t, int64(restart.GetRetryAfterMs()), overflowRetryAfter.Milliseconds())
}

func TestReceiptOfALargePushReleasesTheWindow(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	device.send(newPush(f.backend.newRecords(1, 400<<10)...), &wire.ClientMessage{Body: &wire.ClientMessage_ClockRequest{ClockRequest: &wire.ClockRequest{}}})
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetClock() != nil })
	require.EqualValues(t, 1, f.backend.getHead().Seq)
	// The first probe exhausts the assured rate, so the next is admitted only by an empty window.
	for range 2 {
		grant, isAdmitted := f.gateway.admission.TryAdmit(f.gateway.DescribePush("", testStoreID, "other", 1_000_000, 0))
		require.True(t, isAdmitted)
		grant.Finish(0)
	}
}

func TestLargeReplayPassesAndDelaysItsStoresNextPush(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	f.backend.withholdsReceipts.Store(true)
	replay := &wire.Replay{Chain: 1, Versions: newPush(f.backend.newRecords(1, 400<<10)...).GetPush().GetVersions()}
	// The window forgets a replay after a second, so a slow run may need further ones.
	// The first probe exhausts the assured rate, so the next is admitted only by an empty window.
	for replayCount, isAdmitted := 0, true; replayCount < 2 || isAdmitted; replayCount++ {
		f.backend.lastReplay.Store(nil)
		device.send(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}})
		f.waitUntil(func() bool { return f.backend.lastReplay.Load() != nil })
		var grant admission.Grant
		if grant, isAdmitted = f.gateway.admission.TryAdmit(f.gateway.DescribePush("", testStoreID, "other", 1_000_000, 0)); isAdmitted {
			grant.Finish(0)
		}
	}
}

func TestOnlyLargePushesWaitForStorageAndThenProceed(t *testing.T) {
	sizes := make(chan int, 3)
	f := startFixture(t, Config{WaitForStorage: func(ctx context.Context, size int) {
		sizes <- size
		<-ctx.Done()
	}})
	device, large := f.connect(startCursor, ""), newPush(f.backend.newRecords(1, minLargePushSize)...)
	replay := &wire.Replay{Chain: 1, Versions: large.GetPush().GetVersions()}
	device.send(newPush(f.backend.newRecords(1, 10)...), &wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}}, large)
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 2 })
	require.Len(t, sizes, 1)
	require.Equal(t, large.SizeVT(), <-sizes)
}

func TestTLSHandshakeWaitsForAdmission(t *testing.T) {
	f := startFixtureWith(t, Config{}, (*httptest.Server).StartTLS)
	secure := httptest.NewUnstartedServer(f.gateway)
	secure.TLS = f.gateway.AdmitTLS(f.server.TLS)
	secure.StartTLS()
	defer secure.Close()
	release := f.exhaust(admission.ClassHandshake)
	_, err := secure.Client().Get(secure.URL) //nolint:bodyclose // It has no response.
	require.ErrorContains(t, err, "tls:")
	release()
	response, err := secure.Client().Get(secure.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestRefusedDevicesReturnSpreadOut(t *testing.T) {
	var schedule retrySchedule
	var delay time.Duration
	for range 1000 {
		delay = schedule.takeDelay(10 * time.Millisecond)
	}
	require.Greater(t, delay, 5*time.Second)
	require.LessOrEqual(t, delay, maxRetryAfter)
}

func TestReconnectLoopLeavesAttemptsForOtherClients(t *testing.T) {
	registry := prometheus.NewRegistry()
	f := startFixture(t, Config{Registerer: registry})
	looping, fresh, release := f.dial(), f.dial(), f.exhaust(admission.ClassHandshake)
	sendHello := func(device *testDevice, clientID string) {
		hello := newHello(startCursor, "")
		hello.GetHello().ClientId = clientID
		device.send(hello)
	}
	waitForWaiters := func(count int) {
		f.waitUntil(func() bool { return countWaiters(t, registry, admission.ClassHandshake) >= count })
	}
	// These are the earlier attempts of the loop.
	earlier := admission.Work{Class: admission.ClassHandshake, StoreID: testStoreID, ClientID: "looping", Cost: 250 * helloCost, IsBlocking: true}
	grant, _ := f.gateway.admission.TryAdmit(earlier)
	grant.Finish(earlier.Cost)
	// This waiter takes the whole budget, so only a client with unused credit is admitted.
	go func() {
		_, _ = f.gateway.admission.Admit(f.ctx, admission.Work{Class: admission.ClassHandshake, StoreID: testStoreID, ClientID: "costly", Cost: time.Hour})
	}()
	waitForWaiters(1)
	sendHello(looping, "looping")
	sendHello(fresh, "new")
	waitForWaiters(3)
	release()
	require.NotNil(t, fresh.receive().GetWelcome())
	looping.expectError(wire.CodeOverloaded)
}

func TestDeferredPushEndsThePauseOfADeviceWithBatches(t *testing.T) {
	const intervalMs = 60_000
	f := startFixture(t, Config{})
	device, release := f.connect(startCursor, ""), f.exhaust(admission.ClassPush)
	device.send(&wire.ClientMessage{Body: &wire.ClientMessage_ContactInterval{ContactInterval: &wire.ContactInterval{IntervalMs: intervalMs}}})
	device.send(newPush(f.backend.newRecords(1, 10)...))
	device.waitForDeferral()

	// The push was received long ago.
	feed := f.backend.getListener().(*feed)
	feed.mutex.Lock()
	feed.state.PostponePause(time.Now().Add(-time.Hour), f.backend.lastID.Load())
	feed.mutex.Unlock()
	device.receiveUntil(func(message *wire.ServerMessage) bool {
		return message.GetHeartbeat().GetHeartbeatIntervalMs() == intervalMs
	})

	release()
	device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == 1 })
}

func TestBatchesShrinkUntilARoundOfTheQueueIsShortAndRecover(t *testing.T) {
	divisor := float32(1)
	// Each step is the duration of a round of full batches, and the divisor that it needs.
	for _, step := range []struct {
		fullRound time.Duration
		expected  float32
	}{{time.Second, 1}, {5 * batchInterval, 5}, {time.Hour, maxBatchDivisor}, {2 * batchInterval, 2}, {0, 1}} {
		for range 10 {
			divisor = max(adaptBatchDivisor(divisor, time.Duration(float32(step.fullRound)/divisor)), 1)
		}
		require.InEpsilon(t, step.expected, divisor, 0.01, "round of %v", step.fullRound)
	}
}
