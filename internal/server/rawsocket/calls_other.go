//go:build unix && !(linux && (amd64 || arm64))

package rawsocket

import (
	"errors"

	"golang.org/x/sys/unix"
)

// sendVector returns how many bytes the socket accepts without blocking.
func sendVector(descriptor uintptr, parts *[3][]byte) (int, unix.Errno) {
	size, err := unix.Writev(int(descriptor), parts[:])
	errno, _ := errors.AsType[unix.Errno](err)
	return max(size, 0), errno
}

func receive(descriptor uintptr, buffer []byte) (int, unix.Errno) {
	size, err := unix.Read(int(descriptor), buffer)
	errno, _ := errors.AsType[unix.Errno](err)
	return size, errno
}
