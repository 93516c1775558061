package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// maxHugePageHeapSize bounds the address range that is marked for huge pages.
const maxHugePageHeapSize = 16 << 30

func getMachineMemorySize() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	return int64(info.Totalram) * int64(info.Unit)
}

// requestHugePages marks the first size bytes of the heap for transparent huge pages,
// which many systems give only on request. Hundreds of devices with a decoder window
// each miss the TLB all the time. The runtime reuses the range after the collection.
func requestHugePages(size int64) {
	// Without huge pages the generator is only slower.
	_ = unix.Madvise(make([]byte, min(size, maxHugePageHeapSize)), unix.MADV_HUGEPAGE)
	runtime.GC()
}
