package gateway

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/logread"
)

// A replica serves every device that reaches it, so that a failover costs one handshake. Later
// it asks the leader how many devices that will take, and sends those a Move.
const (
	// SteeringPeriod is the time between two calls of SteerDevices, over which each spreads its moves.
	SteeringPeriod = 500 * time.Millisecond
	// maxSmallStoreSize is the number of devices up to which a store gathers on its leader. A larger
	// one spends little on its further feeds, and spreads its writes over the replicas.
	maxSmallStoreSize = 64
	// One call of SteerDevices examines minExaminedCount connections, and examinedCountPerMove
	// more for each that the previous call has moved. It moves at most maxSteeredCount.
	minExaminedCount, examinedCountPerMove = 512, 16
	maxSteeredCount                        = 1 << 10
	// A device that stays is asked again after steeringRepeatInterval, which doubles up to maxSteeringRepeatCount times.
	steeringRepeatInterval = 30 * time.Second
	maxSteeringRepeatCount = 7
	// The offers of a replica to a device with a long backlog outlast the handshakes of a storm.
	maxReplicaOfferCount, replicaOfferInterval = 8, 2500 * time.Millisecond
	// unsteeredShare is the share of the repeated redirects that a busy node omits, for devices that cannot reach the replicas.
	unsteeredShare = 0.1
)

// URLFilter reports whether a device may be sent to url.
type URLFilter func(url string) bool

// Steering chooses nodes for devices. Its methods return "" for this node, and only those that begin with Request may block.
type Steering interface {
	// RequestReplica returns a replica of the store that has granted a redirect, unless this node is one.
	RequestReplica(storeID string, isAllowed URLFilter) string
	// FindReplicaURL returns any live replica of the store, unless this node is one.
	FindReplicaURL(storeID string, isAllowed URLFilter) string
	// RequestAnyNode returns the URL of another node that has granted a redirect, or "" if there is none.
	// If isAllowed is nil, it also asks the nodes that share their URL with this one.
	RequestAnyNode(storeID string, isAllowed URLFilter) string
	// ListFailoverURLs returns the other nodes in the order in which a device that leaves this one should try them.
	// Without shouldSpill, it has only the store's replicas.
	ListFailoverURLs(storeID string, shouldSpill bool, isAllowed URLFilter) []string
	// GetOwnURL returns the URL of this node.
	GetOwnURL() string
	// FindCatchUpURL returns the node from which a device should read the rest of its
	// backlog, if its next block would wait for laneDelay here.
	FindCatchUpURL(storeID string, laneDelay time.Duration, isAllowed URLFilter) string
	// FindLeaderURL returns the store's leader, which may be this node, or "" if it is unknown.
	FindLeaderURL(storeID string) string
	// FindMoveTarget returns the node that should serve a store's live devices, or the zero value for this one.
	FindMoveTarget(now time.Time, storeID string, isSmall bool) MoveTarget
	// RequestMoves returns the result of GrantMoves on another node, or nil.
	RequestMoves(ctx context.Context, nodeID uint64, requests []MoveRequest) (grantedCounts []int)
}

// MoveTarget is a node that serves a store at a lower cost than this one.
type MoveTarget struct {
	NodeID uint64
	URL    string
	// IsFromReplica means that this node holds the store too.
	IsFromReplica bool
}

// MoveRequest asks a node to take DeviceCount devices of a store, unless it has more than MaxOwnCount of them.
type MoveRequest struct {
	StoreID     string `json:"s"`
	DeviceCount int    `json:"d"`
	MaxOwnCount int    `json:"m"`
}

// deviceSteering is what a device has consented to in its Hello. It is the zero value without Config.Steering.
type deviceSteering struct {
	acceptsRedirect, acceptsOptionalMove, acceptsAnyURL bool
	// mayRedirect applies before the Welcome.
	mayRedirect bool
	// Gateway.mutex guards requestCount and nextTime.
	requestCount uint8
	nextTime     time.Time
	urlHashes    []uint32
}

func (c *connection) recordSteeringConsent(hello *wire.Hello) {
	g := c.gateway
	if g.config.Steering == nil {
		return
	}
	c.steering = deviceSteering{
		acceptsRedirect: hello.GetAcceptsRedirect(), acceptsOptionalMove: hello.GetAcceptsOptionalMove(),
		mayRedirect:   hello.GetAcceptsRedirect() || g.shouldRepeatRedirect(hello),
		acceptsAnyURL: g.config.HasReachableURLs && !hello.GetAcceptsOnlyListedUrls(),
	}
	if hashes := hello.GetUrlHashes(); !c.steering.acceptsAnyURL {
		c.steering.urlHashes = slices.Clone(hashes[:min(len(hashes), wire.MaxURLHashCount)])
	}
}

// checkSteering returns the error that sends a connecting device to a replica of its store.
func (c *connection) checkSteering(hello *wire.Hello) error {
	if c.steering.mayRedirect {
		if url := c.gateway.config.Steering.RequestReplica(hello.GetStoreId(), c.allowsURL); url != "" {
			return &refusal{code: wire.CodeRedirect, reason: "another node holds the store", redirectURL: url}
		}
	}
	return nil
}

// checkBacklog sends a device with a long backlog to a replica even without a grant. Here it would share no
// encoding, and all its blocks would cross a link between nodes: journal/lost-node.md.
func (c *connection) checkBacklog(cursorSeq, headSeq uint64) error {
	if c.steering.mayRedirect && cursorSeq < headSeq && !logread.IsShortBacklog(cursorSeq, headSeq) {
		if url := c.gateway.config.Steering.FindReplicaURL(c.feed.storeID, c.allowsURL); url != "" {
			return &refusal{code: wire.CodeRedirect, reason: "another node holds the backlog", redirectURL: url}
		}
	}
	return nil
}

// offerReplicas delays the long backlog of a device that has declined a redirect, while this node is busy and
// no replica. In a storm, that redirect has only timed out. It returns early if ctx ends, as it does after a move.
func (c *connection) offerReplicas(ctx context.Context) {
	g := c.gateway
	for range maxReplicaOfferCount {
		if !c.steering.acceptsOptionalMove || !g.isCatchUpThrottled() {
			return
		}
		url := g.config.Steering.FindReplicaURL(c.feed.storeID, c.allowsURL)
		if url == "" {
			return
		}
		if c.sendMove(&wire.Move{RedirectUrl: url, IsOptional: true}); sleep(ctx, replicaOfferInterval) != nil {
			return
		}
	}
}

// shouldRepeatRedirect reports whether to steer a device that declines redirects, usually because
// one has failed. Relaying its store costs a large cluster many times what a replica pays.
func (g *Gateway) shouldRepeatRedirect(hello *wire.Hello) bool {
	return hello.GetAcceptsRepeatedRedirect() && g.scheduler.GetEpochLength() >= pacing.BusyEpochLength && rand.Float64() >= unsteeredShare
}

func (c *connection) allowsURL(url string) bool {
	return url != "" && (c.steering.acceptsAnyURL || slices.Contains(c.steering.urlHashes, wire.HashURL(url)))
}

// hasChoice reports whether the device accepts a Move and allows more than one URL.
func (s *deviceSteering) hasChoice() bool {
	return (s.acceptsRedirect || s.acceptsOptionalMove) && (s.acceptsAnyURL || len(s.urlHashes) > 1)
}

// listFailoverURLs returns Welcome.failover_urls.
func (c *connection) listFailoverURLs() []string {
	if !c.steering.acceptsOptionalMove || !c.steering.hasChoice() {
		return nil
	}
	g := c.gateway
	shouldSpill := c.feed.isSmall() && g.MeasureOccupancy().ShouldSpill()
	return append(g.config.Steering.ListFailoverURLs(c.feed.storeID, shouldSpill, c.allowsURL), g.config.Steering.GetOwnURL())
}

// isSmall reports whether the store may spill. Each further node of a large one would relay all its events.
func (f *feed) isSmall() bool {
	f.gateway.mutex.Lock()
	defer f.gateway.mutex.Unlock()
	return f.referenceCount <= maxSmallStoreSize
}

// followsLeader reports whether SteerDevices keeps the device on its store's leader. It requires Gateway.mutex.
func (c *connection) followsLeader() bool {
	return c.steering.hasChoice() && c.feed.referenceCount <= maxSmallStoreSize && c.allowsURL(c.gateway.config.Steering.FindLeaderURL(c.feed.storeID))
}

// storeMove holds the connections of one store that should move to url.
type storeMove struct {
	url         string
	maxOwnCount int
	connections []*connection
}

// SteerDevices moves live devices to the nodes that Steering.FindMoveTarget names, as far as those agree.
// It takes its previous result.
func (g *Gateway) SteerDevices(ctx context.Context, previousCount int) (movedCount int) {
	var calls sync.WaitGroup
	var totalCount atomic.Int64
	for nodeID, moves := range g.planMoves(time.Now(), minExaminedCount+examinedCountPerMove*previousCount) {
		calls.Go(func() {
			requests := make([]MoveRequest, len(moves))
			for index, move := range moves {
				requests[index] = MoveRequest{move.connections[0].feed.storeID, len(move.connections), move.maxOwnCount}
			}
			counts := g.config.Steering.RequestMoves(ctx, nodeID, requests)
			for index, count := range counts[:min(len(counts), len(moves))] {
				move := moves[index]
				g.scheduleMoves(move.connections[:min(count, len(move.connections))], move.url)
				totalCount.Add(int64(count))
			}
		})
	}
	calls.Wait()
	return int(totalCount.Load())
}

// planMoves returns the moves by target node. The order of a map makes each call examine other connections.
func (g *Gateway) planMoves(now time.Time, maxExaminedCount int) map[uint64][]*storeMove {
	movesByNode, movesByFeed := map[uint64][]*storeMove{}, map[*feed]*storeMove{}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	examinedCount, steeredCount := 0, 0
	for c := range g.connections {
		if examinedCount++; examinedCount > maxExaminedCount || steeredCount >= maxSteeredCount {
			break
		}
		if !c.canMove(now) || !c.steering.hasChoice() || now.Before(c.steering.nextTime) || c.catchUp.Load() != nil {
			continue
		}
		f := c.feed
		move := movesByFeed[f]
		if move == nil {
			target := g.config.Steering.FindMoveTarget(now, f.storeID, f.referenceCount <= maxSmallStoreSize)
			if !c.allowsURL(target.URL) {
				continue
			}
			move = &storeMove{url: target.URL, maxOwnCount: math.MaxInt32}
			if target.IsFromReplica {
				move.maxOwnCount = maxSmallStoreSize - f.referenceCount
			}
			movesByFeed[f], movesByNode[target.NodeID] = move, append(movesByNode[target.NodeID], move)
		}
		if c.allowsURL(move.url) {
			move.connections, steeredCount = append(move.connections, c), steeredCount+1
		}
	}
	return movesByNode
}

func (g *Gateway) scheduleMoves(connections []*connection, url string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, c := range connections {
		s := &c.steering
		s.nextTime, s.requestCount = time.Now().Add(steeringRepeatInterval<<s.requestCount), min(s.requestCount+1, maxSteeringRepeatCount)
		g.metrics.steeredDevices.Inc()
		time.AfterFunc(rand.N(SteeringPeriod), func() {
			if !c.isFailed.Load() {
				c.sendMove(&wire.Move{RedirectUrl: url, IsOptional: s.acceptsOptionalMove})
			}
		})
	}
}
