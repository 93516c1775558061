package steering

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/gateway"
)

// The rest of a replica set has neither the room nor the processors for all devices of a lost node.
// They spill to nodes of other sets, which relay their stores: journal/lost-node.md.
const (
	// spillNodeCount gives each about a second of handshakes. More would each add a busy peer to the stores' leaders.
	spillNodeCount = 16
	// A replica gets about a replicaShareDivisor-th of the stores of a spill node, because it also takes over leaderships and large stores.
	replicaShareDivisor = 4
	// maxFailoverURLCount leaves a device two further choices. Then it uses its app's URLs.
	maxFailoverURLCount = 3
	// A connecting device waits for at most maxGrantCallCount calls and grantTimeout, before it dials a second node.
	maxGrantCallCount, grantTimeout = 4, 500 * time.Millisecond
	// A node is asked for a redirect again after deniedRetryDelay, or after failedRetryDelay if it takes no devices or has not answered.
	deniedRetryDelay, failedRetryDelay = 200 * time.Millisecond, 2 * time.Second
)

// spillNodes holds the nodes of other sets that take this node's devices, for one map.
type spillNodes struct {
	current *placement.Map
	nodes   []placement.Node
}

// chooseSpillNodes returns the next nodes on a ring, so that each is chosen by about as many others.
// It omits those that may fail together with nodeID, unless there are no others.
func chooseSpillNodes(current *placement.Map, nodeID uint64) []placement.Node {
	ring, neighborhood := current.Nodes(), current.ListNeighborhood(nodeID)
	ownIndex := slices.IndexFunc(ring, func(member placement.Node) bool { return member.ID == nodeID })
	if ownIndex < 0 {
		return nil
	}
	chosen := slices.DeleteFunc(slices.Concat(ring[ownIndex+1:], ring[:ownIndex]), func(member placement.Node) bool {
		// With one replica, the neighborhood is the whole cluster.
		return member.State != placement.NodeActive || (current.ReplicaCount > 1 && slices.Contains(neighborhood, member))
	})
	sharesDomain := func(member placement.Node) bool {
		return member.FailureDomain != "" && member.FailureDomain == ring[ownIndex].FailureDomain
	}
	if others := slices.DeleteFunc(slices.Clone(chosen), sharesDomain); len(others) > 0 {
		chosen = others
	}
	return chosen[:min(len(chosen), spillNodeCount)]
}

// appendTargets adds those of nodes that targets lacks and to which a device may be sent from here.
func (s *Steering) appendTargets(targets, nodes []placement.Node, isAllowed gateway.URLFilter) []placement.Node {
	for _, member := range nodes {
		member.URL = strings.TrimRight(member.URL, "/")
		if !s.isOwnURL(member) && isAllowed(member.URL) && !slices.ContainsFunc(targets, func(target placement.Node) bool { return target.ID == member.ID }) {
			targets = append(targets, member)
		}
	}
	return targets
}

func (s *Steering) listSpillNodes() []placement.Node {
	current, cached := s.env.Placement.Load(), s.spillNodes.Load()
	if cached == nil || cached.current != current {
		cached = &spillNodes{current, chooseSpillNodes(current, s.env.NodeID)}
		s.spillNodes.Store(cached)
	}
	return cached.nodes
}

// sortForStore gives all devices of a store the same order, so that they share a subscription wherever they go.
// The first replicaCount nodes come first for fewer stores.
func sortForStore(nodes []placement.Node, replicaCount int, storeID string) {
	ranks := make(map[uint64]uint64, len(nodes))
	for index, member := range nodes {
		if ranks[member.ID] = xxh3.HashStringSeed(storeID, member.ID); index >= replicaCount {
			ranks[member.ID] /= replicaShareDivisor
		}
	}
	slices.SortFunc(nodes, func(first, second placement.Node) int { return cmp.Compare(ranks[first.ID], ranks[second.ID]) })
}

func (s *Steering) ListFailoverURLs(storeID string, shouldSpill bool, isAllowed gateway.URLFilter) (urls []string) {
	targets := s.listLiveTargets(storeID, isAllowed)
	if replicaCount := len(targets); shouldSpill {
		if targets = s.appendTargets(targets, s.listSpillNodes(), isAllowed); len(targets) > replicaCount {
			sortForStore(targets, replicaCount, storeID)
			targets = targets[:min(len(targets), maxFailoverURLCount)]
		}
	}
	for _, member := range targets {
		if !slices.Contains(urls, member.URL) {
			urls = append(urls, member.URL)
		}
	}
	return urls
}

// RequestReplica takes the first answer, because a set that has lost a node is asked for each of its devices.
func (s *Steering) RequestReplica(storeID string, isAllowed gateway.URLFilter) string {
	if slices.ContainsFunc(s.listTargets(storeID), s.isOwnURL) {
		return ""
	}
	return s.requestRedirect(storeID, s.listLiveTargets(storeID, isAllowed), false)
}

// FindReplicaURL prefers those that have not just failed to grant a redirect.
func (s *Steering) FindReplicaURL(storeID string, isAllowed gateway.URLFilter) string {
	targets := s.listLiveTargets(storeID, isAllowed)
	if len(targets) == 0 || slices.ContainsFunc(s.listTargets(storeID), s.isOwnURL) {
		return ""
	}
	return targets[max(slices.IndexFunc(targets, func(target placement.Node) bool { return s.mayAsk(target.ID) }), 0)].URL
}

// RequestAnyNode asks the replicas, then the spill nodes, and then all others.
func (s *Steering) RequestAnyNode(storeID string, isAllowed gateway.URLFilter) string {
	spill, others := slices.Clone(s.listSpillNodes()), s.env.Placement.Load().Nodes()
	sortForStore(spill, 0, storeID)
	rand.Shuffle(len(others), func(first, second int) { others[first], others[second] = others[second], others[first] })
	others = slices.DeleteFunc(others, func(member placement.Node) bool { return member.State != placement.NodeActive })
	if isAllowed == nil {
		others = slices.DeleteFunc(others, func(member placement.Node) bool { return member.ID == s.env.NodeID })
		return s.requestRedirect(storeID, s.omitSilentNodes(others), true)
	}
	targets := s.appendTargets(s.listLiveTargets(storeID, isAllowed), append(spill, others...), isAllowed)
	return s.requestRedirect(storeID, s.omitSilentNodes(targets), true)
}

// requestRedirect returns the URL of the first of targets that takes a device, or "". Only if isFull does it continue after a denial.
func (s *Steering) requestRedirect(storeID string, targets []placement.Node, isFull bool) string {
	if len(targets) == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(s.env.Context, grantTimeout+s.env.Health.GetVerdict().TimeoutExtension/4)
	defer cancel()
	request, callCount := grantRequest{Occupancy: s.getGateway().MeasureOccupancy(), StoreID: storeID}, 0
	for _, target := range targets {
		if callCount == maxGrantCallCount || ctx.Err() != nil {
			break
		}
		if !s.mayAsk(target.ID) {
			continue
		}
		callCount++
		switch isGranted, err := s.grantRedirect(ctx, target.ID, request); {
		case isGranted:
			return target.URL
		case err != nil:
			s.skipNode(target.ID, failedRetryDelay)
		case isFull:
			s.skipNode(target.ID, deniedRetryDelay)
		default:
			return ""
		}
	}
	return ""
}

func (s *Steering) mayAsk(nodeID uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().After(s.retryTimes[nodeID])
}

func (s *Steering) skipNode(nodeID uint64, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retryTimes[nodeID] = time.Now().Add(duration)
}

// grantRequest asks a node to take devices from one with Occupancy: those of Moves, or one that is connecting to StoreID.
type grantRequest struct {
	Occupancy gateway.Occupancy     `json:"o"`
	StoreID   string                `json:"s,omitempty"`
	Moves     []gateway.MoveRequest `json:"m,omitempty"`
}

// takesSmallStores reports whether the health of this node and of its set permits a grant for any store. While
// the set lacks a node, the others do its work as leaders, and devices that followed them would soon move again.
func (s *Steering) takesSmallStores(source, own gateway.Occupancy) bool {
	verdict := s.env.Health.GetVerdict()
	lacksNode := len(verdict.SilentPeers)+len(verdict.DegradedPeers)+verdict.SurplusDeviceCount > 0
	return source.IsFull() || (verdict.State == health.Healthy && (!lacksNode || !own.ShouldSpill() || source.CountSpare() <= 0))
}
