//go:build amd64 || arm64

package gateway

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendVector returns how many bytes the socket accepts without blocking.
//
// The call cannot block, so it does not inform the Go scheduler, whose monitor
// would otherwise wake up and hand the processor to another thread during a
// fan-out. That saves a quarter of the cost of a write (journal/fan-out.md).
func sendVector(descriptor uintptr, parts *[3][]byte) int {
	var vector [len(parts)]unix.Iovec
	for index, part := range parts {
		vector[index] = unix.Iovec{Base: unsafe.SliceData(part), Len: uint64(len(part))}
	}
	message := unix.Msghdr{Iov: &vector[0], Iovlen: uint64(len(vector))}
	size, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0
	}
	return int(size)
}
