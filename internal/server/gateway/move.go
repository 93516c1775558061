package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	moveRepeatInterval = 5 * time.Second
	// refusalPeriod is the least time for which a refused device is remembered. It outlasts
	// the device's attempts at other nodes that do not answer.
	refusalPeriod = time.Minute
	// maxRefusalCount bounds the devices that are refused in one refusalPeriod.
	maxRefusalCount = 1 << 17
)

// shedding is the state of a node that sends its devices to others. It refuses each
// device once. One that returns has found no other node, and a slow node is better than none.
type shedding struct {
	isActive atomic.Bool

	mutex sync.Mutex
	// refused and previous hold the hashed IDs from the period that began at startTime, and from the one before.
	refused, previous map[uint64]struct{}
	startTime         time.Time
}

// recordRefusal reports whether a device is to be refused.
func (s *shedding) recordRefusal(now time.Time, storeID, clientID string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refused == nil || now.Sub(s.startTime) >= refusalPeriod {
		s.refused, s.previous, s.startTime = map[uint64]struct{}{}, s.refused, now
	}
	key := xxh3.HashStringSeed(clientID, xxh3.HashString(storeID))
	_, wasRefused := s.refused[key]
	if _, wasRefusedEarlier := s.previous[key]; wasRefused || wasRefusedEarlier || len(s.refused) >= maxRefusalCount {
		return false
	}
	s.refused[key] = struct{}{}
	return true
}

// MeasureOccupancy returns ConnectionCount, and whether less than a tenth of the limit is free.
func (g *Gateway) MeasureOccupancy() (count int, isFull bool) {
	count = g.ConnectionCount()
	return count, 10*count > 9*g.config.MaxConnectionCount
}

// SetShedding makes the gateway send connecting devices to other nodes, or ends that.
func (g *Gateway) SetShedding(isActive bool) {
	if s := &g.shedding; s.isActive.Swap(isActive) && !isActive {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.refused, s.previous = nil, nil
	}
}

// checkShedding returns the error that sends a connecting device to another node, or else when it may be moved.
func (c *connection) checkShedding(hello *wire.Hello) (moveTime time.Time, err error) {
	s, now := &c.gateway.shedding, time.Now()
	switch {
	case !s.isActive.Load():
		return now, nil
	case s.recordRefusal(now, hello.GetStoreId(), c.clientID):
		return now, &refusal{code: wire.CodeRedirect, reason: "the node is degraded; connect to another", redirectURL: c.findOtherURL(hello.GetStoreId())}
	}
	return now.Add(refusalPeriod), nil
}

// allowMoves must follow the Welcome.
func (c *connection) allowMoves(moveTime time.Time) {
	c.gateway.mutex.Lock()
	defer c.gateway.mutex.Unlock()
	c.moveTime = moveTime
}

func (c *connection) findOtherURL(storeID string) string {
	if !c.isSteerable {
		return ""
	}
	return c.gateway.config.Steering.FindOtherURL(storeID)
}

// MoveDevices asks at most maxCount devices to use another node, and returns their number.
func (g *Gateway) MoveDevices(maxCount int) int {
	moved := g.selectMovableConnections(time.Now(), maxCount)
	for _, c := range moved {
		c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Move{Move: &wire.Move{RedirectUrl: c.findOtherURL(c.feed.storeID)}}})
	}
	return len(moved)
}

func (g *Gateway) selectMovableConnections(now time.Time, maxCount int) (selected []*connection) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for c := range g.connections {
		if len(selected) >= maxCount {
			break
		}
		if !c.moveTime.IsZero() && !now.Before(c.moveTime) && !c.isFailed.Load() {
			c.moveTime, selected = now.Add(moveRepeatInterval), append(selected, c)
		}
	}
	return selected
}
