package syncstate

import "time"

const (
	// An answer to an offer waits behind an upload, and slowLinkWindowSize bytes take 4 s at 0.5 Mbit/s.
	minWindowSize      = 64 << 10
	slowLinkWindowSize = 256 << 10
	// A link may have more in flight if it has just resolved as much within windowPeriod.
	maxWindowSize = 512 << 10
	windowPeriod  = 500 * time.Millisecond
)

// uploadWindow is the number of unresolved bytes at which a connection stops pushing.
// It grows with the resolved bytes. The zero value is ready.
type uploadWindow struct {
	resolvedSize, periodSize, previousPeriodSize int
	periodStartTime                              time.Time
}

func (w *uploadWindow) recordResolution(size int) {
	w.resolvedSize += size
	w.periodSize += size
}

func (w *uploadWindow) advancePeriod(now time.Time) {
	elapsed := now.Sub(w.periodStartTime)
	if elapsed.Abs() < windowPeriod {
		return
	}
	if w.previousPeriodSize = 0; elapsed.Abs() < 2*windowPeriod {
		w.previousPeriodSize = w.periodSize
	}
	w.periodSize, w.periodStartTime = 0, now
}

func (w *uploadWindow) getSize() int {
	return min(max(min(minWindowSize+w.resolvedSize, slowLinkWindowSize), w.periodSize, w.previousPeriodSize), maxWindowSize)
}
