package runner

import (
	"os"
	"runtime"
	"slices"
	"sync"
)

const (
	// heapSizePerDelivery, times the deliveries per second, is the heap that a
	// generator prepares. It lasts for a few seconds of allocation.
	heapSizePerDelivery = 5 << 10
	maxHeapSize         = 4 << 30
	// maxMemoryShare bounds the prepared heap by the machine's memory.
	maxMemoryShare = 0.125
	touchChunkSize = 64 << 20
)

// PrepareHeap keeps memory management out of the measured latencies. The first access
// to a page can take milliseconds on a virtual machine, so it touches the heap now and
// leaves it to the runtime for reuse. The result is ballast that makes collections
// rare; it is never touched, and the caller must keep it alive.
func PrepareHeap(deliveryRate float64) (ballast []byte) {
	size := int(min(deliveryRate*heapSizePerDelivery, maxHeapSize, maxMemoryShare*float64(getMachineMemorySize())))
	heap := make([]byte, size)
	requestHugePages(heap)
	var group sync.WaitGroup
	for chunk := range slices.Chunk(heap, touchChunkSize) {
		group.Go(func() {
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 1
			}
		})
	}
	group.Wait()
	ballast = make([]byte, size/2)
	runtime.KeepAlive(heap)
	runtime.GC()
	return ballast
}
