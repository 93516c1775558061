package pushstate

import (
	"os"

	"golang.org/x/sys/unix"
)

// readBootDigest returns zero if the boot ID is unreadable.
func readBootDigest() Digest {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Digest{}
	}
	return hashBytes(id)
}

// overwriteAndExit puts content at the start of file and exits with status 0. With a write and os.Exit,
// about 100 µs would lie between the two; see journal/k093-push-killed-before-exit.md. It returns if file cannot be mapped.
func overwriteAndExit(file *os.File, content []byte) {
	mapped, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return
	}
	// The first pass changes nothing and takes the page faults of the second. Its system call waits for
	// the signal lock, so a SIGKILL that the kernel is still delivering to other threads ends this one first.
	for _, pass := range []struct {
		content    []byte
		systemCall uintptr
	}{{append([]byte(nil), mapped...), unix.SYS_RT_SIGPENDING}, {content, unix.SYS_EXIT_GROUP}} {
		copy(mapped, pass.content)
		unix.RawSyscallNoError(pass.systemCall, 0, 0, 0)
	}
}
