package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const (
	// inputOverhead is charged for each input from a peer or a device, besides its payload.
	inputOverhead = 256
	// From maxPolledSize, the loop works on the messages of a poll while that continues.
	maxPolledSize = 256 << 10
)

// input runs in an iteration of the loop, which owns the engine.
type input func(now time.Time)

// inbox is the queue of the loop. The loop takes all inputs at once, so batches
// grow with the load. The messages that a poll of the devices finds cause one iteration, at its end.
type inbox struct {
	wake chan struct{}
	// pollLength is the length of the epoch whose poll is running, in nanoseconds, or 0.
	pollLength atomic.Int64
	// iterations is set before any input can arrive from a peer, a device or a disk.
	iterations *iterationRunner
	// maxSize bounds the bytes from peers and devices that wait for the loop.
	maxSize int

	mutex    sync.Mutex
	hasRoom  sync.Cond
	inputs   []input
	size     int
	isClosed bool
	// isDue means that an iteration was requested for inputs.
	isDue bool
	// lossyStores holds the stores for which inputs has a marker of a discarded message.
	lossyStores map[string]struct{}
}

func newInbox(maxSize int) *inbox {
	created := &inbox{maxSize: maxSize, wake: make(chan struct{}, 1), lossyStores: map[string]struct{}{}}
	created.hasRoom.L = &created.mutex
	return created
}

// add queues an input whose number is bounded by its callers, such as one for each
// connection or request.
func (i *inbox) add(added input) {
	i.mutex.Lock()
	if i.appendAndUnlock(added, 0) {
		nodeenv.Signal(i.wake)
	}
}

// addAndRun is like add, but may run an iteration. The caller must hold no lock.
func (i *inbox) addAndRun(added input) {
	i.mutex.Lock()
	i.appendAndRun(added, 0)
}

// addBlocking waits while the inbox is full. It may run an iteration.
func (i *inbox) addBlocking(added input, size int) {
	i.mutex.Lock()
	for i.size >= i.maxSize && !i.isClosed {
		i.hasRoom.Wait()
	}
	i.appendAndRun(added, size+inputOverhead)
}

// addOrMarkLoss takes a message from a device. It queues the result of newMarker in the place of added if the inbox is
// full. One marker covers the store's further losses until the loop takes the batch.
// It may run an iteration.
func (i *inbox) addOrMarkLoss(storeID string, added input, size int, newMarker func() input) {
	i.mutex.Lock()
	if i.pollLength.Load() > 0 && i.size < min(maxPolledSize, i.maxSize/4) && !i.isClosed {
		i.inputs, i.size = append(i.inputs, added), i.size+size+inputOverhead
		i.mutex.Unlock()
	} else if i.size < i.maxSize {
		i.appendAndRun(added, size+inputOverhead)
	} else if _, isMarked := i.lossyStores[storeID]; !isMarked {
		i.lossyStores[storeID] = struct{}{}
		i.appendAndRun(newMarker(), 0)
	} else {
		i.mutex.Unlock()
	}
}

// beginPoll makes messages from devices wait for endPoll.
func (i *inbox) beginPoll(epochLength time.Duration) { i.pollLength.Store(int64(epochLength)) }

// endPoll queues last after those messages, and may run an iteration.
func (i *inbox) endPoll(last input) {
	i.pollLength.Store(0)
	i.addAndRun(last)
}

// appendAndUnlock reports whether the caller must cause an iteration.
func (i *inbox) appendAndUnlock(added input, size int) bool {
	defer i.mutex.Unlock()
	if !i.isClosed {
		i.inputs, i.size = append(i.inputs, added), i.size+size
	}
	wasDue := i.isDue
	i.isDue = true
	return !wasDue
}

// appendAndRun unlocks the mutex.
func (i *inbox) appendAndRun(added input, size int) {
	if i.appendAndUnlock(added, size) && !i.iterations.tryRun() {
		nodeenv.Signal(i.wake)
	}
}

// take returns the queued inputs and continues with the memory of spare.
func (i *inbox) take(spare []input) []input {
	clear(spare)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	inputs := i.inputs
	i.inputs, i.size, i.isDue = spare[:0], 0, false
	clear(i.lossyStores)
	i.hasRoom.Broadcast()
	return inputs
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.inputs, i.isClosed = nil, true
	i.hasRoom.Broadcast()
}
