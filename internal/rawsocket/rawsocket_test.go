package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openPair(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	far, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

func TestReaderGetsExactlyWhatTheWriterReports(t *testing.T) {
	near, far := openPair(t)
	var writer Writer
	writer.Open(near)
	require.Equal(t, 3, writer.TryWrite([]byte("a"), nil, []byte("bc")))
	chunk, totalSize := make([]byte, 1<<20), 3
	for size := len(chunk); size == len(chunk); totalSize += size {
		size = writer.TryWrite(chunk, nil, nil)
	}
	require.NoError(t, near.Close())
	require.Zero(t, writer.TryWrite(chunk, nil, nil))

	received, err := io.ReadAll(NewReader(far))
	require.NoError(t, err)
	require.Equal(t, totalSize, len(received))
	require.Equal(t, "abc", string(received[:3]))
}

func TestReaderReportsDeadlineAndReset(t *testing.T) {
	near, far := openPair(t)
	reader, buffer := NewReader(far), make([]byte, 1)
	require.NoError(t, far.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := reader.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, far.SetReadDeadline(time.Time{}))
	require.NoError(t, near.SetLinger(0))
	require.NoError(t, near.Close())
	_, err = reader.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestLayeredConnectionsAreLeftAlone(t *testing.T) {
	near, _ := openPair(t)
	layered := struct{ net.Conn }{near}
	var writer Writer
	writer.Open(layered)
	require.Zero(t, writer.TryWrite([]byte("a"), nil, nil))
	require.Equal(t, io.Reader(layered), NewReader(layered))
}
