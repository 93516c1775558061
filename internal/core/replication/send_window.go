package replication

import (
	"slices"
	"time"
)

const (
	// The maximum is below the size at which the transport discards messages.
	minWindowSize = 256 << 10
	maxWindowSize = 16 << 20
	// targetQueueDelay is how long a full window takes to cross the link.
	targetQueueDelay = 500 * time.Millisecond
	// maxTrackedEnvelopeCount bounds the memory for a peer that acknowledges nothing.
	maxTrackedEnvelopeCount = 4096
)

// sendWindow follows the envelopes on one connection to a peer until that acknowledges them. It
// admits about as many bytes as the link has recently carried in a round trip plus targetQueueDelay,
// so that the queue of a slow link stays shorter than the timeouts of the messages that share it.
// An acknowledgement is cumulative, and so also releases the envelopes that were lost.
type sendWindow struct {
	// sequence is that of the last envelope.
	sequence             uint64
	acknowledgedSequence uint64
	inflight             []sentEnvelope
	inflightSize         int
	// deliveredSize is a decaying sum of the acknowledged bytes, as of deliveryTime.
	deliveredSize int
	deliveryTime  time.Duration
}

type sentEnvelope struct {
	sequence uint64
	size     int
	sendTime time.Duration
}

// recordSend notes the size of the envelope with w.sequence.
func (w *sendWindow) recordSend(now time.Duration, size int) {
	if len(w.inflight) == maxTrackedEnvelopeCount {
		last := &w.inflight[len(w.inflight)-1]
		*last = sentEnvelope{w.sequence, last.size + size, now}
	} else {
		w.inflight = append(w.inflight, sentEnvelope{w.sequence, size, now})
	}
	w.inflightSize += size
}

// acknowledge returns the send time of the envelope with sequence, if that was in flight.
func (w *sendWindow) acknowledge(now time.Duration, sequence uint64, minRoundTrip time.Duration) (sendTime time.Duration, wasInflight bool) {
	if sequence > w.sequence {
		// The peer refers to an earlier process of this node.
		return 0, false
	}
	period := minRoundTrip + targetQueueDelay
	w.deliveredSize -= int(int64(w.deliveredSize) * int64(min(now-w.deliveryTime, period)) / int64(period))
	w.acknowledgedSequence, w.deliveryTime = sequence, now
	count := 0
	for ; count < len(w.inflight) && w.inflight[count].sequence <= sequence; count++ {
		envelope := w.inflight[count]
		w.inflightSize -= envelope.size
		// Of an envelope that has taken longer than period, only a part has arrived within it.
		w.deliveredSize += int(int64(envelope.size) * int64(period) / int64(max(now-envelope.sendTime, period)))
		sendTime, wasInflight = envelope.sendTime, envelope.sequence == sequence
	}
	w.inflight = slices.Delete(w.inflight, 0, count)
	return sendTime, wasInflight
}

// getFreeSize returns the unused part of the window. While it is positive, a message of any size may be sent.
func (w *sendWindow) getFreeSize() int {
	return min(max(w.deliveredSize, minWindowSize), maxWindowSize) - w.inflightSize
}

// getOldestAge returns how long the oldest envelope has been in flight.
func (w *sendWindow) getOldestAge(now time.Duration) time.Duration {
	if len(w.inflight) == 0 {
		return 0
	}
	return now - w.inflight[0].sendTime
}

func (w *sendWindow) reset() { *w = sendWindow{sequence: w.sequence} }
