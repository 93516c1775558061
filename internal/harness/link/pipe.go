package link

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// A write, or a read of the socket, arrives in segments that take up to segmentPeriod
	// to transmit, within these sizes. Its last byte arrives on time, and a receiver has
	// little use for part of a message.
	segmentPeriod                  = 20 * time.Millisecond
	minSegmentSize, maxSegmentSize = 1400, 1 << maxSizeClass
	minSizeClass, maxSizeClass     = 8, 16
)

// bufferPools holds buffers of 1<<index bytes. They stay in the cache, unlike new ones.
var bufferPools [maxSizeClass + 1]sync.Pool

func getSizeClass(size int) int { return max(bits.Len(uint(size-1)), minSizeClass) }

// segment is data in transit or, if err is set, the end of the stream.
type segment struct {
	entryTime, arrival time.Duration
	// data is part of buffer.
	data   []byte
	buffer *[]byte
	err    error
}

func newSegment(entryTime, arrival time.Duration, data []byte) segment {
	sizeClass := getSizeClass(len(data))
	buffer, isFound := bufferPools[sizeClass].Get().(*[]byte)
	if !isFound {
		buffer = new(make([]byte, 1<<sizeClass))
	}
	return segment{entryTime: entryTime, arrival: arrival, data: append((*buffer)[:0], data...), buffer: buffer}
}

// pipe holds the segments of one direction of one connection.
type pipe struct {
	queue    *Queue
	segments []segment
	size     int
	// entryTime is that of the last byte that was discarded.
	entryTime time.Duration
}

// getSendDelay returns how long a sender must wait before it adds size bytes. It is
// Forever while the receiver is behind, which a TCP window would signal.
func (p *pipe) getSendDelay(now time.Duration, size int) time.Duration {
	if p.size > 2*QueueSize && p.segments[0].arrival <= now {
		return Forever
	}
	return p.queue.GetUnblockTime(now, size) - now
}

// add copies data.
func (p *pipe) add(now time.Duration, data []byte) {
	for part := range slices.Chunk(data, min(max(p.queue.GetByteCount(segmentPeriod), minSegmentSize), maxSegmentSize)) {
		p.segments = append(p.segments, newSegment(now, p.queue.Send(now, len(part)), part))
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

// peek copies the bytes that have arrived to buffer. Without any, it returns the
// stream's end, if that has arrived.
func (p *pipe) peek(now time.Duration, buffer []byte) (size int, err error) {
	for index := 0; index < len(p.segments) && p.segments[index].arrival <= now && size < len(buffer); index++ {
		if index == 0 {
			err = p.segments[0].err
		}
		size += copy(buffer[size:], p.segments[index].data)
	}
	return size, err
}

// discard removes the first size bytes.
func (p *pipe) discard(size int) {
	p.size -= size
	emptyCount := 0
	for size > 0 {
		first := &p.segments[emptyCount]
		p.entryTime = first.entryTime
		partSize := min(size, len(first.data))
		if first.data, size = first.data[partSize:], size-partSize; len(first.data) == 0 {
			bufferPools[getSizeClass(len(*first.buffer))].Put(first.buffer)
			emptyCount++
		}
	}
	p.segments = slices.Delete(p.segments, 0, emptyCount)
}

func (p *pipe) clear() { p.segments, p.size = nil, 0 }
