package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	maxHugePageHeapSize = 4 << 30
	// machineMemoryDivisor keeps the reservation within what the kernel grants, whatever the budget.
	machineMemoryDivisor = 4
)

// requestHugePages asks for transparent huge pages for the next size bytes of the heap. The
// state of thousands of stores and connections misses the TLB all the time, and many systems
// give huge pages only on request, which the runtime never makes. So this allocates the range
// without touching it, and returns it to the runtime, which uses the lowest addresses first.
func requestHugePages(size int64) {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return
	}
	heap := make([]byte, min(size, maxHugePageHeapSize, int64(info.Totalram)*int64(info.Unit)/machineMemoryDivisor))
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE) // Without them the node is only slower.
	runtime.KeepAlive(heap)
	debug.FreeOSMemory()
}
