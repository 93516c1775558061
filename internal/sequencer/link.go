package sequencer

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// defaultRoundTrip stands in until a link is measured.
const defaultRoundTrip = 100 * time.Millisecond

// link is what the sequencer knows of a client's responsiveness. It is kept by
// client ID, so that reconnecting does not clear a penalty.
type link struct {
	clientID   string
	roundTrip  time.Duration // smoothed
	isMeasured bool
	// missCount counts the timeouts since the client's last commit, the first of
	// which was at firstMissTime.
	missCount       int
	firstMissTime   time.Time
	admissionTime   time.Time // the client enters the queue no earlier
	supersededCount int
	activeTime      time.Time
}

func (l *link) setInitialRoundTrip(roundTrip time.Duration) {
	if !l.isMeasured && roundTrip > 0 {
		l.roundTrip, l.isMeasured = roundTrip, true
	}
}

func (l *link) addSample(sample time.Duration) {
	l.setInitialRoundTrip(sample)
	// The cap keeps one stall from reclassifying a fast link.
	l.roundTrip += (min(sample, 3*l.roundTrip+defaultRoundTrip) - l.roundTrip) / 8
}

func (l *link) recordMiss(now time.Time) {
	if l.missCount == 0 {
		l.firstMissTime = now
	}
	l.missCount++
}

func (l *link) recordProgress() { l.missCount, l.supersededCount = 0, 0 }

// growTimeout doubles timeout for each miss, up to limit.
func (l *link) growTimeout(timeout, limit time.Duration) time.Duration {
	return min(timeout<<min(l.missCount, 8), limit)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

type linkTable struct {
	byClientID map[string]*link
	median     time.Duration
	medianTime time.Time
}

func (t *linkTable) getLink(now time.Time, clientID string) *link {
	found := t.byClientID[clientID]
	if found == nil {
		found = &link{clientID: strings.Clone(clientID), roundTrip: defaultRoundTrip}
		t.byClientID[found.clientID] = found
	}
	found.activeTime = now
	return found
}

func (t *linkTable) removeIdleLinks(cutoff time.Time) {
	maps.DeleteFunc(t.byClientID, func(_ string, l *link) bool {
		return l.activeTime.Before(cutoff) && l.admissionTime.Before(cutoff)
	})
}

// getMedianRoundTrip is at most a second old.
func (t *linkTable) getMedianRoundTrip(now time.Time) time.Duration {
	if now.Sub(t.medianTime) >= time.Second && len(t.byClientID) > 0 {
		roundTrips := make([]time.Duration, 0, len(t.byClientID))
		for _, l := range t.byClientID {
			roundTrips = append(roundTrips, l.roundTrip)
		}
		slices.Sort(roundTrips)
		t.median, t.medianTime = roundTrips[(len(roundTrips)-1)/2], now
	}
	return t.median
}
