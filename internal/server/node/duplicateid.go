package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

// The map exposes a second process with a node's ID only if a controller runs, and if that process gets the
// map. Peers send it to the listed address. So these checks use requests, which are answered on their own connection.

// listedAddressCheckInterval applies while no controller answers.
const listedAddressCheckInterval = time.Second

// hasDuplicateAt reports whether another process answers at address as the node that own describes.
// If both IDs are configured, the operator has stated that they are the same node.
func (m *Membership) hasDuplicateAt(ctx context.Context, own startup.Identity, address string) bool {
	answer, err := m.identifyPeer(ctx, address, own.ClusterID)
	return err == nil && own.SharesCluster(answer) && answer.NodeID == own.NodeID && answer.Incarnation != own.Incarnation &&
		(own.HasAssignedID || answer.HasAssignedID)
}

// checkListedAddress fails if another process has this node's ID at listedAddress.
func (m *Membership) checkListedAddress(ctx context.Context, own startup.Identity, listedAddress string) error {
	if listedAddress == "" || m.config.PeerAddress == "" || listedAddress == m.config.PeerAddress || !m.hasDuplicateAt(ctx, own, listedAddress) {
		return nil
	}
	return fmt.Errorf("data directory %s: %w: node %d runs on it at %s", m.config.DataDirectory, placement.ErrReplaced, own.NodeID, listedAddress)
}

// watchListedAddress repeats checkListedAddress while no controller answers, with the map of each peer in turn.
func (m *Membership) watchListedAddress() {
	for peerIndex := int(m.config.NodeID); m.sleep(listedAddressCheckInterval); peerIndex++ {
		hasContact, err := runOnLoop(m.ctx, m.loop, func(time.Time) bool { return m.loop.engine.Manager.HasControllerContact() })
		if err != nil || hasContact {
			continue
		}
		own, err := m.describeIdentity(m.ctx)
		if err != nil {
			continue
		}
		if err := m.checkListedAddress(m.ctx, own, m.fetchListedAddress(own, peerIndex)); err != nil {
			m.stop(err)
		}
	}
}

// fetchListedAddress returns this node's address in its own map or, if that is newer, in the map of one peer.
func (m *Membership) fetchListedAddress(own startup.Identity, peerIndex int) string {
	peers := slices.DeleteFunc(m.placement.Load().Nodes(), func(member placement.Node) bool { return member.ID == own.NodeID })
	if len(peers) > 0 {
		member := peers[peerIndex%len(peers)]
		answer, err := m.identifyPeer(m.ctx, cmp.Or(m.config.DialAddresses[member.ID], member.PeerAddress), own.ClusterID)
		if err == nil && own.SharesCluster(answer) && answer.MapVersion > own.MapVersion {
			return answer.SenderAddress
		}
	}
	return m.resolveAddress(own.NodeID)
}

// checkUnlistedMove fails if a join through seed would take the ID of a node that runs at another address.
func (m *Membership) checkUnlistedMove(ctx context.Context, seed startup.Identity) error {
	// A seed that has just restarted does not know the address that an earlier one has named.
	m.unlistedAddress = cmp.Or(seed.UnlistedAddress, m.unlistedAddress)
	own := startup.Identity{ClusterID: seed.ClusterID, Founder: seed.Founder, NodeID: seed.SenderID, HasAssignedID: m.config.hasAssignedID}
	if seed.SenderID == 0 || m.unlistedAddress == "" || !m.hasDuplicateAt(ctx, own, m.unlistedAddress) {
		return nil
	}
	return fmt.Errorf("%w: node %d runs at %s, but the placement still lists it at %s", peer.ErrRefused, seed.SenderID, m.unlistedAddress, m.config.PeerAddress)
}
