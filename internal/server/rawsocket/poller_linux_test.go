//go:build amd64 || arm64

package rawsocket

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// adoptedPair is a connection whose near end belongs to a Poller.
type adoptedPair struct {
	near, far  net.Conn
	socket     *Socket
	closeCount atomic.Int64
}

func openAdoptedPair(t *testing.T, poller *Poller, isSecure bool) *adoptedPair {
	pair := &adoptedPair{}
	if isSecure {
		pair.near, pair.far = openTLSPair(t)
	} else {
		pair.near, pair.far = openPair(t)
	}
	pair.near, pair.socket = poller.Adopt(pair.near, func() { pair.closeCount.Add(1) })
	require.NotNil(t, pair.socket)
	t.Cleanup(func() { pair.socket.Close() })
	return pair
}

// serveLines calls handle for each line of the far end, and returns a channel for the error that ends the connection.
func (p *adoptedPair) serveLines(handle func(line string)) <-chan error {
	reader, errs := bufio.NewReaderSize(NewReader(p.near), 16), make(chan error, 1)
	p.socket.Serve(func() bool {
		for p.socket.HasInput(reader) {
			line, err := reader.ReadString('\n')
			if err != nil {
				errs <- err
				return false
			}
			handle(line)
		}
		return true
	})
	return errs
}

func (p *adoptedPair) send(t *testing.T, text string) {
	_, err := io.WriteString(p.far, text)
	require.NoError(t, err)
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, poller *Poller, isSecure bool)) {
	for name, isSecure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			poller := NewPoller(func(time.Duration) {})
			t.Cleanup(poller.Close)
			poller.SetPeriodic(true)
			test(t, poller, isSecure)
		})
	}
}

func pollUntil(t *testing.T, poller *Poller, isDone func() bool) {
	require.Eventually(t, func() bool {
		poller.Poll()
		return isDone()
	}, time.Minute, time.Millisecond)
}

func TestInputWaitsForThePollUnlessItIsUrgent(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		pair, lines := openAdoptedPair(t, poller, isSecure), make(chan string, 10)
		pair.serveLines(func(line string) { lines <- line })
		pair.send(t, "polled\n")
		require.Never(t, func() bool { return len(lines) > 0 }, 50*time.Millisecond, time.Millisecond)
		pollUntil(t, poller, func() bool { return len(lines) > 0 })
		require.Equal(t, "polled\n", <-lines)

		pair.socket.SetUrgent(true)
		for range 3 {
			pair.send(t, "urgent\n")
			require.Equal(t, "urgent\n", <-lines)
		}
		pair.socket.SetUrgent(false)
		pair.send(t, "after the epochs\n")
		poller.SetPeriodic(false)
		require.Equal(t, "after the epochs\n", <-lines)
		pair.send(t, "idle node\n")
		require.Equal(t, "idle node\n", <-lines)
	})
}

func TestRestOfAMessageNeedsNoPoll(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		pair, lines := openAdoptedPair(t, poller, isSecure), make(chan string)
		pair.serveLines(func(line string) { lines <- line })
		pair.send(t, "start")
		pollUntil(t, poller, func() bool {
			pair.socket.mutex.Lock()
			defer pair.socket.mutex.Unlock()
			return pair.socket.reader.signal != nil
		})
		rest := string(bytes.Repeat([]byte("x"), 4<<20)) + "\n"
		pair.send(t, rest)
		require.Equal(t, len("start"+rest), len(<-lines))
	})
}

func TestBlockedHandlersDelayNoOtherSocket(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		const socketCount = 100
		var startedCount atomic.Int64
		for range socketCount {
			pair := openAdoptedPair(t, poller, isSecure)
			pair.serveLines(func(string) {
				startedCount.Add(1)
				<-t.Context().Done()
			})
			pair.send(t, "blocks\n")
		}
		pollUntil(t, poller, func() bool { return startedCount.Load() == socketCount })
	})
}

func TestHandlerLearnsOfEachEndOnce(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		closed := openAdoptedPair(t, poller, isSecure)
		errs := closed.serveLines(func(string) {})
		require.NoError(t, closed.socket.Close())
		require.ErrorIs(t, <-errs, net.ErrClosed)
		require.ErrorIs(t, closed.socket.Close(), net.ErrClosed)
		require.EqualValues(t, 1, closed.closeCount.Load())
		_, err := closed.far.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF, "no descriptor remains")

		abandoned, lineCount := openAdoptedPair(t, poller, isSecure), 0
		errs = abandoned.serveLines(func(string) { lineCount++ })
		abandoned.send(t, "last\n")
		require.NoError(t, abandoned.far.Close())
		pollUntil(t, poller, func() bool { return len(errs) > 0 })
		require.ErrorIs(t, <-errs, io.EOF)
		require.Equal(t, 1, lineCount)
		require.NoError(t, abandoned.socket.Close())
		require.Never(t, func() bool { return len(errs) > 0 }, 20*time.Millisecond, time.Millisecond)
	})
}

func TestDeadlinesAndCloseEndBlockedCalls(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		pair, large := openAdoptedPair(t, poller, isSecure), make([]byte, 64<<20)
		require.NoError(t, pair.near.SetDeadline(time.Now().Add(20*time.Millisecond)))
		_, err := pair.near.Read(large)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		_, err = pair.near.Write(large)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		for expectedErr, interrupt := range map[error]func(*adoptedPair) error{
			os.ErrDeadlineExceeded: func(pair *adoptedPair) error { return pair.near.SetDeadline(time.Now()) },
			net.ErrClosed:          func(pair *adoptedPair) error { return pair.socket.Close() },
		} {
			pair, errs := openAdoptedPair(t, poller, isSecure), make(chan error)
			go func() { _, err := pair.near.Read(make([]byte, 1)); errs <- err }()
			go func() { _, err := pair.near.Write(large); errs <- err }()
			time.Sleep(10 * time.Millisecond)
			require.NoError(t, interrupt(pair))
			require.ErrorIs(t, <-errs, expectedErr)
			require.ErrorIs(t, <-errs, expectedErr)
		}
	})
}

func TestBothDirectionsStreamWithoutAPoll(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		pair, sent := openAdoptedPair(t, poller, isSecure), make([]byte, 16<<20)
		_, _ = rand.Read(sent)
		var transfers errgroup.Group
		received := [2][]byte{make([]byte, len(sent)), make([]byte, len(sent))}
		for index, conn := range []net.Conn{pair.near, pair.far} {
			transfers.Go(func() error { _, err := conn.Write(sent); return err })
			transfers.Go(func() error { _, err := io.ReadFull(conn, received[index]); return err })
		}
		require.NoError(t, transfers.Wait())
		require.True(t, bytes.Equal(sent, received[0]) && bytes.Equal(sent, received[1]))
	})
}

func TestNoInputIsMissedWhileTheModeChanges(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, poller *Poller, isSecure bool) {
		var devices sync.WaitGroup
		var isDone atomic.Bool
		for range 16 {
			pair, lines := openAdoptedPair(t, poller, isSecure), make(chan string)
			pair.serveLines(func(line string) { lines <- line })
			devices.Go(func() {
				for index := range 300 {
					pair.socket.SetUrgent(index%3 == 0)
					_, _ = io.WriteString(pair.far, "line\n")
					<-lines
				}
			})
		}
		go func() {
			devices.Wait()
			isDone.Store(true)
		}()
		isPeriodic := false
		pollUntil(t, poller, func() bool {
			isPeriodic = !isPeriodic
			poller.SetPeriodic(isPeriodic)
			return isDone.Load()
		})
	})
}
