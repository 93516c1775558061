//go:build unix

package gateway

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/wistera/lineal/internal/server/rawsocket"
)

// maxUnsentSize bounds what the kernel holds beyond the data in flight. A slow connection
// then shows up in this process, and does not take megabytes of a cgroup's memory.
const maxUnsentSize = 128 << 10

func getMaxDescriptorCount() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // on failure, assume the traditional limit
	return int(min(limit.Cur, math.MaxInt32))
}

func limitUnsentSize(conn net.Conn) {
	setSocketOption(conn, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
}

func disableKeepAlive(conn net.Conn) { setSocketOption(conn, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0) }

// setSocketOption is for options that do not affect correctness.
func setSocketOption(conn net.Conn, level, option, value int) {
	if source, hasDescriptor := rawsocket.Unwrap(conn).(syscall.Conn); hasDescriptor {
		if raw, err := source.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), level, option, value) })
		}
	}
}
