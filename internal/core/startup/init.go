package startup

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
)

// The initial node with the lowest ID coordinates the creation of a cluster, as a two-phase commit:
//
//  1. It draws a cluster ID. Every initial node, if its directory is empty, stores the initial map under that ID.
//  2. It commits by becoming a member itself, unless it has become one meanwhile.
//  3. A waiting node that finds a member of a cluster whose initial map it has stored creates its initial replicas.
//
// Every attempt has its own ID, so a crash before step 2 leaves only unused maps, and of concurrent attempts one commits.
// A directory that is emptied after step 1 lacks the map. It joins like any other, and its replicas count as lost.

const (
	clusterIDSize        = 16
	initialMapNamePrefix = "initial_map/"
	maxRequestIDLength   = 64
)

// InitRequest asks for a new cluster of the nodes in Settings.InitialNodes.
type InitRequest struct {
	// RequestID, if set, is a random value that makes a repetition of a successful request succeed too.
	RequestID string `json:"request_id,omitempty"`
	// BackupID, if set, keeps clients away until placement.ActionEndRestore. A request with the same one counts as a repetition.
	BackupID string `json:"backup_id,omitempty"`
}

// describeInitialCluster returns a value that is equal on nodes whose settings describe the same cluster.
func (s Settings) describeInitialCluster() string {
	if len(s.InitialNodes) == 0 {
		return "no --peers"
	}
	var peers []byte
	for _, node := range s.sortInitialNodes() {
		peers = fmt.Appendf(peers, "%d %q %q ", node.ID, node.PeerAddress, node.FailureDomain)
	}
	description := fmt.Sprintf("--partition-count %d, --replica-count %d and %d --peers with the hash %08x",
		cmp.Or(s.PartitionCount, placement.GetDefaultPartitionCount(len(s.InitialNodes))), cmp.Or(s.ReplicaCount, placement.DefaultReplicaCount), len(s.InitialNodes), uint32(xxh3.Hash(peers)))
	if s.ClusterID != "" {
		description += ", and --cluster-id"
	}
	return description
}

func newInitializedError(nodeID uint64, clusterID string) *Error {
	return newError(CodeInitialized, "node %d already belongs to cluster %s; a cluster is created once, and only of nodes with empty data directories", nodeID, clusterID)
}

// answerRepeatedInit is the answer of a member of current.
func answerRepeatedInit(request InitRequest, nodeID uint64, current *placement.Map) Response {
	isSameBackup := request.BackupID != "" && request.BackupID == current.BackupID
	if !isSameBackup && (request.RequestID == "" || request.RequestID != current.InitRequestID) {
		return Response{Error: newInitializedError(nodeID, current.ClusterID)}
	}
	return Response{Identity: Identity{ClusterID: current.ClusterID}}
}

func (s *Starter) answerInit(request Request) Response {
	nodes := s.sortInitialNodes()
	switch stored, _ := s.getState(); {
	case stored.Placement != nil:
		return answerRepeatedInit(request.Init, stored.Identity.NodeID, stored.Placement)
	case len(nodes) == 0:
		return Response{Error: newError(CodeRefused, "this node runs without --peers; send the request to one that has them")}
	case s.ClusterID != "":
		return Response{Error: newError(CodeRefused, "node %d runs with --cluster-id %s, so it waits for that cluster; start it without the flag to create a new one", s.Self.ID, s.ClusterID)}
	case max(len(request.Init.RequestID), len(request.Init.BackupID)) > maxRequestIDLength:
		return Response{Error: newError(CodeRefused, "request_id has %d bytes and backup_id %d, maximum %d",
			len(request.Init.RequestID), len(request.Init.BackupID), maxRequestIDLength)}
	case nodes[0].ID == s.Self.ID:
		err := s.initialize(request.Init, nodes)
		// Another request may have committed first.
		if stored, _ = s.getState(); err != nil && stored.Placement != nil {
			return answerRepeatedInit(request.Init, stored.Identity.NodeID, stored.Placement)
		} else if err != nil {
			return NewErrorResponse(err)
		}
		return Response{Identity: Identity{ClusterID: stored.Identity.ClusterID}}
	case request.IsForwarded:
		return Response{Error: newError(CodeRefused, "node %d has other --peers than the node that has received the request; they must be equal on all initial nodes", s.Self.ID)}
	}
	request.IsForwarded = true
	response := s.Send(request, s.getDialAddress(nodes[0]))[0]
	response.Error = describeNodeError(nodes[0], response.Error)
	return response
}

// describeNodeError returns err, which may be nil, as the reason for which an InitRequest fails.
func describeNodeError(node placement.Node, err *Error) *Error {
	if err != nil && err.Code == CodeUnreachable {
		return newError(CodeWaiting, "every node in --peers must run, but node %d does not answer: %v", node.ID, err)
	}
	return err
}

// initialize takes steps 1 and 2. This node is the first of nodes.
func (s *Starter) initialize(request InitRequest, nodes []placement.Node) error {
	others, addresses := nodes[1:], []string{}
	for _, node := range others {
		addresses = append(addresses, s.getDialAddress(node))
	}
	identities := s.Send(Request{Kind: KindIdentify}, addresses...)
	if err := s.checkInitialNodes(others, identities); err != nil {
		return err
	}
	// A scheduler may choose the zones, which a common --peers cannot name.
	nodes[0].FailureDomain = cmp.Or(s.Self.FailureDomain, nodes[0].FailureDomain)
	for index, response := range identities {
		others[index].FailureDomain = cmp.Or(response.Identity.FailureDomain, others[index].FailureDomain)
	}
	// An even count tolerates no more failures than the next lower one.
	if !slices.Contains([]int{0, 1, 3, 5}, s.ReplicaCount) {
		return newError(CodeRefused, "--replica-count is %d, but a new cluster has 1, 3 or 5 replicas", s.ReplicaCount)
	}
	initial, err := placement.NewInitialMap(nodes, s.PartitionCount, s.ReplicaCount)
	if err != nil {
		return err
	}
	clusterID := make([]byte, clusterIDSize)
	if _, err := io.ReadFull(s.Random, clusterID); err != nil {
		return err
	}
	initial.ClusterID, initial.InitRequestID, initial.BackupID = hex.EncodeToString(clusterID), request.RequestID, request.BackupID
	for index, response := range s.Send(Request{Kind: KindPrepare, Map: initial}, addresses...) {
		if response.Error != nil {
			return describeNodeError(others[index], response.Error)
		}
	}
	if err := s.prepare(initial); err != nil {
		return err
	}
	_, err = s.adoptInitialMap(initial.ClusterID, nil)
	return err
}

// checkInitialNodes prefers a refusal to a failure that a retry can overcome.
func (s *Starter) checkInitialNodes(nodes []placement.Node, responses []Response) error {
	var silentNodes []string
	for index, response := range responses {
		switch node, identity := nodes[index], response.Identity; {
		case response.Error != nil:
			silentNodes = append(silentNodes, fmt.Sprintf("node %d does not answer: %v", node.ID, response.Error))
		case identity.ClusterID != "":
			return newInitializedError(node.ID, identity.ClusterID)
		case identity.NodeID != node.ID:
			return newError(CodeRefused, "--peers has node %d at %s, but the node there has the ID %d", node.ID, node.PeerAddress, identity.NodeID)
		case identity.InitialCluster != s.describeInitialCluster():
			return newError(CodeRefused, "the initial nodes need equal settings, but node %d has %s, and node %d has %s",
				s.Self.ID, s.describeInitialCluster(), node.ID, identity.InitialCluster)
		}
	}
	if len(silentNodes) > 0 {
		return newError(CodeWaiting, "every node in --peers must run, but %s", strings.Join(silentNodes[:min(len(silentNodes), maxInitialSeedCount)], "; "))
	}
	return nil
}

// prepare is step 1 on one node.
func (s *Starter) prepare(initial *placement.Map) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if identity := s.stored.Identity; identity.NodeID != 0 {
		return newInitializedError(identity.NodeID, identity.ClusterID)
	} else if initial == nil {
		return newError(CodeRefused, "the request has no map")
	}
	s.preparationCount++
	return writeJSON(s.db, initialMapNamePrefix+initial.ClusterID, initial)
}

func (s *Starter) getPreparationCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.preparationCount
}

// adoptInitialMap is step 2 or 3. It does nothing unless the node has taken step 1 for clusterID.
// In step 3, expectedPreparationCount is the count from before the node asked for members.
func (s *Starter) adoptInitialMap(clusterID string, expectedPreparationCount *int) (isPrepared bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stored.Identity.NodeID == 0 && s.PeerRecord != nil && s.PeerRecord.ClusterID == clusterID {
		// The node has been a member, so the directory is a copy from before step 3.
		return false, nil
	}
	var initial *placement.Map
	if err := readJSON(s.db, initialMapNamePrefix+clusterID, &initial); err != nil || initial == nil {
		return false, err
	}
	if identity := s.stored.Identity; identity.NodeID != 0 && identity.ClusterID != clusterID {
		return true, newInitializedError(identity.NodeID, identity.ClusterID)
	}
	if expectedPreparationCount != nil && *expectedPreparationCount != s.preparationCount {
		// The member may have lost its disk since its answer, and be creating another cluster with this node.
		return true, newError(CodeWaiting, "lineal init has reached this node since a node of cluster %s answered, so it asks again", clusterID)
	}
	return true, s.storeMembership(storage.Identity{ClusterID: clusterID, NodeID: s.Self.ID}, initial, func() error {
		return replication.NewDisk(s.db).CreateInitialReplicas(s.Self.ID, initial.ListGroups(s.Self.ID))
	})
}
