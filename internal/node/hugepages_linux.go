package node

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxHugePageHeapSize = 4 << 30
	// machineMemoryDivisor keeps the reservation within what the kernel grants, whatever the budget.
	machineMemoryDivisor = 4
)

// reserveHeap returns a function that enables or disables transparent huge pages for the
// next size bytes of the heap. Many systems give them only on request, which the runtime never
// makes, and a range must be mapped to accept one. So this allocates the range without touching
// it, and returns it to the runtime, which uses the lowest addresses first.
func reserveHeap(size int64) (setHugePages func(isEnabled bool)) {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It fails only for invalid arguments.
	size = min(size, maxHugePageHeapSize, int64(info.Totalram)*int64(info.Unit)/machineMemoryDivisor)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, size))))
	debug.FreeOSMemory()
	return func(isEnabled bool) {
		advice := uintptr(unix.MADV_NOHUGEPAGE)
		if isEnabled {
			advice = unix.MADV_HUGEPAGE
		}
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), advice) // Without them the node is only slower.
	}
}
