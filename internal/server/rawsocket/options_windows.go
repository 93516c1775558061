package rawsocket

import "net"

// LimitUnsentSize does nothing on Windows.
func LimitUnsentSize(net.Conn) {}

// DisableKeepAlive does nothing on Windows.
func DisableKeepAlive(net.Conn) {}
