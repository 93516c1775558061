//go:build unix && !(linux && (amd64 || arm64))

package rawsocket

import (
	"errors"

	"golang.org/x/sys/unix"
)

// sendVector returns how many bytes the socket accepts without blocking.
func sendVector(descriptor uintptr, parts *[3][]byte) int {
	size, err := unix.Writev(int(descriptor), parts[:])
	if err != nil {
		return 0
	}
	return size
}

func receive(descriptor uintptr, buffer []byte) (int, unix.Errno) {
	size, err := unix.Read(int(descriptor), buffer)
	errno, _ := errors.AsType[unix.Errno](err)
	return size, errno
}
