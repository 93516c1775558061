package node

import (
	"fmt"

	"github.com/wistera/lineal/internal/core/placement"
)

// StartIDs has the Status.StartID of each node that answers, by node ID. It limits an operator's statement about
// disks and stopped nodes to the outage for which it was made, during which the placement's version cannot change.
// Nil is no condition. An empty value matches any state, because nodes of release 0.2.0 omit start IDs.
type StartIDs map[uint64]string

// checkNode fails unless s names the process with startID.
func (s StartIDs) checkNode(nodeID uint64, startID string) error {
	if expected, isListed := s[nodeID]; s != nil && (!isListed || (expected != "" && expected != startID)) {
		return fmt.Errorf("node %d has restarted or returned: %w", nodeID, placement.ErrStateChanged)
	}
	return nil
}

// checkCluster fails unless s names exactly the processes in actual.
func (s StartIDs) checkCluster(actual StartIDs) error {
	for nodeID, startID := range actual {
		if err := s.checkNode(nodeID, startID); err != nil {
			return err
		}
	}
	for nodeID, expected := range s {
		if _, hasAnswered := actual[nodeID]; !hasAnswered && expected != "" {
			return fmt.Errorf("node %d no longer answers: %w", nodeID, placement.ErrStateChanged)
		}
	}
	return nil
}

// GetStartIDs returns the start IDs of the nodes that have answered.
func (s *ClusterStatus) GetStartIDs() StartIDs {
	startIDs := StartIDs{}
	for _, member := range s.Nodes {
		if member.Status != nil {
			startIDs[member.NodeID] = member.StartID
		}
	}
	return startIDs
}
