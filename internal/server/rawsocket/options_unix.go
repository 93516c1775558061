//go:build unix

package rawsocket

import (
	"net"

	"golang.org/x/sys/unix"
)

const maxUnsentSize = 128 << 10

// LimitUnsentSize bounds what the kernel holds beyond the data in flight. A slow connection
// then shows up in this process, and does not take megabytes of a cgroup's memory.
func LimitUnsentSize(conn net.Conn) {
	setSocketOption(conn, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
}

// DisableKeepAlive turns off TCP's keep-alive probes.
func DisableKeepAlive(conn net.Conn) { setSocketOption(conn, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0) }

// setSocketOption is for options that do not affect correctness.
func setSocketOption(conn net.Conn, level, option, value int) {
	if raw := findRawConn(Unwrap(conn)); raw != nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), level, option, value) })
	}
}
