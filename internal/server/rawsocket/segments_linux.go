package rawsocket

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// CountSegments returns the data segments that a TCP connection, with or without TLS, has sent, and
// how many of them were retransmissions. The counters wrap around, and are 0 if they are unknown.
func CountSegments(conn net.Conn) (sentCount, retransmittedCount uint32) {
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		conn = secure.NetConn()
	}
	if wrapped, isWrapped := conn.(*tlsTransport); isWrapped {
		conn = wrapped.Conn
	}
	if raw := findRawConn(conn); raw != nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only if conn is closed.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sentCount, retransmittedCount = info.Data_segs_out, info.Total_retrans
			}
		})
	}
	return sentCount, retransmittedCount
}
