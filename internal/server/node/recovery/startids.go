package recovery

import (
	"fmt"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// StartIDs has the Status.StartID of each node that answers, by node ID. It limits an operator's statement about
// disks to the processes for which it was made. The placement's version cannot, because it stands still during an outage.
type StartIDs map[uint64]string

// checkPresence refuses a request that a proxy could deliver during any later outage.
func (s StartIDs) checkPresence() error {
	if len(s) == 0 {
		return fmt.Errorf("start_ids is required: it names the start_id of each node that answers in GET %scluster: %w", apiwire.AdminPrefix, placement.ErrInvalid)
	}
	return nil
}

// checkNode fails unless s names the process with startID.
func (s StartIDs) checkNode(nodeID uint64, startID string) error {
	if s[nodeID] != startID {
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
	for nodeID := range s {
		if _, hasAnswered := actual[nodeID]; !hasAnswered {
			return fmt.Errorf("node %d no longer answers: %w", nodeID, placement.ErrStateChanged)
		}
	}
	return nil
}
