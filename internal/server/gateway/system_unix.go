//go:build unix

package gateway

import (
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/wistera/lineal/internal/protocol/handshakehint"
)

func getMaxDescriptorCount() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // on failure, assume the traditional limit
	return int(min(limit.Cur, math.MaxInt32))
}

// isClosedByPeer reports whether the next read of conn would return its end. It does not block.
func isClosedByPeer(conn net.Conn) (isClosed bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(descriptor uintptr) {
		size, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
		isClosed = size == 0 && err == nil || errors.Is(err, unix.ECONNRESET)
	}) != nil || isClosed
}

// waitForPushSignal waits for the next input of conn, and reports whether that is a handshakehint.PushSignal
// alone. The same record starts a device's second flight. It consumes nothing.
func waitForPushSignal(conn net.Conn) (isSignal bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Read(func(descriptor uintptr) (isDone bool) {
		var input [len(handshakehint.PushSignal) + 1]byte
		size, _, err := unix.Recvfrom(int(descriptor), input[:], unix.MSG_PEEK)
		isSignal = string(input[:max(size, 0)]) == handshakehint.PushSignal
		return !errors.Is(err, unix.EAGAIN)
	}) == nil && isSignal
}
