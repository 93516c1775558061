package link

import (
	"slices"
	"sync"
	"time"
)

const (
	// Bytes arrive in segments that take segmentPeriod to transmit, within these sizes.
	segmentPeriod                  = 2 * time.Millisecond
	minSegmentSize, maxSegmentSize = 1400, 64 << 10
)

// segment is data in transit or, if err is set, the end of the stream.
type segment struct {
	arrival time.Duration
	data    []byte
	err     error
}

// pipe holds the segments of one direction of one connection.
type pipe struct {
	queue    *Queue
	segments []segment
	size     int
	// sender wakes the goroutine that waits for space. Timers are reset, with the
	// link's mutex locked, whenever the condition that they stand for may have changed.
	sender          *time.Timer
	isSenderWaiting bool
}

func (p *pipe) getSegmentSize() int {
	return min(max(p.queue.GetByteCount(segmentPeriod), minSegmentSize), maxSegmentSize)
}

// getSendDelay returns how long a sender must wait before it adds size bytes. It is
// Forever while the receiver is behind, which a TCP window would signal.
func (p *pipe) getSendDelay(now time.Duration, size int) time.Duration {
	if p.size > 2*QueueSize && p.segments[0].arrival <= now {
		return Forever
	}
	return p.queue.GetUnblockTime(now, size) - now
}

// add takes ownership of data.
func (p *pipe) add(now time.Duration, data []byte) {
	for part := range slices.Chunk(data, p.getSegmentSize()) {
		p.segments = append(p.segments, segment{arrival: p.queue.Send(now, len(part)), data: part})
	}
	p.size += len(data)
}

func (p *pipe) addEnd(now time.Duration, err error) {
	p.segments = append(p.segments, segment{arrival: p.queue.Send(now, 0), err: err})
}

// getReceiveDelay returns the time until the first segment arrives.
func (p *pipe) getReceiveDelay(now time.Duration) time.Duration {
	if len(p.segments) == 0 {
		return Forever
	}
	return p.segments[0].arrival - now
}

// take removes up to maxSize bytes of the first segment.
func (p *pipe) take(maxSize int) []byte {
	first := &p.segments[0]
	data := first.data[:min(maxSize, len(first.data))]
	if first.data = first.data[len(data):]; len(first.data) == 0 {
		*first = segment{}
		p.segments = p.segments[1:]
	}
	p.size -= len(data)
	p.wakeSender()
	return data
}

func (p *pipe) wakeSender() {
	if p.isSenderWaiting {
		p.isSenderWaiting = false
		p.sender.Reset(0)
	}
}

func (p *pipe) clear() {
	p.segments, p.size = nil, 0
	p.wakeSender()
}

// waitForSpace unlocks mutex for up to delay.
func (p *pipe) waitForSpace(mutex *sync.Mutex, delay time.Duration) {
	if p.sender == nil {
		p.sender = time.NewTimer(Forever)
	}
	p.isSenderWaiting = true
	waitForTimer(mutex, p.sender, delay)
	p.isSenderWaiting = false
}

func waitForTimer(mutex *sync.Mutex, timer *time.Timer, delay time.Duration) {
	timer.Reset(delay)
	mutex.Unlock()
	<-timer.C
	mutex.Lock()
}
