package admission

import "time"

const (
	// minMoveDelay is the lane delay at which a reader gets about 5 Mbit/s. Below it,
	// the lane is no worse than a mobile link.
	minMoveDelay = 100 * time.Millisecond
	// moveMargin keeps readers from moving back and forth between similar lanes.
	moveMargin = 1.25
	// moveTimeConstant is long beside the age of another lane's delay, because
	// several nodes may send their readers to it at once.
	moveTimeConstant = 5 * time.Second
)

// GetMoveProbability returns the probability with which a reader should leave a lane
// with ownDelay for one with otherDelay, instead of waiting for its next block.
func GetMoveProbability(ownDelay, otherDelay time.Duration) float64 {
	gain := (ownDelay - minMoveDelay).Seconds() - moveMargin*otherDelay.Seconds()
	return min(max(gain/moveTimeConstant.Seconds(), 0), 0.5)
}
