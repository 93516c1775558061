package placement

import (
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/core/replication"
)

// A cluster that was created with node data of format 4 or earlier has a digest of its flags as its ClusterID, which
// a predecessor with the same flags shares. So its first controller draws Map.UpgradeID, and the map records which
// nodes have stored that with all their data. A directory of such a node that lacks it is an old copy, maybe from the predecessor.

const randomClusterIDLength = 32

func (m *Map) needsUpgradeID() bool {
	isDigest := m.ClusterID != "" && (len(m.ClusterID) != randomClusterIDLength || strings.Contains(m.ClusterID, "-"))
	return isDigest && m.UpgradeID == 0
}

// ReportMapStored tells the Manager that a restart would begin with stored or a later map.
func (m *Manager) ReportMapStored(stored *Map) { m.config.Self.HasUpgradeID = stored.UpgradeID != 0 }

// replacesEarlierDirectories reports whether the cluster may refuse this node's directories from before the upgrade.
// While a replica is lost, as on an unmounted volume, one of them may have the only copy of its events.
func (m *Manager) replacesEarlierDirectories() bool {
	return m.config.Self.HasUpgradeID &&
		!slices.ContainsFunc(m.current.ListGroups(m.host.NodeID()), func(group replication.Group) bool { return !m.host.HasIntactReplica(group.ID) })
}
