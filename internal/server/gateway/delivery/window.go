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
	// rate. The oldest block is not counted, because part of it has already arrived.
	limit := min(w.bytesPerS*(2*minRoundTrip+windowSlack).Seconds(), maxWindowSize)
	return float64(w.inFlightSize-w.blocks[0].size) < limit && len(w.blocks) < maxWindowBlockCount
}

// GetRate returns the estimated rate of the link in bytes per second, or 0 before the first Progress.
func (w *Window) GetRate() float64 { return w.bytesPerS }

// RecordSend records a block of size bytes that ends at endSeq.
func (w *Window) RecordSend(now time.Time, endSeq uint64, size int) {
	w.blocks = append(w.blocks, sentBlock{endSeq, size, now, w.deliveredSize})
	w.inFlightSize += size
}

// RecordProgress records that the device has applied the log up to seq.
func (w *Window) RecordProgress(now time.Time, seq uint64) {
	for len(w.blocks) > 0 && w.blocks[0].endSeq <= seq {
		block := w.blocks[0]
		w.blocks = w.blocks[1:]
		w.inFlightSize -= block.size
		w.deliveredSize += block.size
		elapsed := max(now.Sub(block.sentAt), time.Microsecond)
		w.bytesPerS = max(w.bytesPerS*rateDecay, float64(w.deliveredSize-block.deliveredSize)/elapsed.Seconds())
	}
}
