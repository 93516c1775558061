package startup

import (
	"cmp"
	"slices"

	"github.com/wistera/lineal/internal/core/placement"
)

// A copy of a single node's disk from before its growth looks like the start of that growth. Two rules tell them apart:
//
//  1. No group spreads to a second node before a quorum of the seeds has joined.
//  2. While its map shows no such group, a started node serves nothing before a quorum of the seeds has answered without a newer map.
//
// Two quorums share a seed, so the copy meets a member: journal/k491-unjoined-seed-revives-old-disk.md.

// SearchResult is what a running node has learned from nodes that its map may lack.
type SearchResult struct {
	// Members holds the IDs and addresses of the nodes of its cluster that have answered.
	Members []placement.Node
	// hasSeedAnswers meets rule 2, and haveSeedsJoined rule 1.
	hasSeedAnswers, haveSeedsJoined bool
}

// listPresentSeeds returns SeedAddresses in their order, without this node, repetitions and the nodes that have left current.
func (s Settings) listPresentSeeds(current *placement.Map) (addresses []string) {
	for _, address := range s.SeedAddresses {
		hasLeft := current.HasPeerAddress(address) && !slices.ContainsFunc(current.Nodes(), func(node placement.Node) bool { return node.PeerAddress == address })
		if address != s.Self.PeerAddress && !hasLeft && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// hasQuorum reports whether most of seeds count, or half with the first. The second case lets a single node grow to three one at a time.
func hasQuorum(seeds []Response, isCounted func(Identity) bool) bool {
	weight := 0
	for index, seed := range seeds {
		if seed.Error == nil && isCounted(seed.Identity) {
			if weight += 2; index == 0 {
				weight++
			}
		}
	}
	return weight > len(seeds) || len(seeds) == 0
}

// evaluateSeeds takes the answers of the seeds, in their order.
func (r *SearchResult) evaluateSeeds(seeds []Response, current *placement.Map, nodeID uint64) {
	isMember := func(seed Identity) bool { return seed.ClusterID == current.ClusterID }
	// A seed may be this node under another host name.
	seeds = slices.DeleteFunc(seeds, func(seed Response) bool { return isMember(seed.Identity) && seed.Identity.NodeID == nodeID })
	r.haveSeedsJoined = hasQuorum(seeds, isMember)
	r.hasSeedAnswers = hasQuorum(seeds, func(seed Identity) bool {
		return isMember(seed) || (seed.ClusterID == "" && seed.FormerClusterID != current.ClusterID)
	})
}

// NeedsSearch reports whether a running node calls SearchCluster.
func NeedsSearch(manager *placement.Manager) bool {
	return manager.AwaitsSeeds() || manager.AwaitsSeedJoins() || !manager.HasControllerContact()
}

// SearchCluster asks the seeds and the nodes in the peer file that current does not list, and one node that it
// does. The only holder of the groups asks all seeds. Peers send their messages to this node's listed address, so only such a request shows a process that
// it was replaced. The error then wraps placement.ErrReplaced. attemptCount selects the listed node.
func (e *Environment) SearchCluster(member Member, current *placement.Map, attemptCount int) (result SearchResult, _ error) {
	self := member.Self
	var seeds []string
	isOnlyHolder, isMapOutdated := current.IsOnlyHolder(self.ID), false
	if isOnlyHolder {
		seeds = e.listPresentSeeds(current)
	}
	addresses := slices.Concat(seeds, slices.DeleteFunc(slices.Concat(e.SeedAddresses, member.PeerRecord.getPeers()), func(address string) bool {
		return address == self.PeerAddress || current.HasPeerAddress(address) || slices.Contains(seeds, address)
	}))
	if peers := slices.DeleteFunc(current.Nodes(), func(node placement.Node) bool { return node.ID == self.ID }); len(peers) > 0 {
		addresses = append(addresses, e.getDialAddress(peers[(int(self.ID)+attemptCount)%len(peers)]))
	}
	responses := e.Send(Request{Kind: KindIdentify, Node: self}, addresses...)
	for index, response := range responses {
		if identity := response.Identity; response.Error == nil && identity.ClusterID == current.ClusterID && identity.NodeID != self.ID {
			result.Members = append(result.Members, placement.Node{ID: identity.NodeID, PeerAddress: addresses[index]})
			// A member whose engine does not run yet states no version.
			_, isListed := current.FindNode(identity.NodeID)
			isMapOutdated = isMapOutdated || !isListed || identity.MapVersion > current.Version
			if identity.MapVersion <= current.Version {
				continue
			}
			// A copy of this directory has the same disk epoch, so only its process reveals it.
			if err := cmp.Or(self.CheckReplacement(identity.Sender), e.checkOtherProcess(current.ClusterID, identity.Sender)); err != nil {
				return result, err
			}
		}
	}
	if isOnlyHolder && !isMapOutdated {
		result.evaluateSeeds(responses[:len(seeds)], current, self.ID)
	}
	return result, nil
}

// ApplyTo must follow the registration of r.Members with the transport.
func (r SearchResult) ApplyTo(manager *placement.Manager) {
	for _, member := range r.Members {
		manager.ExchangeMaps(member.ID)
	}
	if r.hasSeedAnswers {
		manager.ConfirmSeeds(r.haveSeedsJoined)
	}
}
