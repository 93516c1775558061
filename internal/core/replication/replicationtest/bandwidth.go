package replicationtest

import (
	"time"

	"github.com/wistera/lineal/internal/core/replication"
)

// progressInterval is how often the transport reports a partly received envelope.
const progressInterval = 100 * time.Millisecond

type connectionKey struct {
	from   uint64
	isBulk bool
}

// reserveConnection returns the time until the last byte of envelope has reached n, at n.ReceiveRate.
func (n *Node) reserveConnection(from uint64, envelope replication.Envelope) time.Duration {
	if n.ReceiveRate == 0 {
		return 0
	}
	key, now := connectionKey{from, envelope.IsBulk}, n.cluster.now
	startDelay := max(n.idleTimes[key]-now, 0)
	endDelay := startDelay + time.Duration(len(envelope.Data))*time.Second/time.Duration(n.ReceiveRate)
	n.idleTimes[key] = now + endDelay
	n.ReceivedSize += len(envelope.Data)
	for delay := startDelay + progressInterval; delay < endDelay && !envelope.IsBulk; delay += progressInterval {
		n.schedule(delay, func() { n.Host.ReportPartialEnvelope(n.Now(), from) })
	}
	return endDelay
}

// GetQueueDelay returns how long a live envelope to n would now wait, on the connection with the longest queue.
func (n *Node) GetQueueDelay() (longest time.Duration) {
	for key, idleTime := range n.idleTimes {
		if !key.isBulk {
			longest = max(longest, idleTime-n.cluster.now)
		}
	}
	return longest
}
