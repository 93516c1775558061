package ports

import (
	"net"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortAcceptsAListenerButNoSecondReservation(t *testing.T) {
	firstPort, err := Reserve(3)
	require.NoError(t, err)
	runtime.GC()
	for port := firstPort; port < firstPort+3; port++ {
		require.ErrorIs(t, reserveRange(port, 1), syscall.EADDRINUSE)
		listener, err := net.Listen("tcp", formatAddress(port))
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestPortWithAListenerIsNotReserved(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, reserveRange(listener.Addr().(*net.TCPAddr).Port, 1), syscall.EADDRINUSE)
}
