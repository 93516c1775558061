package gateway

import "net"

// getMaxDescriptorCount returns the fixed limit on a process's handles.
func getMaxDescriptorCount() int { return 1 << 24 }

// These socket options do not affect correctness.
func limitUnsentSize(net.Conn)  {}
func disableKeepAlive(net.Conn) {}
