package admission

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// MinLargePushSize is the size of events, in bytes, from which a push passes the PushWindow.
	MinLargePushSize = 32 << 10
	// PushWindowSize is about 10 ms of replication. One push may overshoot it.
	PushWindowSize = 512 << 10
	maxHoldTimeout = 250 * time.Millisecond
	// Even one large push at a time keeps the disks busy. While overloadSize bytes wait, each
	// therefore holds the window for pauseFactor times its duration after its commit.
	overloadSize = 8 << 20
	pauseFactor  = 5
)

// PushWindow bounds the bytes of large pushes between a node and their commit. All stores
// share the loop, the links and the write-ahead log, so every push waits behind those bytes.
// Waiting stores get equal shares of bytes, by self-clocked fair queueing. The zero value is ready.
type PushWindow struct {
	mutex                 sync.Mutex
	heldSize, waitingSize int
	waiters               []*windowWaiter // ordered by finishTag
	// currentTag is the finishTag of the latest admitted push.
	currentTag int
}

type windowWaiter struct {
	storeID         string
	size, finishTag int
	admitted        chan struct{}
}

// GetHoldTimeout returns when a push of size bytes leaves the window without a result,
// as it must if it is a duplicate, waits for a turn or has no leader.
func GetHoldTimeout(size int) time.Duration {
	return min(time.Duration(size)*time.Microsecond, maxHoldTimeout)
}

// Acquire waits until a push of size bytes may proceed. release may be called any number of times.
func (w *PushWindow) Acquire(ctx context.Context, storeID string, size int) (release func(), err error) {
	waiter := w.addWaiter(storeID, size)
	select {
	case <-waiter.admitted:
	case <-ctx.Done():
		w.removeWaiter(waiter)
		return nil, context.Cause(ctx)
	}
	start, timer := time.Now(), time.AfterFunc(GetHoldTimeout(size), func() { w.removeWaiter(waiter) })
	return sync.OnceFunc(func() {
		if timer.Stop() {
			timer.Reset(w.choosePause(time.Since(start)))
		}
	}), nil
}

func (w *PushWindow) choosePause(pushDuration time.Duration) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waitingSize < overloadSize {
		return 0
	}
	return min(pauseFactor*pushDuration, maxHoldTimeout-pushDuration)
}

func (w *PushWindow) addWaiter(storeID string, size int) *windowWaiter {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	added := &windowWaiter{storeID: storeID, size: size, finishTag: w.currentTag + size, admitted: make(chan struct{})}
	for _, earlier := range slices.Backward(w.waiters) {
		if earlier.storeID == storeID {
			added.finishTag = earlier.finishTag + size
			break
		}
	}
	index := sort.Search(len(w.waiters), func(index int) bool { return w.waiters[index].finishTag > added.finishTag })
	w.waiters = slices.Insert(w.waiters, index, added)
	w.waitingSize += size
	w.admitWaiters()
	return added
}

// removeWaiter takes removed out of the queue, or out of the window if it was admitted.
func (w *PushWindow) removeWaiter(removed *windowWaiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.waiters, removed); index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
		w.waitingSize -= removed.size
		return
	}
	w.heldSize -= removed.size
	w.admitWaiters()
}

func (w *PushWindow) admitWaiters() {
	for len(w.waiters) > 0 && w.heldSize < PushWindowSize {
		first := w.waiters[0]
		w.waiters = slices.Delete(w.waiters, 0, 1)
		w.heldSize, w.waitingSize, w.currentTag = w.heldSize+first.size, w.waitingSize-first.size, first.finishTag
		close(first.admitted)
	}
}
