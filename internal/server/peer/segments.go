package peer

import (
	"net"
	"sync"

	"github.com/wistera/lineal/internal/server/rawsocket"
)

// segmentCounter follows the TCP counters of a sender's current connection.
type segmentCounter struct {
	mutex                         sync.Mutex
	connection                    net.Conn
	sentCount, retransmittedCount uint32
}

func (c *segmentCounter) setConnection(connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connection, c.sentCount, c.retransmittedCount = connection, 0, 0
}

// TakeSegmentCounts returns the TCP segments that live messages to a peer have taken since
// the previous call, and how many of them were retransmissions.
func (t *Transport) TakeSegmentCounts(nodeID uint64) (sentCount, retransmittedCount uint32) {
	c := &t.getSender(senderKey{nodeID, ClassLive}).segments
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sentTotal, retransmittedTotal := rawsocket.CountSegments(c.connection); sentTotal > 0 {
		sentCount, retransmittedCount = sentTotal-c.sentCount, retransmittedTotal-c.retransmittedCount
		c.sentCount, c.retransmittedCount = sentTotal, retransmittedTotal
	}
	return sentCount, retransmittedCount
}
