package syncstate

import (
	"math"
	"time"
)

// A reducer's loop up to distantSeq cannot be interrupted unless it accesses the view. So the reducer is
// first timed with values that approach distantSeq.
const (
	firstSeqOffset = 1 << 11
	// Each value exceeds the last by the factor at which such a loop would take targetRunDuration, within these bounds.
	minGrowthFactor, maxGrowthFactor = 16, 1024
	targetRunDuration                = time.Second
	// A run is slow beyond minSlowDuration plus slowFactor times the duration for the next Seq.
	minSlowDuration = time.Millisecond
	slowFactor      = 4
	// The shortest of measurementCount runs counts, because any can be preempted.
	measurementCount = 3
	// One check is skipped for each durationPerSkip of a slow run, which bounds the average cost.
	durationPerSkip = 100 * time.Microsecond
)

// loopGuard detects a reducer whose duration grows with Seq. A false alarm only widens versions.
type loopGuard struct {
	// skipCount is the number of further checks that repeat the last result.
	skipCount int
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
		return shortest
	}
	limit := minSlowDuration
	for offset := uint64(firstSeqOffset); offset < distantSeq/2; {
		duration := measureDuration(seq+offset, limit)
		if duration > limit && limit == minSlowDuration {
			limit += slowFactor * measureDuration(seq+1, 0)
		}
		if duration > limit {
			g.skipCount = int(duration / durationPerSkip)
			return true
		}
		offset = (seq + offset) * uint64(min(max(targetRunDuration/max(duration, 1), minGrowthFactor), maxGrowthFactor))
	}
	return false
}
