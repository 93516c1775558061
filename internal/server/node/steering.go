package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/gateway"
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

const errTakesNoDevices = callError("the node takes no devices")

type peerLane struct {
	delay                   time.Duration
	requestTime, answerTime time.Time
}

// observedLeader is the leader of a partition since startTime, as far as this node knows.
type observedLeader struct {
	nodeID    uint64
	startTime time.Time
}

// steering implements gateway.Steering.
type steering struct {
	*environment
	loop          *loop
	getGateway    func() *gateway.Gateway
	getLaneDelay  procedure[struct{}, time.Duration]
	grantMoves    procedure[grantRequest, []int]
	grantRedirect procedure[grantRequest, bool]
	spillNodes    atomic.Pointer[spillNodes]
	// leaders is indexed by partition.
	leaders atomic.Pointer[map[uint64]observedLeader]
	// avoidanceTime is when this node last avoided leaderships. Only steerPeriodically and its calls use it.
	avoidanceTime time.Time

	mutex sync.Mutex
	lanes map[uint64]*peerLane
	// retryTimes holds, by node ID, when a node that has granted no redirect is asked again.
	retryTimes map[uint64]time.Time
}

func newSteering(b *Backend, getGateway func() *gateway.Gateway) *steering {
	s := &steering{environment: b.environment, loop: b.loop, getGateway: getGateway, lanes: map[uint64]*peerLane{}, retryTimes: map[uint64]time.Time{}}
	s.leaders.Store(&map[uint64]observedLeader{})
	s.getLaneDelay = registerProcedure(b.calls, "get_lane_delay", func(context.Context, struct{}) (time.Duration, error) {
		if s.health.verdict.Load().State.ShedsDevices() || getGateway().MeasureOccupancy().CountSpare() <= 0 {
			// Its idle lane would attract devices.
			return 0, errTakesNoDevices
		}
		return getGateway().Admission().GetDelay(admission.ClassCatchUp), nil
	})
	s.grantMoves = registerProcedure(b.calls, "grant_moves", func(_ context.Context, request grantRequest) ([]int, error) {
		if verdict := s.health.verdict.Load(); verdict.State != health.Healthy || verdict.AvoidsLeadership {
			return nil, nil
		}
		return getGateway().GrantMoves(request.Moves, s.takesSmallStores(request.Occupancy, getGateway().MeasureOccupancy())), nil
	})
	s.grantRedirect = registerProcedure(b.calls, "grant_redirect", func(_ context.Context, request grantRequest) (bool, error) {
		if s.health.verdict.Load().State.ShedsDevices() {
			return false, errTakesNoDevices
		}
		return getGateway().GrantRedirect(request.StoreID, request.Occupancy, s.takesSmallStores(request.Occupancy, getGateway().MeasureOccupancy()))
	})
	return s
}

// steerPeriodically runs until the node stops.
func (s *steering) steerPeriodically() {
	for movedCount := 0; !s.config.DisablesSteering && s.sleep(gateway.SteeringPeriod); {
		leaderIDs, err := runOnLoop(s.ctx, s.loop, func(time.Time) map[uint64]uint64 { return s.loop.engine.Relay.ListLeaders() })
		if err == nil {
			s.recordLeaders(time.Now(), leaderIDs)
			movedCount = s.getGateway().SteerDevices(s.ctx, movedCount)
		}
	}
}

func (s *steering) recordLeaders(now time.Time, leaderIDs map[uint64]uint64) {
	if s.health.verdict.Load().AvoidsLeadership {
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
func (s *steering) listTargets(storeID string) []placement.Node {
	current := s.placement.Load()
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
func (s *steering) listOtherTargets(storeID string, isAllowed gateway.URLFilter) []placement.Node {
	return slices.DeleteFunc(s.listTargets(storeID), func(member placement.Node) bool { return s.isOwnURL(member) || !isAllowed(member.URL) })
}

// isOwnURL also holds for the nodes that share a load balancer with this one.
func (s *steering) isOwnURL(member placement.Node) bool {
	return member.ID == s.config.NodeID || member.URL == s.GetOwnURL()
}

func (s *steering) GetOwnURL() string { return strings.TrimRight(s.config.URL, "/") }

// omitSilentNodes keeps all nodes if all are silent, as they are for a node that is cut off itself.
func (s *steering) omitSilentNodes(nodes []placement.Node) []placement.Node {
	silentPeers := s.health.verdict.Load().SilentPeers
	if live := slices.DeleteFunc(slices.Clone(nodes), func(member placement.Node) bool { return slices.Contains(silentPeers, member.ID) }); len(live) > 0 {
		return live
	}
	return nodes
}

// listLiveTargets returns the result of listOtherTargets without silent nodes, in random order.
func (s *steering) listLiveTargets(storeID string, isAllowed gateway.URLFilter) []placement.Node {
	targets := s.omitSilentNodes(s.listOtherTargets(storeID, isAllowed))
	rand.Shuffle(len(targets), func(first, second int) { targets[first], targets[second] = targets[second], targets[first] })
	return targets
}

func (s *steering) FindLeaderURL(storeID string) string {
	current := s.placement.Load()
	leader, _ := current.FindNode((*s.leaders.Load())[current.FindPartition(storeID)].nodeID)
	return strings.TrimRight(leader.URL, "/")
}

func (s *steering) FindMoveTarget(now time.Time, storeID string, isSmall bool) (target gateway.MoveTarget) {
	current := s.placement.Load()
	partition := current.FindPartition(storeID)
	leader, isReplica := (*s.leaders.Load())[partition], current.IsSettledOn(partition, s.config.NodeID)
	settleDuration := leaderSettleDuration
	if now.Sub(s.avoidanceTime) < returnDuration {
		settleDuration = slowSettleDuration
	}
	if leader.nodeID == 0 || leader.nodeID == s.config.NodeID || now.Sub(leader.startTime) < settleDuration || (isReplica && !isSmall) {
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

func (s *steering) RequestMoves(ctx context.Context, nodeID uint64, requests []gateway.MoveRequest) []int {
	counts, _ := s.grantMoves(ctx, nodeID, grantRequest{Occupancy: s.getGateway().MeasureOccupancy(), Moves: requests}) // After an error the devices stay.
	return counts
}

func (s *steering) FindCatchUpURL(storeID string, laneDelay time.Duration, isAllowed gateway.URLFilter) string {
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
func (s *steering) lookUpLaneDelay(nodeID uint64) (delay time.Duration, isKnown bool) {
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
			if answer, err := s.getLaneDelay(s.ctx, nodeID, struct{}{}); err == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				lane.delay, lane.answerTime = answer, time.Now()
			}
		}()
	}
	return lane.delay, time.Since(lane.answerTime) < 2*laneDelayRefreshInterval
}
