package gateway

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// maxHeadAge is the time within which a running node notices that it is cut off from the leader or the majority.
	maxHeadAge = 4 * time.Second
	// minHeadReadInterval bounds the reads that the devices of one store cause on one node.
	minHeadReadInterval = 2 * time.Millisecond
)

// headRequests lets the devices of a store share the reads of its head.
type headRequests struct {
	mutex sync.Mutex
	// waiting holds the connections whose read has not begun. It is nil unless answerHeadRequests runs.
	waiting map[*connection]struct{}
}

// getHeadAge returns Heartbeat.head_age_ms. A node that was paused may not have noticed yet what it has missed.
func (g *Gateway) getHeadAge(now time.Time) time.Duration {
	age := maxHeadAge
	if getExtension := g.config.GetTimeoutExtension; getExtension != nil {
		age += 2 * getExtension() // The timeouts of the link and of the leader can run one after the other.
	}
	if g.scheduler.MeasureUptime(now) < age {
		return 0
	}
	return age
}

func (c *connection) sendClock(now time.Time) {
	clock := &wire.Clock{NodeTimeMs: c.feed.state.GetNodeTimeMs(now)}
	c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Clock{Clock: clock}})
}

// requestHead does not block, because the reader must answer pings while the store has no leader.
func (c *connection) requestHead() {
	requests := &c.feed.headRequests
	requests.mutex.Lock()
	defer requests.mutex.Unlock()
	if requests.waiting == nil {
		requests.waiting = map[*connection]struct{}{}
		go c.feed.answerHeadRequests()
	}
	requests.waiting[c] = struct{}{}
}

// takeWaiting moves the waiting connections to batch, and reports whether that has an open one.
func (r *headRequests) takeWaiting(batch map[*connection]struct{}) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.Copy(batch, r.waiting)
	clear(r.waiting)
	if maps.DeleteFunc(batch, func(c *connection, _ struct{}) bool { return c.isFailed.Load() }); len(batch) == 0 {
		r.waiting = nil
	}
	return len(batch) > 0
}

// answerHeadRequests answers each request with a read that began after it. It repeats a failed read
// for as long as the devices wait, which leave a stale node by themselves.
func (f *feed) answerHeadRequests() {
	for batch := map[*connection]struct{}{}; f.headRequests.takeWaiting(batch); {
		f.mutex.Lock()
		known := f.state.Head()
		f.mutex.Unlock()
		head, err := f.gateway.backend.ReadLogHead(context.Background(), f.getLogID())
		// A head that contradicts the feed's follows a reset of the partition, which is about to end the feed.
		if err != nil || (head.Seq <= known.Seq && head != known) {
			time.Sleep(readRetryInterval)
			continue
		}
		for c := range batch {
			c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Head{Head: &wire.Head{Seq: head.Seq}}})
			if c.subscription != nil {
				f.mutex.Lock()
				f.state.RequireSeq(time.Now(), c.id, head.Seq)
				f.mutex.Unlock()
			}
		}
		clear(batch)
		time.Sleep(minHeadReadInterval)
	}
}
