package delivery

import "time"

const (
	// windowSlack covers the time that a device takes to apply and report a block.
	windowSlack   = 30 * time.Millisecond
	maxWindowSize = 16 << 20
	// maxWindowBlockCount bounds the bookkeeping when blocks are small.
	maxWindowBlockCount = 256
	// rateDecay lets the estimate follow a link that slows down, within some blocks.
	rateDecay = 0.9
	// An envelope of several blocks takes up to twice envelopeDuration on the link.
	envelopeDuration = 100 * time.Millisecond
	maxEnvelopeSize  = 256 << 10
	// maxArrivedSize, about one stored block, is the part of the oldest envelope that counts as arrived.
	maxArrivedSize = 80 << 10
)

type sentBlock struct {
	endSeq        uint64
	size          int
	sentAt        time.Time
	deliveredSize int // Window.deliveredSize at sentAt
}

// Window paces the blocks of one catch-up by the device's Progress messages. It
// keeps the link full with little more than its bandwidth-delay product, so that
// heartbeats and offers do not queue behind history. The zero value is ready for use.
type Window struct {
	blocks        []sentBlock
	inFlightSize  int
	deliveredSize int
	bytesPerS     float64
}

// IsOpen reports whether another block may be sent on a link with minRoundTrip.
func (w *Window) IsOpen(minRoundTrip time.Duration) bool {
	if len(w.blocks) < 2 {
		return true
	}
	// The factor 2 lets the window grow until the link, not the window, limits the
	// rate.
	limit := min(w.bytesPerS*(2*minRoundTrip+windowSlack).Seconds(), maxWindowSize)
	return float64(w.inFlightSize-min(w.blocks[0].size, maxArrivedSize)) < limit && len(w.blocks) < maxWindowBlockCount
}

// GetEnvelopeSize returns the size up to which blocks should be sent together. It grows with minRoundTrip,
// because an envelope that is alone on the link shows a rate that includes the round trip.
func (w *Window) GetEnvelopeSize(minRoundTrip time.Duration) int {
	return int(min(w.bytesPerS*(envelopeDuration+min(minRoundTrip, envelopeDuration)).Seconds(), maxEnvelopeSize))
}

// GetRate returns the estimated rate of the link in bytes per second, or 0 before the first Progress.
func (w *Window) GetRate() float64 { return w.bytesPerS }

// RecordSend records a block of size bytes that ends at endSeq.
func (w *Window) RecordSend(now time.Time, endSeq uint64, size int) {
	w.blocks = append(w.blocks, sentBlock{endSeq, size, now, w.deliveredSize})
	w.inFlightSize += size
}

// RecordProgress records that the device has applied the log up to seq, and reports whether that completes a send.
func (w *Window) RecordProgress(now time.Time, seq uint64) (isDelivered bool) {
	for len(w.blocks) > 0 && w.blocks[0].endSeq <= seq {
		block := w.blocks[0]
		w.blocks, isDelivered = w.blocks[1:], true
		w.inFlightSize -= block.size
		w.deliveredSize += block.size
		elapsed := max(now.Sub(block.sentAt), time.Microsecond)
		w.bytesPerS = max(w.bytesPerS*rateDecay, float64(w.deliveredSize-block.deliveredSize)/elapsed.Seconds())
	}
	return isDelivered
}
