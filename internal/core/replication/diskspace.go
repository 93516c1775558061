package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// DiskSpace classifies the free space of a node. Every envelope carries it.
type DiskSpace uint32

const (
	// DiskSpaceAvailable is above the node's reserve.
	DiskSpaceAvailable DiskSpace = iota
	// DiskSpaceLow is within the reserve, which is for the entries in flight, deletions and compactions.
	DiskSpaceLow
	// DiskSpaceExhausted is at the end of the reserve, which only another program or a compaction
	// reaches. The node's followers then store no events, and lag like those of a slow node.
	DiskSpaceExhausted
)

// exhaustedAllowance is the bytes of events that an exhausted node still stores. Those that were in flight must
// reach a majority, or no later entry could commit: neither a deletion, nor the one that a new leader needs for reads.
const exhaustedAllowance = 4 << 20

// SetDiskSpace reports the free space of this node. Until the next call, its followers store at most catchUpSize bytes
// of events that are already committed, or any amount for 0. The others are in flight, which the leaders' refusal bounds.
func (h *Host) SetDiskSpace(space DiskSpace, catchUpSize int) {
	if h.isCatchUpLimited, h.eventAllowance = catchUpSize > 0, catchUpSize; space == DiskSpaceExhausted {
		h.eventAllowance = exhaustedAllowance
	} else if h.isCatchUpLimited {
		// The measurement lacks the committed entries that are not applied yet.
		for _, r := range h.replicas.values {
			if r.leader == nil && r.applied.Index < min(r.leaderCommit, r.log.last.Index) {
				h.eventAllowance -= r.log.cacheSize
			}
		}
	}
	if h.diskSpace == space {
		return
	}
	h.diskSpace = space
	for _, p := range h.peers.values {
		if p.isLive {
			h.peers.reserveOutbox(p, 0)
		}
	}
}

// FindFullNode returns a node for whose disk the leader of group must refuse new events, or 0. A replica
// that is being rebuilt or is exhausted does not count, unless the others are no majority without it.
func (h *Host) FindFullNode(group uint64) uint64 {
	r := h.replicas.get(group)
	if r == nil || r.leader == nil {
		return 0
	}
	if h.diskSpace != DiskSpaceAvailable {
		return h.nodeID
	}
	var fullNodeID uint64
	storingCount := 1
	for _, f := range r.leader.followers {
		switch {
		case !f.isVoter || !f.peer.isLive:
		case f.peer.diskSpace == DiskSpaceAvailable:
			storingCount++
		case f.peer.diskSpace == DiskSpaceLow && f.matchIndex >= r.log.truncated.Index:
			return f.peer.nodeID
		default:
			fullNodeID = f.peer.nodeID
		}
	}
	if storingCount > len(r.members.voters)/2 {
		return 0
	}
	return fullNodeID
}

// canStoreEntries reports whether a follower has the memory and the disk space for an append. Its leader repeats one that it discards.
func (r *replica) canStoreEntries(m *replicationpb.RaftMessage) bool {
	h, entries := r.host, m.Entries
	isLimited := h.diskSpace == DiskSpaceExhausted || h.isCatchUpLimited && m.Index < m.Commit
	if isLimited && r.group != MetadataGroup && slices.ContainsFunc(entries, hasCommits) {
		if h.eventAllowance <= 0 {
			return false
		}
		h.eventAllowance -= measureEntries(entries)
	}
	return len(entries) == 0 || h.cacheSize < h.tuning.MaxBacklogSize || !h.taskQueues.isWriting()
}

func hasCommits(entry *replicationpb.Entry) bool {
	if raftpb.EntryType(entry.Type) != raftpb.EntryNormal || len(entry.Data) == 0 {
		return false
	}
	command, _ := storage.DecodeCommand(entry.Data) // Applying the entry reports any error.
	return len(command.Commits) > 0
}
