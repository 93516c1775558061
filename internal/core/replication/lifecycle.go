package replication

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// maxRepairDelay bounds the backoff between repairs of a replica whose disk keeps damaging it.
const maxRepairDelay = 5 * time.Minute

// remnant is what a node knows of a group apart from its replica.
type remnant struct {
	// removedID is the tombstone: this and all lower IDs of the node are removed.
	removedID replicaID
	members   membership
	// damage is set until a snapshot replaces the damaged data. Meanwhile the node
	// reports the term and the committed entry that it had reached.
	damage error
	term   uint64
	// last is the end of the damaged replica's log.
	last storage.EntryID
	// No snapshot is accepted before repairTime, which is repairDelay after the damage.
	repairTime, repairDelay time.Duration
}

func (known *remnant) getRemovedID() replicaID {
	if known == nil {
		return 0
	}
	return known.removedID
}

func (known *remnant) encodeTombstone() []byte {
	return mustMarshal(&replicationpb.ReplicaRecord{Version: formatVersion, ReplicaId: uint64(known.removedID), Membership: known.members.encode()})
}

func (h *Host) getRemnant(group uint64) *remnant {
	if h.remnants[group] == nil {
		h.remnants[group] = &remnant{}
	}
	return h.remnants[group]
}

func (r *replica) encodeRecord() []byte {
	return mustMarshal(&replicationpb.ReplicaRecord{Version: formatVersion, ReplicaId: uint64(r.id), IsIncomplete: r.dataState != dataComplete})
}

// restoreGroups starts the stored replicas.
func (h *Host) restoreGroups(stored StoredState) {
	for _, group := range stored.groups {
		if group.tombstone != nil {
			h.remnants[group.id] = &remnant{removedID: replicaID(group.tombstone.ReplicaId), members: decodeMembership(group.tombstone.Membership)}
		}
		switch {
		case group.damage != nil:
			h.recordDamage(group.id, group.replicaID, remnant{
				members: group.members, damage: group.damage, term: group.term, last: group.last,
			})
		case group.log != nil:
			dataState := dataComplete
			if group.record.IsIncomplete {
				dataState = dataLost
			}
			h.createReplica(group.id, group.replicaID, group.log, group.members.entry, dataState).isResetSource = group.record.IsResetSource
			if group.id == MetadataGroup {
				h.output.MetadataChanges = append(h.output.MetadataChanges, MetadataChange{IsReset: true, Values: group.values})
			}
		}
	}
}

// CreateInitialReplicas durably creates the replicas of nodeID in a new cluster. No other empty replica is complete.
func (d *Disk) CreateInitialReplicas(nodeID uint64, groups []Group) error {
	updates := make([]storage.RaftUpdate, len(groups))
	for index, group := range groups {
		updates[index] = buildBootstrapUpdate(nodeID, group, &storage.Bootstrap{Applied: initialEntry})
	}
	return d.db.WriteRaft(updates, true)
}

// buildBootstrapUpdate creates the replica of nodeID in a group whose voters are all created at bootstrap.Applied.
func buildBootstrapUpdate(nodeID uint64, group Group, bootstrap *storage.Bootstrap) storage.RaftUpdate {
	start := bootstrap.Applied
	var members membership
	for _, voterID := range group.Nodes {
		members.voters = append(members.voters, uint64(makeReplicaID(start.Index, voterID)))
	}
	bootstrap.ConfState = members.buildConfState()
	record := &replicationpb.ReplicaRecord{Version: formatVersion, ReplicaId: uint64(makeReplicaID(start.Index, nodeID)), IsResetSource: start != initialEntry}
	return storage.RaftUpdate{Group: group.ID, Bootstrap: bootstrap, HardState: &raftpb.HardState{Term: &start.Term, Commit: &start.Index}, Metadata: mustMarshal(record)}
}

// bootstrapReplica starts the replica from which a reset continues group.
func (h *Host) bootstrapReplica(group Group, bootstrap *storage.Bootstrap) *replica {
	start, update := bootstrap.Applied, buildBootstrapUpdate(h.nodeID, group, bootstrap)
	log := &raftLog{truncated: start, last: start, hardState: update.HardState, confState: bootstrap.ConfState}
	r := h.createReplica(group.ID, makeReplicaID(start.Index, h.nodeID), log, start, dataComplete)
	r.hasData, r.isResetSource = false, true
	h.taskQueues.queueWrite(writeItem{replica: r, update: update, shouldSync: true})
	return r
}

func (h *Host) createEmptyReplica(group uint64, id replicaID) {
	r := h.createReplica(group, id, &raftLog{hardState: &raftpb.HardState{}, confState: membership{}.buildConfState()}, storage.EntryID{}, dataLost)
	if known := h.remnants[group]; known != nil {
		r.recovery.newest = known.members
	}
}

// close stops r and leaves its data on disk.
func (r *replica) close() {
	if r.leader != nil {
		r.endLeadership()
	}
	r.host.snapshotSender.cancel(r)
	r.host.snapshotReceiver.cancel(r)
	r.host.countSharedGroup(r.members, -1)
	r.host.cacheSize -= r.log.cacheSize
	r.host.replicas.remove(r.group)
	r.isClosed, r.leaderID, r.pendingApplies = true, 0, nil
	r.reportLeadership()
}

// remove deletes a replica whose removal is committed, and leaves a tombstone.
func (r *replica) remove() {
	r.host.logger.Debug("removing replica", "group", r.group)
	r.close()
	known := r.host.getRemnant(r.group)
	*known = remnant{removedID: r.id, members: selectNewerMembership(known.members, r.getNewestMembership())}
	r.host.taskQueues.queueWrite(writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Remove: true, Tombstone: known.encodeTombstone()}})
}

// ReportDamage tells the Host that the local data of group failed a check. The replica
// stops serving and is rebuilt from its peers. The only replica of a group carries on.
func (h *Host) ReportDamage(group uint64, damage error) {
	r := h.replicas.get(group)
	if r == nil || !r.hasData {
		return
	}
	if !r.isOnlyVoter() {
		r.discard(damage)
	} else if r.damage == nil {
		h.logger.Error("the only replica of a group is damaged; its intact stores stay in service", "group", group, "error", damage)
		r.damage = damage
	}
}

func (r *replica) isOnlyVoter() bool { return len(r.members.voters) == 1 && r.members.hasVoter(r.id) }

// isDamage distinguishes wrong or missing data from errors such as a lack of file descriptors.
func isDamage(err error) bool {
	return errors.Is(err, eventlog.ErrCorrupt) || errors.Is(err, errDiverged) || errors.Is(err, raft.ErrUnavailable)
}

// reportReadError is ReportDamage for the error of a read that can be repeated.
func (h *Host) reportReadError(group uint64, err error) {
	if isDamage(err) {
		h.ReportDamage(group, err)
	} else {
		h.logger.Warn("cannot read a replica", "group", group, "error", err)
	}
}

// discard replaces r by an empty replica. Its data is deleted only once a
// snapshot has arrived, so damage on every replica destroys nothing.
func (r *replica) discard(damage error) {
	if r.isClosed {
		return
	}
	r.close()
	r.host.recordDamage(r.group, r.id, remnant{
		members: r.getNewestMembership(), damage: damage, term: r.hardState.GetTerm(), last: r.log.last,
	})
}

// recordDamage starts the repair of a replica. If its ID is unreadable (0), the leader's next message supplies it.
func (h *Host) recordDamage(group uint64, id replicaID, known remnant) {
	if known.isDiverged() {
		h.logger.Error("replica has stopped and keeps its data, because its history conflicts with that of its peers; see lineal status", "group", group, "error", known.damage)
		h.counters.ConflictCount++
		h.taskQueues.divergedGroups.Store(group, true)
		// Its peers would stop at that membership too.
		known.members, id = membership{}, 0
	} else {
		h.logger.Error("replica is damaged and will be rebuilt from its peers", "group", group, "error", known.damage)
		h.counters.DamageCount++
	}
	previous := h.getRemnant(group)
	if previous.repairTime > 0 && h.now-previous.repairTime < 2*maxRepairDelay {
		known.repairDelay = min(max(2*previous.repairDelay, h.tuning.PeerTimeout), maxRepairDelay)
	}
	known.removedID, known.repairTime = previous.removedID, h.now+known.repairDelay
	h.remnants[group] = &known
	if id > known.removedID {
		h.createEmptyReplica(group, id)
	}
}
