// Package steering chooses the node for a device: the leader of a small store, a replica with spare
// capacity, or another node while this one is full or unhealthy. The target grants each move.
package steering

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	// laneDelayRefreshInterval is the age at which a peer is asked for its lane delay
	// again. At twice that age, its answer no longer counts.
	laneDelayRefreshInterval = 500 * time.Millisecond
	// leaderSettleDuration is how long a node must have led before devices follow it. It outlasts the
	// reconnects after a failure, and the controller's next plan for the leaders.
	leaderSettleDuration = 5 * time.Second
	// A node that has given up its leaderships usually gets them back within returnDuration of its
	// recovery. Until then, its devices follow only a leader that has lasted for slowSettleDuration.
	returnDuration, slowSettleDuration = 20 * time.Second, time.Minute
)

const errTakesNoDevices = backend.UnavailableError("the node takes no devices")

type peerLane struct {
	delay                   time.Duration
	requestTime, answerTime time.Time
}

// observedLeader is the leader of a partition since startTime, as far as this node knows.
type observedLeader struct {
	nodeID    uint64
	startTime time.Time
}

// Steering implements gateway.Steering.
type Steering struct {
	env           *nodeenv.Environment
	loop          nodeenv.Loop
	getGateway    func() *gateway.Gateway
	getLaneDelay  rpc.Procedure[struct{}, time.Duration]
	grantMoves    rpc.Procedure[grantRequest, []int]
	grantRedirect rpc.Procedure[grantRequest, bool]
	spillNodes    atomic.Pointer[spillNodes]
	// leaders is indexed by partition.
	leaders atomic.Pointer[map[uint64]observedLeader]
	// avoidanceTime is when this node last avoided leaderships. Only SteerPeriodically and its calls use it.
	avoidanceTime time.Time

	mutex sync.Mutex
	lanes map[uint64]*peerLane
	// retryTimes holds, by node ID, when a node that has granted no redirect is asked again.
	retryTimes map[uint64]time.Time
}

// New answers the steering of peers from then on, whether or not this node steers.
func New(loop nodeenv.Loop, calls *rpc.Calls, getGateway func() *gateway.Gateway) *Steering {
	s := &Steering{env: loop.Environment(), loop: loop, getGateway: getGateway, lanes: map[uint64]*peerLane{}, retryTimes: map[uint64]time.Time{}}
	s.leaders.Store(&map[uint64]observedLeader{})
	s.getLaneDelay = rpc.Register(calls, "get_lane_delay", func(context.Context, struct{}) (time.Duration, error) {
		if s.env.Health.GetVerdict().State.ShedsDevices() || getGateway().MeasureOccupancy().CountSpare() <= 0 {
			// Its idle lane would attract devices.
			return 0, errTakesNoDevices
		}
		return getGateway().Admission().GetDelay(admission.ClassCatchUp), nil
	})
	s.grantMoves = rpc.Register(calls, "grant_moves", func(_ context.Context, request grantRequest) ([]int, error) {
		if verdict := s.env.Health.GetVerdict(); verdict.State != health.Healthy || verdict.AvoidsLeadership {
			return nil, nil
		}
		return getGateway().GrantMoves(request.Moves, s.takesSmallStores(request.Occupancy, getGateway().MeasureOccupancy())), nil
	})
	s.grantRedirect = rpc.Register(calls, "grant_redirect", func(_ context.Context, request grantRequest) (bool, error) {
		if s.env.Health.GetVerdict().State.ShedsDevices() {
			return false, errTakesNoDevices
		}
		return getGateway().GrantRedirect(request.StoreID, request.Occupancy, s.takesSmallStores(request.Occupancy, getGateway().MeasureOccupancy()))
	})
	return s
}

// SteerPeriodically runs until the node stops.
func (s *Steering) SteerPeriodically() {
	for movedCount := 0; s.env.Sleep(gateway.SteeringPeriod); {
		leaderIDs, err := nodeenv.RunOnLoop(s.env.Context, s.loop, func(_ time.Time, core *engine.Engine) map[uint64]uint64 { return core.Relay.ListLeaders() })
		if err == nil {
			s.recordLeaders(time.Now(), leaderIDs)
			movedCount = s.getGateway().SteerDevices(s.env.Context, movedCount)
		}
	}
}

func (s *Steering) recordLeaders(now time.Time, leaderIDs map[uint64]uint64) {
	if s.env.Health.GetVerdict().AvoidsLeadership {
		s.avoidanceTime = now
	}
	previous, leaders := *s.leaders.Load(), make(map[uint64]observedLeader, len(leaderIDs))
	for partition, nodeID := range leaderIDs {
		if leaders[partition] = previous[partition]; previous[partition].nodeID != nodeID {
			leaders[partition] = observedLeader{nodeID, now}
		}
	}
	s.leaders.Store(&leaders)
}

// listTargets returns the active replicas of a store, this node included.
func (s *Steering) listTargets(storeID string) []placement.Node {
	current := s.env.Placement.Load()
	var targets []placement.Node
	for _, nodeID := range current.Replicas(current.FindPartition(storeID)) {
		if member, _ := current.FindNode(nodeID); member.State == placement.NodeActive {
			member.URL = strings.TrimRight(member.URL, "/")
			targets = append(targets, member)
		}
	}
	return targets
}

// listOtherTargets returns those of listTargets to which a device may be sent from here.
func (s *Steering) listOtherTargets(storeID string, isAllowed gateway.URLFilter) []placement.Node {
	return slices.DeleteFunc(s.listTargets(storeID), func(member placement.Node) bool { return s.isOwnURL(member) || !isAllowed(member.URL) })
}

// isOwnURL also holds for the nodes that share a load balancer with this one.
func (s *Steering) isOwnURL(member placement.Node) bool {
	return member.ID == s.env.NodeID || member.URL == s.GetOwnURL()
}

func (s *Steering) GetOwnURL() string { return strings.TrimRight(s.env.URL, "/") }

// omitSilentNodes keeps all nodes if all are silent, as they are for a node that is cut off itself.
func (s *Steering) omitSilentNodes(nodes []placement.Node) []placement.Node {
	silentPeers := s.env.Health.GetVerdict().SilentPeers
	if live := slices.DeleteFunc(slices.Clone(nodes), func(member placement.Node) bool { return slices.Contains(silentPeers, member.ID) }); len(live) > 0 {
		return live
	}
	return nodes
}

// listLiveTargets returns the result of listOtherTargets without silent nodes, in random order.
func (s *Steering) listLiveTargets(storeID string, isAllowed gateway.URLFilter) []placement.Node {
	targets := s.omitSilentNodes(s.listOtherTargets(storeID, isAllowed))
	rand.Shuffle(len(targets), func(first, second int) { targets[first], targets[second] = targets[second], targets[first] })
	return targets
}

func (s *Steering) FindLeaderURL(storeID string) string {
	current := s.env.Placement.Load()
	leader, _ := current.FindNode((*s.leaders.Load())[current.FindPartition(storeID)].nodeID)
	return strings.TrimRight(leader.URL, "/")
}

func (s *Steering) FindMoveTarget(now time.Time, storeID string, isSmall bool) (target gateway.MoveTarget) {
	current := s.env.Placement.Load()
	partition := current.FindPartition(storeID)
	leader, isReplica := (*s.leaders.Load())[partition], current.IsSettledOn(partition, s.env.NodeID)
	settleDuration := leaderSettleDuration
	if now.Sub(s.avoidanceTime) < returnDuration {
		settleDuration = slowSettleDuration
	}
	if leader.nodeID == 0 || leader.nodeID == s.env.NodeID || now.Sub(leader.startTime) < settleDuration || (isReplica && !isSmall) {
		return target
	}
	targets := s.listLiveTargets(storeID, func(string) bool { return true })
	if isSmall {
		targets = slices.DeleteFunc(targets, func(member placement.Node) bool { return member.ID != leader.nodeID })
	}
	if len(targets) == 0 {
		return target
	}
	return gateway.MoveTarget{NodeID: targets[0].ID, URL: targets[0].URL, IsFromReplica: isReplica}
}

func (s *Steering) RequestMoves(ctx context.Context, nodeID uint64, requests []gateway.MoveRequest) []int {
	counts, _ := s.grantMoves(ctx, nodeID, grantRequest{Occupancy: s.getGateway().MeasureOccupancy(), Moves: requests}) // After an error the devices stay.
	return counts
}

func (s *Steering) FindCatchUpURL(storeID string, laneDelay time.Duration, isAllowed gateway.URLFilter) string {
	if admission.GetMoveProbability(laneDelay, 0) == 0 {
		return ""
	}
	targets := s.listOtherTargets(storeID, isAllowed)
	if len(targets) == 0 {
		return ""
	}
	target := targets[rand.IntN(len(targets))]
	if otherDelay, isKnown := s.lookUpLaneDelay(target.ID); isKnown && rand.Float64() < admission.GetMoveProbability(laneDelay, otherDelay) {
		return target.URL
	}
	return ""
}

// lookUpLaneDelay returns a peer's latest answer, and asks again in the background.
func (s *Steering) lookUpLaneDelay(nodeID uint64) (delay time.Duration, isKnown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lane := s.lanes[nodeID]
	if lane == nil {
		lane = &peerLane{}
		s.lanes[nodeID] = lane
	}
	if time.Since(lane.requestTime) >= laneDelayRefreshInterval {
		lane.requestTime = time.Now()
		go func() {
			if answer, err := s.getLaneDelay(s.env.Context, nodeID, struct{}{}); err == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				lane.delay, lane.answerTime = answer, time.Now()
			}
		}()
	}
	return lane.delay, time.Since(lane.answerTime) < 2*laneDelayRefreshInterval
}
