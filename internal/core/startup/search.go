package startup

import (
	"cmp"
	"slices"

	"github.com/wistera/lineal/internal/core/placement"
)

// SearchResult is what a running node has learned from nodes that its map may lack.
type SearchResult struct {
	// Members holds the IDs and addresses of the nodes of its cluster that have answered.
	Members []placement.Node
}

// NeedsSearch reports whether a running node calls SearchCluster.
func NeedsSearch(manager *placement.Manager) bool {
	return manager.AwaitsSeeds() || !manager.HasControllerContact()
}

// SearchCluster asks the seeds and the nodes in the peer file that current does not list, and one node that it
// does. The only holder of the groups asks them all, because a newer node may have taken a listed address.
// Peers send their messages to this node's listed address, so only such a request shows a process that
// it was replaced. The error then wraps placement.ErrReplaced. attemptCount selects the listed node.
func (e *Environment) SearchCluster(member Member, current *placement.Map, attemptCount int) (result SearchResult, _ error) {
	self := member.Self
	isOnlyHolder := current.IsOnlyHolder(self.ID)
	addresses := slices.DeleteFunc(slices.Concat(e.SeedAddresses, member.PeerRecord.getPeers()), func(address string) bool {
		return address == self.PeerAddress || (current.HasPeerAddress(address) && !isOnlyHolder)
	})
	if peers := slices.DeleteFunc(current.Nodes(), func(node placement.Node) bool { return node.ID == self.ID }); len(peers) > 0 {
		addresses = append(addresses, e.getDialAddress(peers[(int(self.ID)+attemptCount)%len(peers)]))
	}
	for index, response := range e.Send(Request{Kind: KindIdentify, Node: self}, addresses...) {
		if identity := response.Identity; response.Error == nil && identity.ClusterID == current.ClusterID && identity.NodeID != self.ID {
			result.Members = append(result.Members, placement.Node{ID: identity.NodeID, PeerAddress: addresses[index]})
			if identity.MapVersion <= current.Version {
				continue
			}
			// A copy of this directory has the same disk epoch, so only its process reveals it.
			if err := cmp.Or(self.CheckReplacement(identity.Sender), e.checkOtherProcess(current.ClusterID, identity.Sender)); err != nil {
				return result, err
			}
		}
	}
	return result, nil
}

// ApplyTo must follow the registration of r.Members with the transport.
func (r SearchResult) ApplyTo(manager *placement.Manager) {
	for _, member := range r.Members {
		manager.ExchangeMaps(member.ID)
	}
}
