package heaptuning

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// A smaller heap has too little slack for pages that are only partly used.
	minHugePageHeapSize = 768 << 20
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
func requestHugePages(size int64) (pages hugePageRange) {
	var info unix.Sysinfo_t
	if size < minHugePageHeapSize || unix.Sysinfo(&info) != nil {
		return pages
	}
	size = min(size, maxHugePageHeapSize, int64(info.Totalram)*int64(info.Unit)/machineMemoryDivisor)
	steps := make([][]byte, size/reservationStepSize)
	for index := range steps {
		steps[index] = make([]byte, reservationStepSize)
		_ = unix.Madvise(steps[index], unix.MADV_HUGEPAGE) // Without them the node is only slower.
		pages.stepAddresses = append(pages.stepAddresses, uintptr(unsafe.Pointer(unsafe.SliceData(steps[index]))))
	}
	runtime.KeepAlive(steps)
	debug.FreeOSMemory()
	return pages
}

// hugePageRange is the start of the heap.
type hugePageRange struct {
	stepAddresses []uintptr
	populatedSize int
	isSuspended   bool
}

// setSuspended withdraws or renews the request. While it stands, the kernel fills the gaps
// that the runtime returns, which adds half to the memory of idle connections.
func (r *hugePageRange) setSuspended(isSuspended bool) {
	if r.isSuspended == isSuspended {
		return
	}
	advice := uintptr(unix.MADV_HUGEPAGE)
	if r.isSuspended = isSuspended; isSuspended {
		advice = unix.MADV_NOHUGEPAGE
	}
	for _, address := range r.stepAddresses {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, reservationStepSize, advice)
	}
}

// populate takes the page faults of the first size bytes, ahead of a growing heap. In
// a virtual machine, each can stop a goroutine for 8 ms. It changes no content.
func (r *hugePageRange) populate(size int) {
	// After a collection, the runtime may return the pages beyond size.
	r.populatedSize = min(r.populatedSize, size/hugePageSize*hugePageSize)
	for ; r.populatedSize < min(size, len(r.stepAddresses)*reservationStepSize); r.populatedSize += hugePageSize {
		address := r.stepAddresses[r.populatedSize/reservationStepSize] + uintptr(r.populatedSize%reservationStepSize)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_POPULATE_WRITE) // It needs Linux 5.14.
	}
}
