package gateway

import "net"

func isClosedByPeer(net.Conn) bool { return false }

// getMaxDescriptorCount returns the fixed limit on a process's handles.
func getMaxDescriptorCount() int { return 1 << 24 }
