package backup

import (
	"sync"
	"time"
)

// The window doubles below minResponseDelay and halves above maxResponseDelay. Both are far below a node's timeouts.
const (
	minResponseDelay = time.Second
	maxResponseDelay = 3 * time.Second
)

// requestWindow limits the concurrent requests to what the links between the nodes carry. Otherwise
// all of them wait behind each other until they time out, and their retries keep the links full.
type requestWindow struct {
	maxSize          int
	getResponseDelay func() time.Duration

	changed           *sync.Cond
	size, activeCount int
	// The size changes once in a round, when the requests of earlier rounds have ended.
	round, earlierCount int
}

func newRequestWindow(maxSize int, getResponseDelay func() time.Duration) *requestWindow {
	return &requestWindow{maxSize: maxSize, getResponseDelay: getResponseDelay, changed: sync.NewCond(new(sync.Mutex)), size: 1}
}

// runRequest needs no context: once that ends, so do the active requests.
func (w *requestWindow) runRequest(send func() error) error {
	defer w.endRequest(w.beginRequest())
	return send()
}

func (w *requestWindow) beginRequest() (round int) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	for w.activeCount >= w.size {
		w.changed.Wait()
	}
	w.activeCount++
	return w.round
}

func (w *requestWindow) endRequest(round int) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	defer w.changed.Broadcast()
	if w.activeCount--; round < w.round {
		w.earlierCount--
	}
	if w.earlierCount > 0 {
		return
	}
	if delay := w.getResponseDelay(); delay < minResponseDelay {
		w.size = min(2*w.size, w.maxSize)
	} else if delay > maxResponseDelay {
		w.size = max(w.size/2, 1)
	}
	w.round, w.earlierCount = w.round+1, w.activeCount
}
