// Package cadence holds what a leader's proposals and a gateway's flushes must agree
// on, so that an event waits for only one of them. It has no state.
package cadence

import "time"

const (
	// MaxHiddenDelay trades a depot's latency against its socket writes; see journal/fan-out.md.
	MaxHiddenDelay = 10 * time.Millisecond
	// MaxTypicalRoundTrip caps the samples of an average, which a few stalled links would dominate.
	MaxTypicalRoundTrip = 200 * time.Millisecond

	roundTripDivisor = 4
)

// GetHiddenDelay returns the delay that devices with a typical roundTrip hardly notice.
func GetHiddenDelay(roundTrip time.Duration) time.Duration {
	return min(roundTrip/roundTripDivisor, MaxHiddenDelay)
}
