package httpapi

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// slowConnection transfers bytesPerS in either direction and honors deadlines.
type slowConnection struct {
	httptest.ResponseRecorder
	bytesPerS int
	deadline  time.Time
}

func (c *slowConnection) SetReadDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *slowConnection) SetWriteDeadline(deadline time.Time) error {
	return c.SetReadDeadline(deadline)
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	return c.Write(buffer[:min(len(buffer), 512)])
}

func (c *slowConnection) Write(data []byte) (int, error) {
	duration := time.Duration(len(data)) * time.Second / time.Duration(c.bytesPerS)
	if duration > time.Until(c.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(duration)
	return len(data), nil
}

func TestTransfersNeedTheMinimumRate(t *testing.T) {
	const size = 4 << 20
	for bytesPerS, isAccepted := range map[int]bool{minTransferRate * 2: true, minTransferRate / 2: false, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			connection := &slowConnection{bytesPerS: bytesPerS}
			request := paceBody(connection, httptest.NewRequest(http.MethodPost, "/", io.LimitReader(connection, size)))
			_, readError := readBody(request, size, new(memory.NewAccount(8*size).AddUse("bodies", 1).NewReservation("")))
			_, writeError := pacedWriter{ResponseWriter: connection}.Write(make([]byte, size))
			if isAccepted {
				require.NoError(t, readError)
				require.NoError(t, writeError)
			} else {
				require.Equal(t, http.StatusRequestTimeout, classifyError(readError).Status)
				require.ErrorIs(t, writeError, os.ErrDeadlineExceeded)
			}
		})
	}
}

func TestBodiesShareTheBudget(t *testing.T) {
	const maxSize = 64 << 10
	use := memory.NewAccount(4*maxSize).AddUse("bodies", 1)
	read := func(body io.Reader, contentLength int64) (*memory.Reservation, error) {
		request, reservation := httptest.NewRequest(http.MethodPost, "/", body), new(use.NewReservation(""))
		request.ContentLength = contentLength
		_, err := readBody(request, maxSize, reservation)
		return reservation, err
	}
	largest := strings.Repeat("x", maxSize)

	announced, err := read(strings.NewReader(""), maxSize)
	require.NoError(t, err)
	assert.Zero(t, announced.Size(), "a Content-Length alone reserves nothing")
	_, err = read(strings.NewReader(""), maxSize+1)
	require.ErrorIs(t, err, eventlog.ErrTooLarge)

	first, err := read(strings.NewReader(largest), -1)
	require.NoError(t, err)
	second, err := read(strings.NewReader(largest), -1)
	require.ErrorIs(t, err, memory.ErrExhausted)
	_, err = read(strings.NewReader(largest[:unreservedSize/2]), -1)
	require.NoError(t, err, "a small body does not need the exhausted budget")
	first.Release()
	second.Release()
	_, err = read(strings.NewReader(largest+"x"), -1)
	require.ErrorIs(t, err, eventlog.ErrTooLarge)
}

// pipeResponse writes to a connection.
type pipeResponse struct {
	http.ResponseWriter
	net.Conn
}

func (r pipeResponse) Write(data []byte) (int, error) { return r.Conn.Write(data) }

func TestStalledResponseYieldsContendedMemory(t *testing.T) {
	for isContended, expectedDuration := range map[bool]time.Duration{false: stallTimeout, true: contendedStallTimeout} {
		synctest.Test(t, func(t *testing.T) {
			conn, _ := net.Pipe()
			startTime := time.Now()
			_, err := pacedWriter{ResponseWriter: pipeResponse{Conn: conn}, isContended: func() bool { return isContended }}.Write([]byte("x"))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}
