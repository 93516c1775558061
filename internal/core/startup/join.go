package startup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

// An empty directory joins the cluster that the settings or the peer file name. Otherwise it needs more than the word
// of one node, which may run on the disk of another cluster: that node's cluster has a controller, or most seeds
// are in it, or all seeds answer and none is in another.

// contact is the answer of another node to KindIdentify.
type contact struct {
	address string
	Response
}

// resolveIdentity returns what known, the settings and record state, in that order. Its fields may be zero.
func (s Settings) resolveIdentity(known storage.Identity, record *PeerRecord) storage.Identity {
	identity := storage.Identity{ClusterID: cmp.Or(known.ClusterID, s.ClusterID), NodeID: cmp.Or(known.NodeID, s.Self.ID)}
	if record != nil && cmp.Or(identity.ClusterID, record.ClusterID) == record.ClusterID {
		identity = storage.Identity{ClusterID: record.ClusterID, NodeID: cmp.Or(identity.NodeID, record.NodeID)}
	}
	return identity
}

// identifyContacts asks the seeds, which come first in the result. They may have left
// or moved, so it also asks the nodes in record and those that have dialed this one.
func (e *Environment) identifyContacts(nodeID uint64, record *PeerRecord) (contacts []contact, seedCount int) {
	addresses := e.listSeeds()
	seedCount = len(addresses)
	for _, address := range slices.Concat(record.getPeers(), e.ListCallers(nodeID)) {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	for index, response := range e.Send(Request{Kind: KindIdentify, Node: placement.Node{ID: nodeID}}, addresses...) {
		contacts = append(contacts, contact{addresses[index], response})
	}
	return contacts, seedCount
}

// chooseCluster returns the ID of the cluster that a node without a stated one joins, or "".
func chooseCluster(contacts []contact, seedCount int) string {
	seeds, memberCounts, answerCount := contacts[:seedCount], map[string]int{}, 0
	for _, seed := range seeds {
		if seed.Error == nil {
			answerCount++
		}
		if seed.Identity.ClusterID != "" {
			memberCounts[seed.Identity.ClusterID]++
		}
	}
	if len(memberCounts) == 0 {
		seeds = contacts
	}
	for _, seed := range seeds {
		count := memberCounts[seed.Identity.ClusterID]
		if seed.Identity.HasController || 2*count > seedCount || (count > 0 && answerCount == seedCount && len(memberCounts) == 1) {
			return seed.Identity.ClusterID
		}
	}
	return ""
}

// listMembers returns the running nodes of clusterID, those with the newest map first.
func listMembers(contacts []contact, clusterID string) []contact {
	members := slices.DeleteFunc(slices.Clone(contacts), func(c contact) bool { return !c.Identity.IsRunning || c.Identity.ClusterID != clusterID })
	slices.SortStableFunc(members, func(a, b contact) int { return cmp.Compare(b.Identity.MapVersion, a.Identity.MapVersion) })
	return members
}

func describeContacts(contacts []contact) string {
	var descriptions []string
	for _, c := range contacts[:min(len(contacts), maxInitialSeedCount)] {
		switch {
		case c.Error != nil:
			descriptions = append(descriptions, fmt.Sprintf("%s does not answer (%v)", c.address, c.Error))
		case c.Identity.ClusterID == "":
			descriptions = append(descriptions, c.address+" is empty")
		default:
			descriptions = append(descriptions, fmt.Sprintf("%s is in cluster %s", c.address, c.Identity.ClusterID))
		}
	}
	return cmp.Or(strings.Join(descriptions, "; "), "it names no other node")
}

// describeWait returns the error of a node that has found no member of clusterID, which may be empty.
func (s Settings) describeWait(clusterID string, contacts []contact) error {
	hasMember := slices.ContainsFunc(contacts, func(c contact) bool { return c.Identity.ClusterID != "" })
	var reason string
	switch {
	case clusterID != "" && clusterID == s.ClusterID:
		reason = "a running node of cluster " + clusterID
	case clusterID != "" && !hasMember && len(s.InitialNodes) > 0:
		reason = fmt.Sprintf("a running node of cluster %s, of which it was a member. Only if all data of that cluster is gone, create a new one with lineal init", clusterID)
	case clusterID != "":
		reason = fmt.Sprintf("a running node of cluster %s. To join another one, set --cluster-id or delete the peer file %s", clusterID, s.PeerFile)
	case hasMember:
		reason = "more of the nodes that it names to agree on their cluster, or for --cluster-id to name it"
	case len(s.InitialNodes) > 0:
		reason = "lineal init to create a cluster, or for a running node of an existing one"
	default:
		reason = "a running node at an address in --join. If it replaces a node, --node-id lets it use the nodes that dial it too"
	}
	return newError(CodeWaiting, "this node has no data and waits for %s. Other nodes: %s", reason, describeContacts(contacts))
}

func (s *Starter) joinCluster(known storage.Identity, record *PeerRecord) error {
	identity, preparationCount := s.resolveIdentity(known, record), s.getPreparationCount()
	contacts, seedCount := s.identifyContacts(identity.NodeID, record)
	// The peer file of a removed node names no node and no cluster any more.
	if record != nil && record.NodeID == identity.NodeID &&
		slices.ContainsFunc(listMembers(contacts, record.ClusterID), func(c contact) bool { return c.Identity.Sender.State == placement.NodeRemoved }) {
		return s.joinCluster(known, nil)
	}
	for _, c := range append([]contact{{Response: Response{Identity: Identity{ClusterID: known.ClusterID}}}}, contacts...) {
		if isPrepared, err := s.adoptInitialMap(c.Identity.ClusterID, &preparationCount); isPrepared || err != nil {
			return err
		}
	}
	clusterID := cmp.Or(identity.ClusterID, chooseCluster(contacts, seedCount))
	members := listMembers(contacts, clusterID)
	if len(members) == 0 {
		return s.describeWait(clusterID, contacts)
	}
	stored, _ := s.getState()
	member, self := members[0], s.Self
	self.ID, self.JoinID = identity.NodeID, stored.directory.JoinID
	response := s.Send(Request{Kind: KindJoin, ClusterID: clusterID, Node: self, BaseVersion: member.Identity.MapVersion}, member.address)[0]
	if response.Error != nil {
		code := CodeWaiting
		// A cluster that only dials this node may be the predecessor of the one that the node waits for.
		if response.Error.Code == CodeRefused && slices.Contains(s.listSeeds(), member.address) {
			code = CodeRefused
		}
		return newError(code, "this node has no data and cannot join cluster %s through %s: %v", clusterID, member.address, response.Error)
	}
	if err := s.checkListedAddress(response.Map, response.NodeID); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storeMembership(storage.Identity{ClusterID: clusterID, NodeID: response.NodeID}, response.Map, func() error {
		if listed, _ := response.Map.FindNode(response.NodeID); listed.JoinID != self.JoinID {
			s.stored.directory.DiskEpoch = listed.DiskEpoch + 1
		}
		return writeJSON(s.db, directoryValueName, s.stored.directory)
	})
}

// RequestRebuild asks once whether the node may discard its damaged database, from which known was read, or is zero.
// The node keeps its identity afterwards. After an error with CodeWaiting, the caller repeats the call.
func (e *Environment) RequestRebuild(known storage.Identity, salvage *outage.Salvage) error {
	identity := e.resolveIdentity(known, e.PeerRecord)
	switch {
	case e.IsAlone():
		return newError(CodeRefused, "no other node is configured")
	case identity.NodeID == 0:
		return newError(CodeRefused, "its node ID is unreadable; set --node-id")
	case identity.ClusterID == "" && salvage != nil && salvage.DeletesDatabase:
		// The peers may have formed a new cluster, and then this database has the only copy of the old one.
		return newError(CodeRefused, "its cluster ID is unreadable, and its volume cannot hold a second database; set --cluster-id to delete it, or enlarge the volume")
	}
	contacts, seedCount := e.identifyContacts(identity.NodeID, e.PeerRecord)
	identity.ClusterID = cmp.Or(identity.ClusterID, chooseCluster(contacts, seedCount))
	err := newError(CodeWaiting, "no running node of its cluster answers: %s", describeContacts(contacts))
	for _, member := range listMembers(contacts, identity.ClusterID) {
		response := e.Send(Request{Kind: KindRebuild, ClusterID: identity.ClusterID, Node: placement.Node{ID: identity.NodeID}, Salvage: salvage}, member.address)[0]
		if response.Error == nil {
			e.Self.ID, e.ClusterID = identity.NodeID, identity.ClusterID
			return nil
		}
		if err = response.Error; err.Code == CodeUnreachable {
			err.Code = CodeWaiting
		}
	}
	return err
}
