package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread"
)

// pipeListener has connections in memory, whose waits let simulated time advance.
type pipeListener struct {
	accepted chan net.Conn
	closed   chan struct{}
	once     sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error { l.once.Do(func() { close(l.closed) }); return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l.accepted <- server
	return client, nil
}

// saturatedNetwork keeps the budget of the lane at its minimum.
type saturatedNetwork struct{}

func (saturatedNetwork) GetQueueDelay() time.Duration { return 100 * time.Millisecond }

const simulatedBacklogCount = logread.MaxShortBacklogCount + 1000

// runWithExhaustedLane runs test in simulated time, on a store with a long backlog that grows by eventRate each second.
func runWithExhaustedLane(t *testing.T, eventRate int, test func(f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
		f := startFixtureOn(t, Config{}, func(handler http.Handler) *httptest.Server {
			return &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: testTimeout}}
		}, (*httptest.Server).Start)
		f.server.Client().Transport.(*http.Transport).DialContext = listener.dial
		f.backend.blockEventCount, f.backend.hasMetadata = 256, true
		f.backend.commit(false, f.backend.newRecords(simulatedBacklogCount, 1)...)
		f.gateway.Scheduler().SetPeers(saturatedNetwork{})
		f.gateway.admission.TryAdmit(admission.Work{Class: admission.ClassCatchUp, Cost: time.Hour})

		ctx, cancel := context.WithCancel(f.ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for eventRate > 0 && sleep(ctx, 100*time.Millisecond) == nil {
				f.backend.commit(false, f.backend.newRecords(eventRate/10, 1)...)
			}
		})
		test(f)
	})
}

func TestReadersOfBusyStoreCatchUpBesideExhaustedLane(t *testing.T) {
	waitForFrame := func(device *testDevice) {
		device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetFrame() != nil })
	}
	for name, catchUp := range map[string]func(*fixture){
		"stored blocks": func(f *fixture) { waitForFrame(f.connect(startCursor, "")) },
		"shared streams": func(f *fixture) {
			// Enough readers make the first one encode a stream in the lane, and the others wait for that.
			var devices sync.WaitGroup
			for range 17 {
				device := f.connectStructured(startCursor)
				devices.Go(func() { waitForFrame(device) })
			}
			devices.Wait()
		},
		"subscription": func(f *fixture) {
			device, hello := f.dial(), newHello(eventlog.Cursor{}, "")
			hello.GetHello().Subscription = &wire.Subscription{Authors: []string{"nobody"}}
			device.send(hello)
			for seq := uint64(0); seq < f.backend.getHead().Seq; {
				for _, message := range device.readEnvelope() {
					if message.GetExcerpt() != nil {
						update, err := device.decoder.Decode(message.GetExcerpt())
						require.NoError(f.t, err)
						seq = update.GetHeadSeq()
						device.send(&wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: seq}}})
					}
				}
			}
		},
		"follower": func(f *fixture) {
			follower, err := f.gateway.Follow(testLogID, startCursor)
			require.NoError(f.t, err)
			defer follower.Close()
			for isCaughtUp := false; !isCaughtUp; {
				batch, err := follower.Peek(f.ctx, func(eventlog.Block) error { return nil })
				require.NoError(f.t, err)
				follower.Advance(batch)
				isCaughtUp = batch.IsCaughtUp
			}
		},
	} {
		t.Run(name, func(t *testing.T) { runWithExhaustedLane(t, 1000, catchUp) })
	}
}

func TestBacklogOfQuietStoreWaitsForExhaustedLane(t *testing.T) {
	runWithExhaustedLane(t, 50, func(f *fixture) {
		device, startTime := f.connect(startCursor, ""), time.Now()
		device.receiveUntil(func(*wire.ServerMessage) bool { return time.Since(startTime) > testTimeout/2 })
		require.Zero(f.t, device.cursor.Seq)
	})
}

func TestBacklogOfEventsCommitsBesideExhaustedLane(t *testing.T) {
	runWithExhaustedLane(t, 0, func(f *fixture) {
		head := f.backend.getHead()
		device := f.connect(head, "")
		const eventCount = 200 // These need several batches.
		device.send(newPush(f.backend.newRecords(eventCount, 500)...))
		device.receiveUntil(func(*wire.ServerMessage) bool { return device.cursor.Seq == head.Seq+eventCount })
	})
}
