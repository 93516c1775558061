package placement

import "fmt"

// GetUniqueID returns an ID that no other cluster has, not even one that an old release created with
// the same flags. It is empty until such a cluster has drawn its UpgradeID.
func (m *Map) GetUniqueID() string {
	switch {
	case m.needsUpgradeID():
		return ""
	case m.UpgradeID != 0:
		return fmt.Sprintf("%s+%016x", m.ClusterID, m.UpgradeID)
	}
	return m.ClusterID
}
