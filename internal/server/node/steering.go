package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/gateway/admission"
)

// laneDelayRefreshInterval is the age at which a peer is asked for its lane delay
// again. At twice that age, its answer no longer counts.
const laneDelayRefreshInterval = 500 * time.Millisecond

type peerLane struct {
	delay                   time.Duration
	requestTime, answerTime time.Time
}

// steering implements gateway.Steering. It spreads a store's devices over its replicas.
type steering struct {
	*environment
	getLaneDelay procedure[struct{}, time.Duration]

	mutex sync.Mutex
	lanes map[uint64]*peerLane
}

func newSteering(env *environment, calls *peerCalls, getOwnLaneDelay func() time.Duration) *steering {
	getLaneDelay := registerProcedure(calls, "get_lane_delay", func(context.Context, struct{}) (time.Duration, error) {
		if env.health.verdict.Load().State.ShedsDevices() {
			// Its idle lane would attract devices.
			return 0, callError("the node sheds its devices")
		}
		return getOwnLaneDelay(), nil
	})
	return &steering{environment: env, getLaneDelay: getLaneDelay, lanes: map[uint64]*peerLane{}}
}

// listTargets returns the active replicas of a store, this node included.
func (s *steering) listTargets(storeID string) []placement.Node {
	current := s.placement.Load()
	var targets []placement.Node
	for _, nodeID := range current.Replicas(current.FindPartition(storeID)) {
		if member, _ := current.FindNode(nodeID); member.State == placement.NodeActive {
			targets = append(targets, member)
		}
	}
	return targets
}

// isOwnURL also holds for the nodes that share a load balancer with this one.
func (s *steering) isOwnURL(member placement.Node) bool {
	return member.ID == s.config.NodeID || member.URL == s.config.URL
}

func (s *steering) FindReplicaURL(storeID string) string {
	if slices.ContainsFunc(s.listTargets(storeID), s.isOwnURL) {
		return ""
	}
	return s.FindOtherURL(storeID)
}

func (s *steering) FindOtherURL(storeID string) string {
	targets := slices.DeleteFunc(s.listTargets(storeID), s.isOwnURL)
	if len(targets) == 0 {
		return ""
	}
	// A node that is cut off itself finds all its peers silent, and still names one.
	silentPeers := s.health.verdict.Load().SilentPeers
	isSilent := func(member placement.Node) bool { return slices.Contains(silentPeers, member.ID) }
	if liveTargets := slices.DeleteFunc(slices.Clone(targets), isSilent); len(liveTargets) > 0 {
		targets = liveTargets
	}
	return targets[rand.IntN(len(targets))].URL
}

func (s *steering) FindCatchUpURL(storeID string, laneDelay time.Duration) string {
	if admission.GetMoveProbability(laneDelay, 0) == 0 {
		return ""
	}
	targets := slices.DeleteFunc(s.listTargets(storeID), s.isOwnURL)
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
