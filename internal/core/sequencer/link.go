package sequencer

import (
	"math"
	"strings"
	"time"
)

const (
	// defaultRoundTrip stands in until a link is measured.
	defaultRoundTrip = 100 * time.Millisecond
	sampleLifetime   = time.Second
	smoothingPeriod  = 5 * time.Second
	// A sample counts as at least minSample, and as within maxSampleRatio of the average.
	minSample      = 10 * time.Millisecond
	maxSampleRatio = 3.0
	// An answer is costly if it takes minAnswerCost beyond the link's fastest round trip, as for a long replay or upload.
	minAnswerCost = 500 * time.Millisecond
)

// link is what the sequencer knows of a client's responsiveness. It is kept by
// client ID, so that reconnecting does not clear a penalty.
type link struct {
	clientID     string
	origin       Origin        // of the client's latest chain
	nodeID       uint64        // of the client's latest connection
	roundTrip    time.Duration // the average; see addSample
	minRoundTrip time.Duration
	isMeasured   bool
	// isConnected reports that the connection origin is open.
	isConnected bool
	sample      time.Duration // the latest round trip, measured at sampleTime
	// answerCost is the shorter of the last two round trips that did not overlap. One stall cannot raise it.
	answerCost time.Duration
	// answeredSize is the replay size of the chain at its latest answer, and uploadSize the size of that answer.
	answeredSize, uploadSize int
	sampleTime               time.Time
	// missCount counts the timeouts since the client's last commit.
	missCount     int
	missTime      time.Time     // see recordMiss
	admissionTime time.Time     // the client gets a turn no earlier
	delay         time.Duration // scratch space of getSlowThreshold
	activeTime    time.Time
	turnUsage     turnUsage
	wasRejected   bool // since the client's last commit
	hasPushed     bool
	// interruptedWait is that of the client's last chain that ended with events.
	interruptedWait waitProgress
}

// setNode discards the measurements of a client that has moved. They include the delay of
// its previous node, which it has often left for being slow. Its penalties stay.
func (l *link) setNode(nodeID uint64) {
	if l.nodeID != nodeID {
		l.nodeID, l.isMeasured, l.sample, l.answerCost, l.sampleTime = nodeID, false, 0, 0, time.Time{}
	}
}

// transferLink leaves the chain of the previous connection a copy of l. That may be a slow
// clone, whose timeout would never grow beside the answers and commits of a fast one.
func (t *chainTable) transferLink(l *link, to Origin) {
	if previous := t.byOrigin[l.origin]; l.origin != to && previous != nil && previous.link == l {
		previous.link = new(*l)
	}
	l.origin, l.isConnected = to, true
}

func (c *chain) recordDisconnect() {
	if c.link.origin == c.origin {
		c.link.isConnected = false
	}
}

func (l *link) setInitialRoundTrip(roundTrip time.Duration) {
	switch {
	case roundTrip <= 0:
	case l.isMeasured:
		l.minRoundTrip = min(l.minRoundTrip, roundTrip)
	default:
		l.roundTrip, l.minRoundTrip, l.isMeasured = roundTrip, roundTrip, true
	}
}

// addSample updates a geometric mean, which a stall or a short common delay hardly moves.
func (l *link) addSample(now time.Time, sample time.Duration) {
	l.setInitialRoundTrip(sample)
	// Weighting by time keeps a burst of answers from outweighing the past.
	weight := min(float64(now.Sub(l.sampleTime))/float64(smoothingPeriod), 0.25)
	ratio := float64(max(sample, minSample)) / float64(l.roundTrip)
	l.roundTrip = scaleDuration(l.roundTrip, math.Pow(min(max(ratio, 1/maxSampleRatio), maxSampleRatio), weight))
	if l.answerCost = min(l.answerCost, sample); !now.Add(-sample).Before(l.sampleTime) {
		l.answerCost = min(sample, l.sample)
	}
	l.sample, l.sampleTime = sample, now
}

// getUsualDelay is the average, unless the answers have become costly, which that would take a minute to follow.
func (l *link) getUsualDelay() time.Duration {
	if l.isCostly(l.answerCost) {
		return max(l.roundTrip, l.answerCost)
	}
	return l.roundTrip
}

func (l *link) isCostly(delay time.Duration) bool { return delay-l.minRoundTrip >= minAnswerCost }

// estimateRoundTrip predicts the next round trip. The latest one predicts it
// better than the average does, as long as it is recent.
func (l *link) estimateRoundTrip(now time.Time) time.Duration {
	if now.Sub(l.sampleTime) < max(sampleLifetime, 2*l.sample) {
		return l.sample
	}
	return l.roundTrip
}

func (l *link) recordProgress() { l.missCount, l.wasRejected = 0, false }

// recordMiss counts an offer that was not answered within timeout. If that was less than
// the link's known round trip, the device is not at fault, and its wait does not start again.
func (l *link) recordMiss(now time.Time, timeout time.Duration) {
	if timeout >= l.getUsualDelay() || l.hasRepeatedTimeouts() {
		l.missTime = now
	}
	l.missCount++
}

// hasRepeatedTimeouts reports whether the client has had more timeouts in a row than a poor link explains.
func (l *link) hasRepeatedTimeouts() bool { return l.missCount > toleratedMissCount }

// growTimeout doubles timeout for each miss, up to limit.
func (l *link) growTimeout(timeout, limit time.Duration) time.Duration {
	return min(timeout<<min(l.missCount, 8), limit)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// linkTable holds the links by client ID.
type linkTable map[string]*link

func (t linkTable) getLink(now time.Time, clientID string) *link {
	found := t[clientID]
	if found == nil {
		found = &link{clientID: strings.Clone(clientID), roundTrip: defaultRoundTrip}
		t[found.clientID] = found
	}
	found.activeTime = now
	return found
}
