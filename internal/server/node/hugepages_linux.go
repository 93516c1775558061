package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// A smaller heap has too little slack for pages that are only partly used.
	minHugePageHeapSize = 512 << 20
	maxHugePageHeapSize = 4 << 30
	// machineMemoryDivisor keeps the reservation within what the kernel grants, whatever the budget.
	machineMemoryDivisor = 4
	// The runtime clears, and so touches, all of an allocation that overlaps memory that was in use.
	reservationStepSize = 16 << 20
)

// requestHugePages asks for transparent huge pages for the next size bytes of the heap. The
// state of thousands of stores and connections misses the TLB all the time, and many systems
// give huge pages only on request, which the runtime never makes. So this allocates the range
// without touching it, and returns it to the runtime, which uses the lowest addresses first.
func requestHugePages(size int64) {
	var info unix.Sysinfo_t
	if size < minHugePageHeapSize || unix.Sysinfo(&info) != nil {
		return
	}
	size = min(size, maxHugePageHeapSize, int64(info.Totalram)*int64(info.Unit)/machineMemoryDivisor)
	steps := make([][]byte, size/reservationStepSize)
	for index := range steps {
		steps[index] = make([]byte, reservationStepSize)
		_ = unix.Madvise(steps[index], unix.MADV_HUGEPAGE) // Without them the node is only slower.
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
}
