package rawsocket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

func openPair(t testing.TB) (near, far *net.TCPConn) {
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

func openTLSPair(t testing.TB) (near, far *tls.Conn) {
	authority := certificatetest.NewAuthority(t)
	files := authority.Issue(certificates.PeerName)
	config, err := certificates.NewPeerConfig(files.Certificate, files.Key, authority.Certificate, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	nearSocket, farSocket := openPair(t)
	near, far = tls.Server(WrapForTLS(nearSocket), config), tls.Client(WrapForTLS(farSocket), config)
	require.Equal(t, net.Conn(nearSocket), Unwrap(near))
	var handshakes errgroup.Group
	handshakes.Go(far.Handshake)
	require.NoError(t, errors.Join(near.Handshake(), handshakes.Wait()))
	return near, far
}

func TestWriterKeepsTheOrderThroughTLSWhenTheSocketFills(t *testing.T) {
	near, far := openTLSPair(t)
	var writer Writer
	writer.Open(near)
	var expected []byte
	for index, isFull := 0, false; !isFull; index++ {
		// The sizes put the end of a piece into each part, and between two.
		chunk := make([]byte, []int{20_000, maxEncryptedSize - 1, maxEncryptedSize - 2, 2*maxEncryptedSize - 1, 100_000}[index%5])
		for offset := range chunk {
			chunk[offset] = byte(index + offset%251)
		}
		size := writer.TryWrite([]byte("a"), chunk, []byte("yz"))
		expected, isFull = append(expected, slices.Concat([]byte("a"), chunk, []byte("yz"))[:size]...), size < len(chunk)+3
	}
	require.NotEmpty(t, expected)

	var writes errgroup.Group
	writes.Go(func() error {
		_, err := near.Write([]byte("last"))
		return errors.Join(err, near.Close())
	})
	received, err := io.ReadAll(far)
	require.NoError(t, errors.Join(err, writes.Wait()))
	require.True(t, bytes.Equal(append(expected, "last"...), received))
}

func TestWriterReportsAResetThroughTLS(t *testing.T) {
	near, far := openTLSPair(t)
	var writer Writer
	writer.Open(near)
	require.NoError(t, Unwrap(far).Close())
	require.Eventually(t, func() bool { return writer.TryWrite([]byte("a"), nil, nil) == 0 }, time.Minute, time.Millisecond)
	_, err := near.Write([]byte("a"))
	require.Error(t, err)
}

func TestLayeredConnectionsAreLeftAlone(t *testing.T) {
	near, _ := openPair(t)
	layered := struct{ net.Conn }{near}
	var writer Writer
	writer.Open(layered)
	require.Zero(t, writer.TryWrite([]byte("a"), nil, nil))
	require.Equal(t, io.Reader(layered), NewReader(layered))
}
