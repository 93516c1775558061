//go:build !linux

package rawsocket

import "net"

// CountSegments returns 0, because only Linux's counters are supported.
func CountSegments(net.Conn) (sentCount, retransmittedCount uint32) { return 0, 0 }
