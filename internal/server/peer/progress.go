package peer

import (
	"io"
	"sync/atomic"
)

// countingReader adds the bytes that it reads to size.
type countingReader struct {
	source io.Reader
	size   *atomic.Uint64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.size.Add(uint64(size))
	return size, err
}

// GetReceivedBulkSize returns the bytes of ClassBulk that have arrived from a node, those of incomplete messages included.
func (t *Transport) GetReceivedBulkSize(nodeID uint64) uint64 { return t.getBulkCounter(nodeID).Load() }

func (t *Transport) getBulkCounter(nodeID uint64) *atomic.Uint64 {
	counter, _ := t.receivedBulkSizes.LoadOrStore(nodeID, new(atomic.Uint64))
	return counter.(*atomic.Uint64)
}
