package syncstate

import "time"

const (
	// An answer to an offer waits behind an upload, and slowLinkWindowSize bytes take 4 s at 0.5 Mbit/s.
	minWindowSize      = 64 << 10
	slowLinkWindowSize = 256 << 10
	// A link may have more in flight if it has just resolved as much within windowPeriod.
	maxWindowSize = 512 << 10
	windowPeriod  = 500 * time.Millisecond
	// A chain that ends after stallDuration without a resolution leaves a window of stalledWindowSize.
	// The cluster may lack bandwidth, and would lose its leader to the next upload of all backlogs.
	stallDuration     = 3 * time.Second
	stalledWindowSize = 4 << 10
	maxReportedWait   = time.Minute
)

// uploadWindow is the number of bytes in flight at which a connection stops pushing.
// It grows with the resolved bytes. The zero value is ready.
type uploadWindow struct {
	// growth is the size above minWindowSize, and is negative after a stall.
	growth, periodSize, previousPeriodSize int
	periodStartTime                        time.Time
	// waitStartTime is since when events are in flight without a resolution, over all chains and connections, or zero.
	waitStartTime time.Time
	isStalled     bool
}

func (w *uploadWindow) recordResolution(size int) {
	w.growth += size
	w.periodSize += size
	w.recordOutcome()
}

func (w *uploadWindow) recordOutcome() {
	w.waitStartTime, w.isStalled = time.Time{}, false
}

// getWaitMs returns Push.WaitMs for a new chain.
func (w *uploadWindow) getWaitMs(now time.Time) uint32 {
	if w.waitStartTime.IsZero() || now.Sub(w.waitStartTime) < stallDuration {
		return 0
	}
	return uint32(min(now.Sub(w.waitStartTime), maxReportedWait).Milliseconds())
}

// recordWait notes that events are in flight at now.
func (w *uploadWindow) recordWait(now time.Time) {
	if w.waitStartTime.IsZero() {
		w.waitStartTime = now
	}
	w.isStalled = now.Sub(w.waitStartTime) >= stallDuration
}

func (w *uploadWindow) recordChainEnd() {
	if w.isStalled {
		w.growth = stalledWindowSize - minWindowSize
	}
}

// newSuccessor returns the window of the next connection, which keeps a reduction and the wait.
func (w *uploadWindow) newSuccessor() uploadWindow {
	return uploadWindow{growth: min(w.growth, 0), waitStartTime: w.waitStartTime}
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
	return min(max(min(minWindowSize+w.growth, slowLinkWindowSize), w.periodSize, w.previousPeriodSize), maxWindowSize)
}
