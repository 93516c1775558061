//go:build !(linux && (amd64 || arm64))

package gateway

import "golang.org/x/sys/unix"

// sendVector returns how many bytes the socket accepts without blocking.
func sendVector(descriptor uintptr, parts *[3][]byte) int {
	size, err := unix.Writev(int(descriptor), parts[:])
	if err != nil {
		return 0
	}
	return size
}
