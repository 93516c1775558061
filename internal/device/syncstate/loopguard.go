package syncstate

import (
	"cmp"
	"math"
	"time"
)

// A reducer's loop up to distantSeq cannot be interrupted unless it accesses the view. So the reducer is
// first timed with values that approach distantSeq.
const (
	// Each value exceeds the last by the factor at which maxLoopDepth nested loops would take targetRunDuration.
	maxLoopDepth      = 4
	targetRunDuration = time.Second
	minGrowthFactor   = 2
	// Below smallSeqLimit, even an exponential duration can still be short, so each value is only smallSeqStep higher.
	smallSeqLimit, smallSeqStep = 128, 4
	// Noise can hide an increase of a duration divided by noiseDivisor.
	noiseDivisor = 16
	// A run is slow beyond minSlowDuration plus slowFactor times the duration for the next Seq.
	minSlowDuration = time.Millisecond
	slowFactor      = 4
	// The shortest of measurementCount runs counts, because any can be preempted.
	measurementCount = 3
	// One check is skipped for each durationPerSkip of a slow run, which bounds the average cost.
	durationPerSkip = 100 * time.Microsecond
	// A push takes no further event after this much timing, which blocks the device. Its response starts the next push.
	maxPushTimingDuration = 250 * time.Millisecond
	// Neither an atomic group nor the answer to an offer can be split. After this much timing, their other versions are widened.
	maxTimingDuration = time.Second
)

// loopGuard detects a reducer whose duration grows with Seq. A false alarm only widens versions.
type loopGuard struct {
	// skipCount is the number of further checks that repeat the last result.
	skipCount int
	// totalDuration is the sum of the measurements for the current push or answer to an offer.
	totalDuration time.Duration
	// Nothing is timed until lastUntimed is resolved.
	lastUntimed *pendingEvent
}

// isExhausted reports whether versions must be widened without a probe.
func (g *loopGuard) isExhausted() bool {
	return g.totalDuration >= maxTimingDuration || (g.lastUntimed != nil && g.lastUntimed.outcome == nil)
}

// stopTimingIfLate exempts backlog once maxTimingDuration is spent, because each later answer would be late too.
func (g *loopGuard) stopTimingIfLate(backlog []*pendingEvent) {
	if g.totalDuration >= maxTimingDuration {
		g.lastUntimed = backlog[len(backlog)-1]
	}
}

// detectLoop reports whether reduce must not be called with distantSeq. seq is the predicted Seq.
func (g *loopGuard) detectLoop(getTime func() time.Time, seq uint64, reduce func(seq uint64)) bool {
	if getTime == nil {
		return false
	}
	if g.skipCount > 0 {
		g.skipCount--
		return true
	}
	measureDuration := func(seq uint64, limit time.Duration) time.Duration {
		shortest := time.Duration(math.MaxInt64)
		for count := 0; count < measurementCount && shortest > limit; count++ {
			startTime := getTime()
			reduce(seq)
			shortest = min(shortest, getTime().Sub(startTime))
		}
		g.totalDuration += shortest
		return shortest
	}
	seq++
	baseDuration := measureDuration(seq, minSlowDuration)
	limit := minSlowDuration + slowFactor*baseDuration
	for seq = chooseNextSeq(seq, baseDuration, 0); seq < distantSeq; {
		duration := measureDuration(seq, limit)
		if duration > limit {
			g.skipCount = int(duration / durationPerSkip)
			return true
		}
		seq = chooseNextSeq(seq, duration, baseDuration)
	}
	return false
}

// chooseNextSeq follows a run with seq that took duration, of which constantDuration does not depend on seq.
func chooseNextSeq(seq uint64, duration, constantDuration time.Duration) uint64 {
	if seq < smallSeqLimit {
		return seq + smallSeqStep
	}
	// A coarse clock reports 0 for a run of up to minSlowDuration.
	duration = cmp.Or(duration, minSlowDuration)
	loopDuration := max(duration-constantDuration, duration/noiseDivisor, min(duration, minSlowDuration), 1)
	factor := max(math.Pow(float64(targetRunDuration)/float64(loopDuration), 1.0/maxLoopDepth), minGrowthFactor)
	return uint64(math.Ceil(float64(seq) * factor))
}
