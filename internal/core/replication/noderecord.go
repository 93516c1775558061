package replication

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

const (
	nodeRecordName = "disks"
	// originOriginal is the nodeRecord.Origin of a directory that was created together with its cluster.
	originOriginal = 2
)

// nodeRecord is the state of a Host that belongs to no group.
type nodeRecord struct {
	Version int `json:"version"`
	// Origin exists only in node data of format 4 and earlier; see migrateInitialReplicas.
	Origin int `json:"origin,omitempty"`
	// GoneNodes accumulates the arguments of Host.MarkNodesGone.
	GoneNodes []uint64 `json:"gone_nodes,omitempty"`
	// Generations is a copy from the generationTable.
	Generations map[uint64]uint64 `json:"generations,omitempty"`
	// DiskTick is this node's last tick, and PeerDiskTicks the highest that it has received, by node; see disktick.go.
	DiskTick      uint64            `json:"disk_tick,omitempty"`
	PeerDiskTicks map[uint64]uint64 `json:"peer_disk_ticks,omitempty"`
}

// takeRecordChange returns the record to write, or nil.
func (h *Host) takeRecordChange() *nodeRecord {
	if !h.isRecordChanged {
		return nil
	}
	record := h.record
	record.Generations, h.isRecordChanged = maps.Clone(h.generations.byNodeID), false
	record.PeerDiskTicks = maps.Clone(record.PeerDiskTicks)
	return &record
}

func (d *Disk) writeNodeRecord(record *nodeRecord) error {
	if record == nil {
		return nil
	}
	record.Version = formatVersion
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return d.db.WriteNodeValue(nodeRecordName, data)
}

// readNodeRecord returns a zero record if there is none. It replaces a damaged one.
func (d *Disk) readNodeRecord() (record nodeRecord, _ error) {
	data, err := d.db.ReadNodeValue(nodeRecordName)
	switch {
	case errors.Is(err, eventlog.ErrCorrupt):
		return record, d.writeNodeRecord(&record)
	case data == nil:
		return record, err
	}
	if err := json.Unmarshal(data, &record); err != nil {
		return record, fmt.Errorf("decode node record: %w", err)
	}
	if record.Version != formatVersion {
		return record, fmt.Errorf("node record has version %d, expected %d: %w", record.Version, formatVersion, storage.ErrUnsupportedVersion)
	}
	return record, nil
}

// migrateInitialReplicas converts node data of format 4 and earlier, in which a replica with is_initial
// is complete only if its directory has originOriginal. It may be repeated after a crash at any step.
func (d *Disk) migrateInitialReplicas(stored *StoredState) error {
	var updates []storage.RaftUpdate
	for _, group := range stored.groups {
		if record := group.record; record.GetIsInitial() && group.damage == nil {
			record.IsInitial, record.IsIncomplete = false, record.IsIncomplete || stored.nodeRecord.Origin != originOriginal
			updates = append(updates, storage.RaftUpdate{Group: group.id, Metadata: mustMarshal(record)})
		}
	}
	stored.nodeRecord.Origin = 0
	if len(updates) == 0 {
		return nil
	}
	return d.db.WriteRaft(updates, true)
}
