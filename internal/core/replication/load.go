package replication

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// StoredState is what a Host needs from its disk at the start. The zero value is an empty disk.
type StoredState struct {
	groups     []storedGroup
	nodeRecord nodeRecord
}

type storedGroup struct {
	id        uint64
	tombstone *replicationpb.ReplicaRecord
	record    *replicationpb.ReplicaRecord
	replicaID replicaID
	// members is as of the applied entry.
	members membership
	term    uint64
	last    storage.EntryID
	// log is nil if the group has only a tombstone or is damaged.
	log    *raftLog
	values []storage.Value
	damage error
}

// Load reads the state of every group. It reads no applied entries but a few for
// their terms, so its duration does not depend on the size of the logs. A damaged
// group is no error; the Host rebuilds it.
func (d *Disk) Load() (StoredState, error) {
	states, err := d.db.LoadGroups()
	if err != nil {
		return StoredState{}, fmt.Errorf("load Raft groups: %w", err)
	}
	var stored StoredState
	if stored.nodeRecord, err = d.readNodeRecord(); err != nil {
		return StoredState{}, err
	}
	for _, state := range states {
		if state.Err != nil && state.Tombstone == nil && state.Metadata == nil && state.Applied.Index == 0 {
			if state, err = d.resetTombstone(state.Group); err != nil {
				return StoredState{}, err
			}
		}
		group := storedGroup{id: state.Group, members: makeMembership(state.Applied, state.ConfState), term: state.HardState.GetTerm(), last: state.EstimateLastEntry()}
		if len(group.members.voters) == 0 {
			// The membership is unreadable. An empty one at the applied index would tell
			// every peer that its replica was removed.
			group.members = membership{}
		}
		if err := d.loadGroup(state, &group); err != nil {
			if !isDamage(err) {
				return StoredState{}, fmt.Errorf("load Raft group %d: %w", state.Group, err)
			}
			group.damage = err
		}
		stored.groups = append(stored.groups, group)
	}
	err = d.migrateInitialReplicas(&stored)
	return stored, err
}

// resetTombstone replaces the unreadable tombstone of a group without a replica, which no
// snapshot would ever repair. The node then knows as little of the group as with an empty disk.
func (d *Disk) resetTombstone(group uint64) (storage.GroupState, error) {
	if err := d.db.WriteRaft([]storage.RaftUpdate{{Group: group, Tombstone: (&remnant{}).encodeTombstone()}}, true); err != nil {
		return storage.GroupState{}, fmt.Errorf("reset the tombstone of group %d: %w", group, err)
	}
	state, err := d.db.LoadGroup(group)
	state.Err = err
	return state, nil
}

func (d *Disk) loadGroup(state storage.GroupState, group *storedGroup) (err error) {
	if group.tombstone, err = decodeReplicaRecord(state.Tombstone); err != nil {
		return err
	}
	record, err := decodeReplicaRecord(state.Metadata)
	group.record, group.replicaID = record, replicaID(record.GetReplicaId())
	switch {
	case err != nil || state.Err != nil:
		return errors.Join(err, state.Err)
	case record.GetIsDiverged():
		return errDiverged
	case record == nil && state.Applied.Index == 0:
		return nil
	case record == nil || state.Applied.Index == 0 || state.Applied.Index < state.Truncated.Index || state.HardState.GetCommit() > state.Last.Index:
		return fmt.Errorf("replica %d has a log from %d to %d, commit index %d and applied index %d: %w", group.replicaID,
			state.Truncated.Index+1, state.Last.Index, state.HardState.GetCommit(), state.Applied.Index, eventlog.ErrCorrupt)
	}
	if state.Group == MetadataGroup {
		if group.values, err = d.db.ReadValues(MetadataGroup); err != nil {
			return err
		}
	}
	group.log, err = d.loadLog(state)
	return err
}

func (d *Disk) loadLog(state storage.GroupState) (*raftLog, error) {
	log := &raftLog{truncated: state.Truncated, last: state.Applied, hardState: state.HardState, confState: raftpb.EnsureConfState(state.ConfState)}
	for start := state.Truncated; start.Term < state.Applied.Term; {
		var err error
		if start, err = d.findNextTermStart(state.Group, start, state.Applied); err != nil {
			return nil, err
		}
		log.termStarts = append(log.termStarts, start)
	}
	if state.Last.Index > state.Applied.Index {
		entries, err := d.db.ReadEntries(state.Group, state.Applied.Index+1, state.Last.Index+1, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		log.appendEntries(entries)
	}
	return log, nil
}

// findNextTermStart returns the first entry with a higher term than after. limit is such an entry.
func (d *Disk) findNextTermStart(group uint64, after, limit storage.EntryID) (start storage.EntryID, err error) {
	start = limit
	sort.Search(int(limit.Index-after.Index-1), func(offset int) bool {
		index := after.Index + 1 + uint64(offset)
		term, readErr := d.db.ReadTerm(group, index)
		if err = errors.Join(err, readErr); term > after.Term {
			start = storage.EntryID{Index: index, Term: term}
		}
		return term > after.Term
	})
	return start, err
}

// decodeReplicaRecord returns nil for empty data.
func decodeReplicaRecord(data []byte) (*replicationpb.ReplicaRecord, error) {
	if len(data) == 0 {
		return nil, nil
	}
	record := &replicationpb.ReplicaRecord{}
	if err := proto.Unmarshal(data, record); err != nil {
		return nil, fmt.Errorf("decode replica record: %w: %w", err, eventlog.ErrCorrupt)
	}
	if record.Version != formatVersion {
		return nil, fmt.Errorf("replica record has version %d, expected %d: %w", record.Version, formatVersion, storage.ErrUnsupportedVersion)
	}
	return record, nil
}
