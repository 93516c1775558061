package runner

import "golang.org/x/sys/unix"

// requestHugePages helps because thousands of devices, each with its own
// buffers, miss the TLB all the time. Many systems give huge pages only on request.
func requestHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without them the generator is only slower.
}

func readPeakResidentSize() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return int64(usage.Maxrss) << 10             //nolint:unconvert // Its type depends on the architecture.
}
