package health

import (
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
)

const (
	// paddingSize is the size of a bandwidth test. TCP's slow start needs paddingRoundTripCount round trips for it.
	paddingSize           = 256 << 10
	paddingRoundTripCount = 6
	// The pause after a test is testPauseFactor times its duration, and at least minTestPause.
	testPauseFactor = 16
	minTestPause    = 5 * time.Second
	testTimeout     = 30 * time.Second
)

var padding = make([]byte, paddingSize)

// bandwidthTest times paddingSize bytes in one direction of a link.
type bandwidthTest struct {
	// While isRunning, the request of startTime has no answer. The next test does not start before nextTime.
	startTime, nextTime time.Duration
	isRunning           bool
	// Until expiryTime, duration is that of the last finished test.
	duration, expiryTime time.Duration
}

// startBandwidthTests tests the neighbors whose links are free and due.
func (m *Monitor) startBandwidthTests(tested direction) {
	for _, neighbor := range m.listReachableNeighbors() {
		test := &neighbor.transfers.tests[tested]
		if m.now < test.nextTime || neighbor.transfers.getBlockedDuration(m.now) > 0 || !m.isUsable(neighbor) {
			continue
		}
		test.startTime, test.nextTime, test.isRunning = m.now, m.now+testTimeout, true
		request := &peerwire.TransferProbe{RequestTimeNs: int64(m.now)}
		if tested == outbound {
			request.Padding = padding
		}
		m.config.Node.SendTransferProbe(neighbor.nodeID, request)
	}
}

func (m *Monitor) answerBandwidthTest(from uint64, request *peerwire.TransferProbe) {
	answer := &peerwire.TransferProbe{EchoTimeNs: request.GetRequestTimeNs()}
	if len(request.GetPadding()) == 0 {
		answer.Padding = padding
	}
	m.config.Node.SendTransferProbe(from, answer)
}

func (m *Monitor) finishBandwidthTest(l *link, answer *peerwire.TransferProbe) {
	test := &l.transfers.tests[outbound]
	if len(answer.GetPadding()) > 0 {
		test = &l.transfers.tests[inbound]
	}
	if test.isRunning && time.Duration(answer.GetEchoTimeNs()) == test.startTime {
		test.duration, test.isRunning = m.now-test.startTime, false
		test.nextTime = m.now + max(minTestPause, testPauseFactor*test.duration)
		test.expiryTime = test.nextTime + noticeLifetime
	}
}

// getTestDelay returns the part of the running or last test of l that its distance does not explain, or 0.
func (m *Monitor) getTestDelay(l *link, tested direction) time.Duration {
	var duration time.Duration
	if test := &l.transfers.tests[tested]; test.isRunning && m.now < test.nextTime {
		duration = m.now - test.startTime
	} else if m.now < test.expiryTime {
		duration = test.duration
	}
	return max(duration-paddingRoundTripCount*l.roundTrips.baseline, 0)
}
