package replication

import (
	"time"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// link measures the two connections to a peer, and acknowledges the peer's own.
type link struct {
	live, bulk sendWindow
	// The received sequence numbers are the highest of the peer's current process. The live one arrived at receiveTime.
	receivedSequence, receivedBulkSequence uint64
	receiveTime                            time.Duration
	// roundTrips holds the last two samples. All three are 0 without a sample.
	roundTrips   [2]time.Duration
	minRoundTrip time.Duration
}

// getRoundTrip ignores a single slow sample.
func (l *link) getRoundTrip() time.Duration { return min(l.roundTrips[0], l.roundTrips[1]) }

// getQueueDelay returns how much longer than a round trip a live envelope has been in flight.
func (l *link) getQueueDelay(now time.Duration) time.Duration {
	return max(l.live.getOldestAge(now)-l.getRoundTrip(), 0)
}

func (l *link) fillHeader(now time.Duration, envelope *replicationpb.Envelope) {
	l.live.sequence++
	envelope.Sequence = l.live.sequence
	envelope.ReceivedSequence, envelope.ReceivedBulkSequence = l.receivedSequence, l.receivedBulkSequence
	envelope.AcknowledgementDelayMs = uint32((now - l.receiveTime).Milliseconds())
}

// receiveHeader handles the newest envelope of the peer.
func (l *link) receiveHeader(now time.Duration, envelope *replicationpb.Envelope, isRestart bool) {
	if isRestart {
		l.live.reset()
		l.bulk.reset()
		*l = link{live: l.live, bulk: l.bulk}
	}
	l.receivedSequence, l.receiveTime = envelope.Sequence, now
	l.bulk.acknowledge(now, envelope.ReceivedBulkSequence, l.minRoundTrip)
	if sendTime, wasInflight := l.live.acknowledge(now, envelope.ReceivedSequence, l.minRoundTrip); wasInflight {
		roundTrip := max(now-sendTime-time.Duration(envelope.AcknowledgementDelayMs)*time.Millisecond, 1)
		l.roundTrips = [2]time.Duration{roundTrip, l.roundTrips[0]}
		if l.minRoundTrip == 0 || roundTrip < l.minRoundTrip {
			l.minRoundTrip = roundTrip
		}
	}
}

// sendBulkEnvelope sends chunks, which may be empty, over the bulk connection, and returns the envelope's size.
func (t *peerTable) sendBulkEnvelope(p *peer, chunks ...*replicationpb.SnapshotChunk) int {
	window := &p.link.bulk
	window.sequence++
	data := encodeEnvelope(&replicationpb.Envelope{Version: formatVersion, Incarnation: t.host.generations.getOwnGeneration(), BulkSequence: window.sequence, SnapshotChunks: chunks})
	window.recordSend(t.host.now, len(data))
	t.host.output.Envelopes = append(t.host.output.Envelopes, Envelope{To: p.nodeID, Data: data, IsBulk: true})
	return len(data)
}
