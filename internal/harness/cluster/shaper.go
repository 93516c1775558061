package cluster

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxDelayedWriteCount bounds the writes in transit on one connection.
const maxDelayedWriteCount = 4096

// settings holds the values of the overlapping faults of one kind. It is safe for concurrent use.
type settings struct {
	mutex  sync.Mutex
	values []time.Duration
}

// add returns the function that removes value again.
func (s *settings) add(value time.Duration) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values = append(s.values, value)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(s.values, value)
		s.values = slices.Delete(s.values, index, index+1)
	}
}

// getMaximum returns the most severe value, or 0.
func (s *settings) getMaximum() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.values) == 0 {
		return 0
	}
	return slices.Max(s.values)
}

// networkInterface is what all connections of a node share. The zero value adds no delay.
type networkInterface struct {
	delays, megabyteTimes settings

	mutex                         sync.Mutex
	sendIdleTime, receiveIdleTime time.Time
}

// transmit blocks for the transmission time of size bytes, behind those that end at idleTime.
func (n *networkInterface) transmit(idleTime *time.Time, size int) {
	megabyteTime := n.megabyteTimes.getMaximum()
	if megabyteTime == 0 {
		return
	}
	n.mutex.Lock()
	// A sleep overshoots by up to a millisecond, which must not count as idle time.
	if earliest := time.Now().Add(-time.Millisecond); idleTime.Before(earliest) {
		*idleTime = earliest
	}
	*idleTime = idleTime.Add(megabyteTime * time.Duration(size) / 1e6)
	endTime := *idleTime
	n.mutex.Unlock()
	time.Sleep(time.Until(endTime))
}

// shapedWriter carries one direction of a connection between two interfaces.
type shapedWriter struct {
	target           io.Writer
	sender, receiver *networkInterface
	// delayed is nil until the first write with a delay.
	delayed      chan delayedWrite
	delayedCount atomic.Int64
	delivery     sync.WaitGroup
}

type delayedWrite struct {
	arrivalTime time.Time
	data        []byte
}

func (w *shapedWriter) Write(data []byte) (int, error) {
	w.sender.transmit(&w.sender.sendIdleTime, len(data))
	w.receiver.transmit(&w.receiver.receiveIdleTime, len(data))
	delay := w.sender.delays.getMaximum()
	if delay == 0 && w.delayedCount.Load() == 0 {
		return w.target.Write(data)
	}
	if w.delayed == nil {
		w.delayed = make(chan delayedWrite, maxDelayedWriteCount)
		w.delivery.Go(w.deliverWrites)
	}
	w.delayedCount.Add(1)
	w.delayed <- delayedWrite{time.Now().Add(delay), bytes.Clone(data)}
	return len(data), nil
}

func (w *shapedWriter) deliverWrites() {
	for write := range w.delayed {
		time.Sleep(time.Until(write.arrivalTime))
		_, _ = w.target.Write(write.data) // The reader of the other direction sees the failure.
		w.delayedCount.Add(-1)
	}
}

// drain waits for the writes in transit. No write may follow it.
func (w *shapedWriter) drain() {
	if w.delayed != nil {
		close(w.delayed)
		w.delivery.Wait()
	}
}
