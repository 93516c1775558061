//go:build amd64 || arm64

package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendVector returns how many bytes the socket accepts without blocking.
func sendVector(descriptor uintptr, parts *[3][]byte) (int, unix.Errno) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	if len(parts[1])+len(parts[2]) == 0 {
		size, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(parts[0]))), uintptr(len(parts[0])), flags, 0, 0)
		return max(int(size), 0), errno
	}
	var vector [len(parts)]unix.Iovec
	for index, part := range parts {
		vector[index] = unix.Iovec{Base: unsafe.SliceData(part), Len: uint64(len(part))}
	}
	message := unix.Msghdr{Iov: &vector[0], Iovlen: uint64(len(vector))}
	size, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), flags)
	return max(int(size), 0), errno
}

func receive(descriptor uintptr, buffer []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0)
	return int(size), errno
}
