package datadir

import "golang.org/x/sys/unix"

// bypassPageCache does nothing on a file system without direct reads.
func bypassPageCache(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}
