package gateway

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
)

// No node sends a device to another for its own benefit without a grant from that node.
// journal/lost-node.md has the reasons and the measurements.
const (
	// The handshakes of moves use about a tenth of the target's processors, and those of redirects their assured share.
	moveRatePerCore, redirectRatePerCore = 100, 250
	maxFullRateEpochLength               = 8 * time.Millisecond
	// Grants leave a reserveDivisor-th of the connection limit to the devices that have no node.
	reserveDivisor = 20
	// A store with more than largeStoreShare devices on one replica has so many events that each node
	// that relays it costs its leader more than a device does.
	largeStoreShare = maxSmallStoreSize / 2
	// The rest of a replica set accepts minSpillCount devices of a lost node at once, and has room for a spillDivisor-th of its limit.
	minSpillCount, spillDivisor = 1000, 4
	// Beyond its limit, a node holds a surplusDivisor-th more connections, up to maxSurplusCount, until it has redirected them.
	maxSurplusCount, surplusDivisor = 768, 8
)

// Occupancy is a node's number of devices and HTTP readers, and its limit on them.
type Occupancy struct {
	Count int `json:"c"`
	Limit int `json:"l"`
}

// ShouldSpill reports whether the node has too many devices for the rest of its replica set to take them alone.
func (o Occupancy) ShouldSpill() bool { return o.Count > min(minSpillCount, o.Limit/spillDivisor) }

// IsFull reports whether the node accepts no further device.
func (o Occupancy) IsFull() bool { return o.Count >= o.Limit }

// CountSpare returns the number of devices that the node takes from others that could serve them.
func (o Occupancy) CountSpare() int { return o.Limit - o.Limit/reserveDivisor - o.Count }

// MeasureOccupancy omits the connections whose Hello is not accepted yet.
func (g *Gateway) MeasureOccupancy() Occupancy {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.measureOccupancy()
}

// measureOccupancy requires g.mutex.
func (g *Gateway) measureOccupancy() Occupancy {
	return Occupancy{g.deviceCount + g.httpReaderCount, g.config.MaxConnectionCount}
}

// CountDevices returns ConnectionCount, and whether less than a tenth of the limit is free.
func (g *Gateway) CountDevices() (count int, isFull bool) {
	count = g.ConnectionCount()
	return count, 10*count > 9*g.config.MaxConnectionCount
}

func (g *Gateway) newLimitError() error {
	return fmt.Errorf("%w of %d connections", ErrConnectionLimit, g.config.MaxConnectionCount)
}

// checkSocketCount bounds the connections including those before their Hello. It requires g.mutex.
func (g *Gateway) checkSocketCount() error {
	limit := g.config.MaxConnectionCount
	if len(g.connections)+g.httpReaderCount >= limit+min(limit/surplusDivisor, maxSurplusCount) && !g.anonymous.evictOldest() {
		return g.newLimitError()
	}
	return nil
}

// countAsDevice adds the connection to the node's Occupancy, or returns the error that sends it to a node with room.
func (c *connection) countAsDevice(hello *wire.Hello) error {
	g := c.gateway
	g.mutex.Lock()
	if c.isDevice = !g.measureOccupancy().IsFull(); c.isDevice {
		g.deviceCount++
	}
	g.mutex.Unlock()
	if c.isDevice {
		return nil
	}
	if g.config.Steering == nil {
		return g.newLimitError()
	}
	redirect := &refusal{code: wire.CodeRedirect, reason: g.newLimitError().Error() + "; connect to another"}
	if hello.GetAcceptsRedirect() || hello.GetAcceptsRepeatedRedirect() {
		redirect.redirectURL = g.config.Steering.RequestAnyNode(hello.GetStoreId(), c.allowsURL)
	}
	// A device that chooses its next node itself, as through a load balancer, need not wait either if one has room.
	if redirect.redirectURL == "" && g.config.Steering.RequestAnyNode(hello.GetStoreId(), nil) == "" {
		return g.newLimitError()
	}
	return redirect
}

// grantRates pace the handshakes that other nodes cause.
type grantRates struct{ moves, redirects *rate.Limiter }

func newGrantRates(coreCount int) grantRates {
	burst := moveRatePerCore * coreCount
	return grantRates{rate.NewLimiter(rate.Limit(moveRatePerCore*coreCount), burst), rate.NewLimiter(rate.Limit(redirectRatePerCore*coreCount), burst)}
}

// GrantRedirect reports whether this node takes a device of a store that is connecting to a node with the occupancy
// source. Without takesSmallStores, it takes only those of a store that has many here. An error means that it takes none.
func (g *Gateway) GrantRedirect(storeID string, source Occupancy, takesSmallStores bool) (bool, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch own := g.measureOccupancy(); {
	case g.isDraining:
		return false, errDraining
	case own.IsFull():
		return false, g.newLimitError()
	case g.countStoreDevices(storeID) > largeStoreShare:
		return true, nil
	default:
		return takesSmallStores && (own.CountSpare() > 0 || source.IsFull()) && g.grants.redirects.Allow(), nil
	}
}

// countStoreDevices requires g.mutex.
func (g *Gateway) countStoreDevices(storeID string) int {
	if f := g.feeds[storeID]; f != nil {
		return f.referenceCount
	}
	return 0
}

// getMoveTokenCount slows the moves to a node by its load. They save less than they cost for the first minutes.
func getMoveTokenCount(epochLength time.Duration) int {
	return max(int(epochLength/maxFullRateEpochLength), 1)
}

// GrantMoves returns how many devices of each request this node takes now. The result may be
// shorter than requests. takesSmallStores is as for GrantRedirect.
func (g *Gateway) GrantMoves(requests []MoveRequest, takesSmallStores bool) (grantedCounts []int) {
	// A lane that readers would leave has no capacity for optional handshakes.
	if admission.GetMoveProbability(g.admission.GetDelay(admission.ClassCatchUp), 0) > 0 {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	tokenCount := getMoveTokenCount(g.scheduler.GetEpochLength())
	spareCount := min(g.measureOccupancy().CountSpare(), int(g.grants.moves.Tokens())/tokenCount)
	for _, request := range requests {
		if spareCount <= 0 || g.isDraining {
			break
		}
		count := min(request.DeviceCount, spareCount)
		if ownCount := g.countStoreDevices(request.StoreID); ownCount > request.MaxOwnCount || (!takesSmallStores && ownCount <= largeStoreShare) {
			count = 0
		}
		g.grants.moves.ReserveN(time.Now(), count*tokenCount)
		grantedCounts, spareCount = append(grantedCounts, count), spareCount-count
	}
	return grantedCounts
}
