package placement

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
)

// formatVersion is the version of encoded maps and of messages.
const formatVersion = 1

// delta holds the nodes and groups of a Map that changed after BaseVersion. It
// updates any map from that version on, so no history of changes is kept.
type delta struct {
	BaseVersion     uint64       `json:"base_version"`
	Version         uint64       `json:"version"`
	UpgradeID       uint64       `json:"upgrade_id,omitempty"`
	Nodes           []Node       `json:"nodes,omitempty"`
	Groups          []assignment `json:"groups,omitempty"`
	Sets            *replicaSets `json:"sets,omitempty"`
	Quotas          *Quotas      `json:"quotas,omitempty"`
	Schemas         *Schemas     `json:"schemas,omitempty"`
	HasRestoreEnded bool         `json:"has_restore_ended,omitempty"`
}

// buildDelta returns the changes after baseVersion, or nil if there are none.
func (m *Map) buildDelta(baseVersion uint64) *delta {
	if m.Version <= baseVersion {
		return nil
	}
	d := &delta{BaseVersion: baseVersion, Version: m.Version, UpgradeID: m.UpgradeID, HasRestoreEnded: m.hasRestoreEnded}
	if m.quotas.getVersion() > baseVersion {
		d.Quotas = m.quotas
	}
	if m.sets.getVersion() > baseVersion {
		d.Sets = m.sets
	}
	if m.Schemas().Version > baseVersion {
		d.Schemas = m.schemas
	}
	for _, node := range m.nodes {
		if node.Version > baseVersion {
			d.Nodes = append(d.Nodes, node)
		}
	}
	for _, group := range m.groups {
		if group.Version > baseVersion {
			d.Groups = append(d.Groups, group)
		}
	}
	return d
}

// applyDelta returns the updated map, or m if d is not newer or starts after it.
func (m *Map) applyDelta(d *delta) (*Map, error) {
	if d == nil || d.Version <= m.Version || d.BaseVersion > m.Version {
		return m, nil
	}
	next := m.clone(d.Version)
	next.hasRestoreEnded = m.hasRestoreEnded || d.HasRestoreEnded
	next.UpgradeID = d.UpgradeID
	if replication.HasResetBetween(m.Version, d.Version) {
		// d has every node. The reset may have lost a join that m includes.
		next.nodes, next.quotas, next.sets, next.schemas = nil, nil, nil, nil
	}
	if d.Sets.getVersion() > next.sets.getVersion() {
		next.sets = d.Sets
	}
	if d.Quotas.getVersion() > next.quotas.getVersion() {
		next.quotas = d.Quotas
	}
	if d.Schemas != nil && d.Schemas.Version > next.Schemas().Version {
		next.schemas = d.Schemas
	}
	for _, node := range d.Nodes {
		next.setNode(node)
	}
	for _, group := range d.Groups {
		if group.Index < 0 || group.Index >= len(m.groups) || len(group.Replicas) == 0 {
			return m, fmt.Errorf("map version %d has group index %d of %d with replicas %v: %w", d.Version, group.Index, len(m.groups), group.Replicas, ErrInvalid)
		}
		next.groups[group.Index] = group
		for _, nodeID := range next.Replicas(next.getGroupID(group.Index)) {
			if _, isFound := next.findNodeIndex(nodeID); !isFound {
				return m, fmt.Errorf("map version %d assigns group index %d to unknown node %d: %w", d.Version, group.Index, nodeID, ErrInvalid)
			}
		}
	}
	return next, nil
}

// clone returns a copy that the caller may change until it publishes it.
func (m *Map) clone(version uint64) *Map {
	return &Map{
		Creation: m.Creation, Version: version, UpgradeID: m.UpgradeID, nodes: slices.Clone(m.nodes), groups: slices.Clone(m.groups),
		sets: m.sets, quotas: m.quotas, schemas: m.schemas, hasRestoreEnded: m.hasRestoreEnded,
	}
}

// renumber returns m as a version that has changed every node and group, so that it replaces any earlier map.
func (m *Map) renumber(version uint64) *Map {
	next := m.clone(version)
	if m.quotas != nil {
		next.quotas = newQuotas(version, m.quotas.list)
	}
	if m.sets != nil {
		next.sets = &replicaSets{version, m.sets.List}
	}
	if m.schemas != nil {
		next.schemas = &Schemas{version, m.schemas.List}
	}
	for index := range next.nodes {
		next.nodes[index].Version = version
	}
	for index := range next.groups {
		next.groups[index].Version = version
	}
	return next
}

func (m *Map) setNode(node Node) {
	if index, isFound := m.findNodeIndex(node.ID); isFound {
		m.nodes[index] = node
	} else {
		m.nodes = slices.Insert(m.nodes, index, node)
	}
}

type encodedMap struct {
	FormatVersion int `json:"format_version"`
	Creation
	Content *delta `json:"content"`
}

// MarshalJSON encodes the whole map, for a node's disk or a joining node.
func (m *Map) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedMap{formatVersion, m.Creation, m.buildDelta(0)})
}

// UnmarshalJSON decodes the result of MarshalJSON into an unused Map.
func (m *Map) UnmarshalJSON(data []byte) error {
	var encoded encodedMap
	if err := json.Unmarshal(data, &encoded); err != nil {
		return fmt.Errorf("decode placement map: %w", err)
	}
	if encoded.FormatVersion != formatVersion || encoded.Content == nil || len(encoded.Content.Groups) < 2 {
		return fmt.Errorf("decode placement map: it is incomplete or has format version %d, expected %d: %w", encoded.FormatVersion, formatVersion, ErrInvalid)
	}
	empty := &Map{Creation: encoded.Creation, groups: make([]assignment, len(encoded.Content.Groups))}
	decoded, err := empty.applyDelta(encoded.Content)
	if err != nil {
		return fmt.Errorf("decode placement map: %w", err)
	}
	if index := slices.IndexFunc(decoded.groups, func(group assignment) bool { return group.Replicas == nil }); index >= 0 {
		return fmt.Errorf("decode placement map: group index %d is missing: %w", index, ErrInvalid)
	}
	*m = *decoded
	return nil
}

// mustMarshal encodes a value of this package. None has a field that can fail to encode.
func mustMarshal(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}
