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
		return now, &refusal{code: wire.CodeRedirect, reason: "the node is degraded; connect to another", redirectURL: c.findOtherURL(hello.GetStoreId(), c.gateway.MeasureOccupancy().ShouldSpill())}
	}
	return now.Add(refusalPeriod), nil
}

// allowMoves must follow the Welcome.
func (c *connection) allowMoves(moveTime time.Time) {
	c.gateway.mutex.Lock()
	defer c.gateway.mutex.Unlock()
	c.moveTime = moveTime
}

func (c *connection) findOtherURL(storeID string, shouldSpill bool) string {
	if !c.steering.acceptsRedirect {
		return ""
	}
	if urls := c.gateway.config.Steering.ListFailoverURLs(storeID, shouldSpill, c.allowsURL); len(urls) > 0 {
		return urls[0]
	}
	return ""
}

// MoveDevices asks at most maxCount devices to use another node, and returns their number.
func (g *Gateway) MoveDevices(maxCount int) int {
	return g.moveDevices(maxCount, g.MeasureOccupancy().ShouldSpill(), func(*connection) bool { return true })
}

// BalanceDevices is like MoveDevices, but counts and skips the devices that follow their store's leader.
func (g *Gateway) BalanceDevices(maxCount int) int {
	return g.moveDevices(maxCount, false, func(c *connection) bool { return !c.followsLeader() })
}

func (g *Gateway) moveDevices(maxCount int, shouldSpill bool, shouldMove func(*connection) bool) int {
	moved := g.selectMovableConnections(time.Now(), maxCount, shouldMove)
	for _, c := range moved {
		c.sendMove(&wire.Move{RedirectUrl: c.findOtherURL(c.feed.storeID, shouldSpill && c.feed.isSmall())})
	}
	return len(moved)
}

func (c *connection) sendMove(move *wire.Move) {
	c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Move{Move: move}})
}

// canMove requires Gateway.mutex.
func (c *connection) canMove(now time.Time) bool {
	return !c.moveTime.IsZero() && !now.Before(c.moveTime) && !c.isFailed.Load()
}

func (g *Gateway) selectMovableConnections(now time.Time, maxCount int, shouldMove func(*connection) bool) (selected []*connection) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for c := range g.connections {
		if maxCount <= 0 {
			break
		}
		if c.canMove(now) {
			if maxCount--; shouldMove(c) {
				c.moveTime, selected = now.Add(moveRepeatInterval), append(selected, c)
			}
		}
	}
	return selected
}
