package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/workload"
)

const millisecond = time.Millisecond

// newTestModel transmits 1,000 bytes per millisecond in each direction.
func newTestModel(roundTripMs float64, stalls timeline, outages ...Outage) *Model {
	network := &workload.Network{RoundTripMs: workload.NewConstant(roundTripMs), UpMbitRate: 8, DownMbitRate: 8}
	model := &Model{Network: network, stalls: stalls, Outages: outages}
	for _, outage := range outages {
		model.downtime = model.downtime.add(outage.Interval)
	}
	return model
}

func newInterval(startMs, endMs int) workload.Interval {
	return workload.Interval{Start: time.Duration(startMs) * millisecond, End: time.Duration(endMs) * millisecond}
}

func TestQueueAppliesRateDelayAndStalls(t *testing.T) {
	queue := newTestModel(20, timeline{newInterval(100, 200)}).NewQueue(Up)
	require.Equal(t, 15*millisecond, queue.Send(0, 5000))
	require.Equal(t, 16*millisecond, queue.Send(0, 1000))
	require.Equal(t, 215*millisecond, queue.Send(95*millisecond, 10_000))

	queue.Clear()
	queue.Send(50*millisecond, QueueSize)
	require.Equal(t, 60*millisecond, queue.GetUnblockTime(50*millisecond, 10_000))
	require.Equal(t, 210*millisecond, queue.GetUnblockTime(50*millisecond, 60_000))
	require.Equal(t, 150*millisecond, queue.GetUnblockTime(150*millisecond, 40_000))
}

func TestFloorWaitsOutStallsAndOutages(t *testing.T) {
	model := newTestModel(20, timeline{newInterval(100, 200)}, Outage{Interval: newInterval(205, 300)})
	require.Equal(t, 60*millisecond, model.GetFloor(50*millisecond))
	require.Equal(t, 310*millisecond, model.GetFloor(150*millisecond))
	require.Equal(t, 310*millisecond, model.GetFloor(250*millisecond))
	require.Equal(t, 40*millisecond, model.GetConnectTime(0))
}

func TestModelsFollowWorkloadAndCacheAgrees(t *testing.T) {
	w, err := workload.Load("../../../workloads/chaos.json")
	require.NoError(t, err)
	store, random := workload.NewGenerator(w).NewStore(0, 0), rand.New(rand.NewPCG(1, 1))
	stallCount, expectedStallCount := 0, 0.0
	for index := range store.Group.DeviceCount {
		device := store.GetDevice(index)
		model := NewModel(store, &device)
		stallCount += len(model.stalls)
		expectedStallCount += device.Network.StallsPerMinute * w.Duration.Minutes()
		require.Equal(t, device.StartsOffline, model.IsDown(0))
		require.False(t, model.IsDown(w.Duration))
		cache := NewFloorCache(model)
		for start := time.Duration(0); start < w.Duration; start += 50 * millisecond {
			at := start + time.Duration(random.Int64N(int64(5*time.Second)))
			if cache.GetFloor(at) != model.GetFloor(at) || cache.IsDown(at) != model.IsDown(at) {
				t.Fatalf("cache of device %d differs from its model at %v", index, at)
			}
		}
	}
	require.InEpsilon(t, expectedStallCount, stallCount, 0.2)
}

// connectPair returns both ends of a connection that was opened before time 0.
func connectPair(t *testing.T, model *Model) (link *Link, device, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	link = New(model, NewClock(), new(Loop))
	device, err = link.Dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close(); server.Close(); link.Close() })
	link.clock.SetOrigin(time.Now())
	link.Start()
	return link, device, server
}

func TestConnectionDeliversBytesNoFasterThanModel(t *testing.T) {
	direct := newTestModel(0, nil)
	direct.Network.UpMbitRate, direct.Network.DownMbitRate = 1000, 1000
	for model, minDuration := range map[*Model]time.Duration{newTestModel(100, nil): 1100 * millisecond, direct: 7 * millisecond} {
		link, device, server := connectPair(t, model)
		sent := make([]byte, 1_000_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() { _, _ = io.CopyN(server, server, int64(len(sent))); server.Close() }()
		go func() { _, _ = device.Write(sent) }()
		received, err := io.ReadAll(device)
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent, received))
		require.GreaterOrEqual(t, link.clock.Now(), minDuration)
		require.EqualValues(t, 2*len(sent), link.ByteCount())
	}
}

func TestCloseFollowsQueuedBytes(t *testing.T) {
	_, device, server := connectPair(t, newTestModel(50, nil))
	_, err := device.Write([]byte("last"))
	require.NoError(t, err)
	require.NoError(t, device.Close())
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "last", string(received))
	_, err = device.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestFullQueueBlocksSender(t *testing.T) {
	_, device, _ := connectPair(t, newTestModel(10, timeline{newInterval(0, 3_600_000)}))
	require.NoError(t, device.SetWriteDeadline(time.Now().Add(time.Second)))
	size, err := device.Write(make([]byte, 4*QueueSize))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Equal(t, QueueSize, size)
}

func TestOutageResetsBothEnds(t *testing.T) {
	link, device, server := connectPair(t, newTestModel(10, nil, Outage{Interval: newInterval(50, 3_600_000)}))
	for _, end := range []net.Conn{device, server} {
		_, err := end.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
	_, err := link.Dial(t.Context(), "tcp", device.RemoteAddr().String())
	require.ErrorIs(t, err, syscall.ENETUNREACH)
}

func TestSilentOutageNotifiesNeitherEnd(t *testing.T) {
	_, device, server := connectPair(t, newTestModel(10, nil, Outage{newInterval(0, 1), true}))
	for _, end := range []net.Conn{device, server} {
		_, err := end.Write([]byte("lost"))
		require.NoError(t, err)
	}
	for _, end := range []net.Conn{device, server} {
		require.NoError(t, end.SetReadDeadline(time.Now().Add(100*millisecond)))
		_, err := end.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, device.Close())
	}
}

func TestEndOfStreamFollowsBytesThatWaitedForReader(t *testing.T) {
	model := newTestModel(2, nil)
	model.Network.DownMbitRate = 800
	_, device, server := connectPair(t, model)
	const size = 16 * QueueSize
	go func() { _, _ = server.Write(make([]byte, size)); server.Close() }()
	time.Sleep(100 * millisecond)
	receivedSize, err := io.Copy(io.Discard, device)
	require.NoError(t, err)
	require.EqualValues(t, size, receivedSize)
}

func TestMessagesArriveNoEarlierThanTheirFloor(t *testing.T) {
	link, device, server := connectPair(t, newTestModel(6, nil))
	for _, ends := range [][2]net.Conn{{device, server}, {server, device}} {
		for range 50 {
			sendTime := link.clock.Now()
			_, err := ends[0].Write([]byte{1})
			require.NoError(t, err)
			_, err = ends[1].Read(make([]byte, 1))
			require.NoError(t, err)
			require.GreaterOrEqual(t, link.clock.Now()-sendTime, 3*millisecond)
		}
	}
}
