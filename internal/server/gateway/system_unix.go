//go:build unix

package gateway

import (
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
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
