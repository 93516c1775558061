package runner

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// What a generator allocates for a live event, for a device, for an event of a
	// store's longest backlog, and for a delivery without shared decoding.
	eventHeapSize, deviceHeapSize, backlogEventHeapSize, deliveryHeapSize = 16 << 10, 32 << 10, 2 << 10, 512
	// heapDuration is the time for which the prepared heap should last.
	heapDuration = 30 * time.Second

	maxHeapSize, maxHeapSizePerCore = 4 << 30, 512 << 20
	// maxMemoryShare bounds the prepared heap by the machine's memory.
	maxMemoryShare = 0.125
	touchChunkSize = 64 << 20
)

// estimateHeapSize returns what the store allocates in heapDuration.
func (s *storeRun) estimateHeapSize() float64 {
	backlogCount, eventSize := 0, eventHeapSize
	for _, d := range s.devices {
		backlogCount = max(backlogCount, s.PreloadCount-d.StartSeq)
	}
	if s.decodeCache == nil {
		eventSize += len(s.devices) * deliveryHeapSize
	}
	eventCount := s.EventRate * min(heapDuration, s.Workload.Duration).Seconds()
	return eventCount*float64(eventSize) + float64(len(s.devices)*deviceHeapSize+backlogCount*backlogEventHeapSize)
}

// PrepareHeap keeps memory management out of the measured latencies. The first access
// to a page can take milliseconds on a virtual machine, so it touches the heap now and
// leaves it to the runtime for reuse. The result is ballast that makes collections
// rare; it is never touched, and the caller must keep it alive.
func PrepareHeap(requestedSize float64) (ballast []byte) {
	size := int(min(requestedSize, maxHeapSize, maxHeapSizePerCore*float64(runtime.GOMAXPROCS(0)), maxMemoryShare*float64(getMachineMemorySize())))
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
