package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func (f *fixture) connectStopped(failedSeq uint64) *testDevice {
	device, hello := f.dial(), newHello(f.backend.getHead(), "")
	hello.GetHello().Report = &wire.Report{FailedSeq: failedSeq}
	device.send(hello)
	require.NotNil(f.t, device.receive().GetWelcome())
	return device
}

func (d *testDevice) receiveMarks() []uint64 {
	return d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetMarks() != nil }).GetMarks().GetSeqs()
}

func TestStoppedDeviceStaysConnectedUntilAFreshReadSucceeds(t *testing.T) {
	var freshReadCount atomic.Int64
	f := startFixture(t, Config{ReadMarks: func(_ context.Context, _ string, isFresh bool) ([]uint64, error) {
		switch {
		case !isFresh:
			return []uint64{2}, nil
		case freshReadCount.Add(1) == 1:
			return nil, backend.ErrUnavailable
		}
		return []uint64{2, 3}, nil
	}})
	require.Equal(t, []uint64{2, 3}, f.connectStopped(1).receiveMarks())
}

func TestStoppedDeviceGetsItsMarkWithoutAFreshRead(t *testing.T) {
	f := startFixture(t, Config{ReadMarks: func(_ context.Context, _ string, isFresh bool) ([]uint64, error) {
		if isFresh {
			return nil, backend.ErrUnavailable
		}
		return []uint64{1}, nil
	}})
	require.Equal(t, []uint64{1}, f.connectStopped(1).receiveMarks())
}

func TestStoppedDeviceIsRemovedDuringAFreshRead(t *testing.T) {
	f := startFixture(t, Config{ReadMarks: func(context.Context, string, bool) ([]uint64, error) {
		<-t.Context().Done()
		return nil, backend.ErrUnavailable
	}})
	require.NoError(t, f.connectStopped(1).conn.CloseNow())
	f.waitUntil(func() bool { return f.gateway.ConnectionCount() == 0 })
}

func TestStoppedDeviceStaysConnectedWhileNoReplicaAnswers(t *testing.T) {
	var readCount atomic.Int64
	f := startFixture(t, Config{ReadMarks: func(context.Context, string, bool) ([]uint64, error) {
		if readCount.Add(1) <= 2 { // The fresh read and the poll that follows it.
			return nil, backend.ErrUnavailable
		}
		return []uint64{2}, nil
	}})
	require.Equal(t, []uint64{2}, f.connectStopped(2).receiveMarks())
}
