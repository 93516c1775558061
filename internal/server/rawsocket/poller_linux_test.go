package rawsocket

import (
	"bufio"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestWaiter() (waiter *Waiter, resumptions chan bool) {
	resumptions = make(chan bool, 2)
	return &Waiter{Resume: func(isTimeout bool) { resumptions <- isTimeout }}, resumptions
}

func TestPollerResumesOnceForEachCause(t *testing.T) {
	poller, later := NewPoller(time.Millisecond), time.Now().Add(time.Hour)
	defer poller.Close()
	near, far := openPair(t)
	waiter, resumptions := newTestWaiter()

	require.True(t, poller.Suspend(waiter, near, time.Now()))
	require.True(t, <-resumptions, "deadline")

	require.True(t, poller.Suspend(waiter, near, later))
	poller.Wake(waiter)
	poller.Wake(waiter)
	require.False(t, <-resumptions, "Wake")

	_, err := far.Write([]byte("a"))
	require.NoError(t, err)
	require.True(t, poller.Suspend(waiter, near, later))
	require.False(t, <-resumptions, "earlier input")
	_, err = near.Read(make([]byte, 1))
	require.NoError(t, err)

	require.True(t, poller.Suspend(waiter, near, later))
	require.NoError(t, far.Close())
	require.False(t, <-resumptions, "end of the input")

	require.NoError(t, near.Close())
	require.False(t, poller.Suspend(waiter, near, later))
	require.Empty(t, resumptions)
}

func TestBlockedWaitersDelayNoOther(t *testing.T) {
	const socketCount = 2*maxPolledCount + 1
	poller, started, release := NewPoller(time.Hour), make(chan struct{}), make(chan struct{})
	defer poller.Close()
	defer close(release)
	var senders []io.Writer
	for range socketCount {
		near, far := openPair(t)
		senders = append(senders, far)
		require.True(t, poller.Suspend(&Waiter{Resume: func(bool) {
			started <- struct{}{}
			<-release
		}}, near, time.Now().Add(time.Hour)))
	}
	// The mutex lets more sockets become ready than one poll returns.
	poller.mutex.Lock()
	for _, sender := range senders {
		_, _ = sender.Write([]byte("a"))
	}
	poller.mutex.Unlock()
	for range socketCount {
		<-started
	}
}

func TestClosingThePollerEndsItsWaits(t *testing.T) {
	poller, later := NewPoller(time.Hour), time.Now().Add(time.Hour)
	near, _ := openPair(t)
	waiter, resumptions := newTestWaiter()
	require.True(t, poller.Suspend(waiter, near, later))
	poller.Close()
	require.True(t, <-resumptions)
	require.False(t, poller.Suspend(waiter, near, later))
}

// A caller of Suspend relies on this to find the input that has left the socket.
func TestPastDeadlineShowsOnlyBufferedTLSRecords(t *testing.T) {
	near, far := openTLSPair(t)
	input := bufio.NewReader(NewReader(near))
	for range 2 {
		buffers := &scratch{}
		transport := far.NetConn().(*tlsTransport)
		require.True(t, transport.startCapture(buffers))
		_, _ = far.Write([]byte("a"))
		_, _ = far.Write([]byte("b"))
		transport.sendCapture()

		require.NoError(t, near.SetReadDeadline(time.Time{}))
		_, err := input.ReadByte()
		require.NoError(t, err)
		require.NoError(t, near.SetReadDeadline(time.Unix(1, 0)))
		second, err := input.ReadByte()
		require.NoError(t, err)
		require.Equal(t, byte('b'), second)
		_, err = input.Peek(1)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}
