package link

import "time"

// QueueSize is the number of bytes that can wait in one direction of a link.
const QueueSize = 256 << 10

// Direction is one direction of a link.
type Direction int

// The directions of a link.
const (
	Up Direction = iota
	Down
)

// Queue is the FIFO queue of one direction, in virtual time. It ignores outages:
// its user discards what has not arrived when one of Model.Outages starts, and
// calls Clear. It is not safe for concurrent use.
type Queue struct {
	model              *Model
	nanosecondsPerByte float64
	// idleTime is when the last byte leaves the queue.
	idleTime, lastArrival time.Duration
	// The rest spares most calls the cache misses of the model. No stall lies between these times.
	clearStart, clearEnd time.Duration
	// delay is that of the second before secondEnd.
	delay, secondEnd time.Duration
}

// NewQueue returns an empty queue for one direction of the link.
func (m *Model) NewQueue(direction Direction) Queue {
	mbitRate := m.Network.UpMbitRate
	if direction == Down {
		mbitRate = m.Network.DownMbitRate
	}
	queue := Queue{model: m, nanosecondsPerByte: 8000 / mbitRate}
	queue.Clear()
	return queue
}

// Clear discards the queued bytes.
func (q *Queue) Clear() { q.idleTime, q.lastArrival = -Forever, -Forever }

// Send enqueues size bytes at time now and returns when the last of them arrives.
// It accepts them even if the queue is full; see GetUnblockTime.
func (q *Queue) Send(now time.Duration, size int) (arrival time.Duration) {
	q.idleTime = q.addTransmissionTime(max(now, q.idleTime), q.getTransmissionTime(size))
	q.lastArrival = max(q.lastArrival, q.idleTime+q.getDelay(q.idleTime))
	return q.lastArrival
}

func (q *Queue) getDelay(at time.Duration) time.Duration {
	if end := max(at, 0).Truncate(time.Second) + time.Second; end != q.secondEnd {
		q.delay, q.secondEnd = q.model.GetRoundTrip(at)/2, end
	}
	return q.delay
}

// GetUnblockTime returns the first time, from now on, at which size more bytes fit
// into the queue. size is at most QueueSize.
func (q *Queue) GetUnblockTime(now time.Duration, size int) time.Duration {
	if q.idleTime <= now {
		return now
	}
	// The queued bytes take the time until idleTime, less the stalls.
	excess := q.idleTime - now - q.getTransmissionTime(QueueSize-size)
	for stall := q.model.stalls.findNext(now); excess > 0 && stall.Start < q.idleTime; stall = q.model.stalls.findNext(stall.End) {
		excess -= stall.End - max(now, stall.Start)
	}
	if excess <= 0 {
		return now
	}
	return q.addTransmissionTime(now, excess)
}

// GetByteCount returns the number of bytes that leave the queue in period.
func (q *Queue) GetByteCount(period time.Duration) int {
	return int(float64(period) / q.nanosecondsPerByte)
}

func (q *Queue) getTransmissionTime(size int) time.Duration {
	return time.Duration(float64(size) * q.nanosecondsPerByte)
}

// addTransmissionTime returns when a transmission ends that pauses during stalls.
func (q *Queue) addTransmissionTime(start, remaining time.Duration) time.Duration {
	for start < q.clearStart || start+remaining >= q.clearEnd {
		if stall := q.model.stalls.findNext(start); stall.Start > start+remaining {
			q.clearStart, q.clearEnd = start, stall.Start
		} else {
			start, remaining = stall.End, remaining-max(0, stall.Start-start)
		}
	}
	return start + remaining
}
