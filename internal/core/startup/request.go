package startup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

// RetryInterval is the time between two attempts of a Request, each at the next of the known nodes.
const RetryInterval = 250 * time.Millisecond

// ErrRefused means that the cluster does not admit the node with its settings.
var ErrRefused = errors.New("refused by the cluster")

// The kinds of a Request.
const (
	// KindJoin asks for membership.
	KindJoin = "join"
	// KindRebuild asks whether the sender may discard its damaged database.
	KindRebuild = "rebuild"
	// KindIdentify asks for the receiver's Identity, and changes nothing.
	KindIdentify = "identify"
)

// Request is what a node that cannot start by itself asks a running one. It repeats the request after an error.
type Request struct {
	Kind      string         `json:"kind"`
	ClusterID string         `json:"cluster_id,omitempty"`
	Node      placement.Node `json:"node"`
	// BaseVersion is the receiver's Identity.MapVersion, for KindJoin; see placement.Request.
	BaseVersion uint64 `json:"base_version,omitempty"`
	// FormerNodeID and FormerClusterID are those in the sender's peer file, or zero.
	FormerNodeID    uint64 `json:"former_node_id,omitempty"`
	FormerClusterID string `json:"former_cluster_id,omitempty"`
	// SeedAddresses is set for KindIdentify.
	SeedAddresses []string `json:"seed_addresses,omitempty"`
	// Salvage is set for a KindRebuild that keeps some replicas. Version 0.2.0 ignores it.
	Salvage *outage.Salvage `json:"salvage,omitempty"`
}

// joinResponse has either a Refusal, which no retry changes, or a Member.
type joinResponse struct {
	Refusal string `json:"refusal,omitempty"`
	Member
}

// BuildJoinRequest returns the request of a node without a map.
func (s Settings) BuildJoinRequest(stored Stored, initial *placement.Map) Request {
	s.Self.ID = cmp.Or(s.Self.ID, stored.Identity.NodeID)
	if initial != nil {
		stored.Identity.ClusterID = initial.ClusterID
	}
	return Request{Kind: KindJoin, ClusterID: stored.Identity.ClusterID, Node: s.Self}
}

// BuildRebuildRequest returns the request of a node whose database cannot be read.
func (s Settings) BuildRebuildRequest(initial *placement.Map) Request {
	request := Request{Kind: KindRebuild, Node: s.Self}
	if initial != nil {
		request.ClusterID = initial.ClusterID
	}
	return request
}

// ResolveSender returns r.Node. Its ID defaults to FormerNodeID if current lists that node at its address.
func (r Request) ResolveSender(current *placement.Map) placement.Node {
	if _, isMember := current.FindMember(placement.Node{ID: r.FormerNodeID, PeerAddress: r.Node.PeerAddress}); isMember {
		r.Node.ID = cmp.Or(r.Node.ID, r.FormerNodeID)
	}
	return r.Node
}

// BuildPlacementRequest returns what the receiver of a KindJoin submits. Only the peer file
// tells a member with a new disk and address from another machine that has its ID by mistake.
func (r Request) BuildPlacementRequest(current *placement.Map) placement.Request {
	return placement.Request{
		Action: placement.ActionJoin, Node: r.ResolveSender(current), BaseVersion: r.BaseVersion,
		MayReassignID: r.Node.ID == r.FormerNodeID && r.isFormerNodeListed(current),
	}
}

// isFormerNodeListed reports whether the sender's peer file is that of a member of current.
func (r Request) isFormerNodeListed(current *placement.Map) bool {
	former, isFound := current.FindNode(r.FormerNodeID)
	return r.FormerClusterID == current.ClusterID && isFound && former.State != placement.NodeRemoved
}

// checkFormerNodeID keeps a member that has lost its disk from replacing another one, whose address it has got.
func (r Request) checkFormerNodeID(current *placement.Map) error {
	member, isMember := current.FindMember(r.ResolveSender(current))
	if r.Node.ID != 0 || !r.isFormerNodeListed(current) || !isMember || member.ID == r.FormerNodeID {
		return nil
	}
	return fmt.Errorf("the peer file is that of node %d, but node %d is listed at %s; move or remove node %[2]d, or delete the peer file to replace it",
		r.FormerNodeID, member.ID, member.PeerAddress)
}

// Check is the first step of the node that receives r. For KindRebuild it returns the ID of the
// sender, for outage.Survey.CheckRebuild. A KindJoin goes on to the placement.Manager.
func (r Request) Check(current *placement.Map) (senderID uint64, err error) {
	switch {
	case r.ClusterID != "" && r.ClusterID != current.ClusterID:
		return 0, fmt.Errorf("node %d belongs to cluster %s, the node that it asked to cluster %s", r.Node.ID, r.ClusterID, current.ClusterID)
	case r.Kind == KindJoin:
		return 0, r.checkFormerNodeID(current)
	case r.Kind != KindRebuild:
		return 0, fmt.Errorf("unknown request %.32q", r.Kind)
	}
	if member, isFound := current.FindNode(r.Node.ID); isFound && member.State != placement.NodeRemoved {
		return member.ID, nil
	}
	if member, isMember := current.FindMember(r.ResolveSender(current)); isMember {
		return member.ID, r.checkFormerNodeID(current)
	}
	if r.Node.ID == 0 && r.isFormerNodeListed(current) {
		return r.FormerNodeID, nil
	}
	return 0, fmt.Errorf("the cluster has no node with the ID %d or the address %s", r.Node.ID, r.Node.PeerAddress)
}

// EncodeJoinResponse turns the result of placement.ActionJoin into the answer to a Request.
func EncodeJoinResponse(result placement.Result) ([]byte, error) {
	if errors.Is(result.Err, placement.ErrInvalid) {
		return json.Marshal(joinResponse{Refusal: result.Err.Error()})
	} else if result.Err != nil {
		return nil, result.Err
	}
	return json.Marshal(joinResponse{Member: Member{NodeID: result.NodeID, Placement: result.Map}})
}

// CompleteJoin stores the membership in response, the answer to a Request of KindJoin.
func CompleteJoin(db *storage.DB, response []byte) (Member, error) {
	var decoded joinResponse
	if err := json.Unmarshal(response, &decoded); err != nil {
		return Member{}, err
	}
	if decoded.Placement == nil {
		return Member{}, fmt.Errorf("%w: %s", ErrRefused, decoded.Refusal)
	}
	return decoded.Member, decoded.store(db)
}
