package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

const nodeIDBitCount = 20

// MaxNodeID is the highest node ID.
const MaxNodeID = 1<<nodeIDBitCount - 1

// initialEntry is the log position at which every group starts. Its state is
// empty and its members are the initial placement.
var initialEntry = storage.EntryID{Index: 1, Term: 1}

// replicaID is a Raft ID: the index of the entry that added the replica,
// followed by its node ID. So an ID routes without a lookup, a node's later
// replica has a higher ID, and any committed membership tells whether an ID is
// yet to be added or already removed.
type replicaID uint64

func makeReplicaID(creationIndex, nodeID uint64) replicaID {
	return replicaID(creationIndex<<nodeIDBitCount | nodeID)
}

func (id replicaID) nodeID() uint64        { return uint64(id) & MaxNodeID }
func (id replicaID) creationIndex() uint64 { return uint64(id) >> nodeIDBitCount }

// membership is a group's configuration as of a committed entry. Its slices are immutable.
type membership struct {
	entry storage.EntryID
	// voters holds, in a joint configuration, both the old and the new voters.
	voters   []uint64
	learners []uint64
	// isEvenSwap: the configuration is joint, and both of its sets have the same even number of voters.
	isEvenSwap bool
}

func makeMembership(entry storage.EntryID, state *raftpb.ConfState) membership {
	voters := slices.Concat(state.GetVoters(), state.GetVotersOutgoing())
	slices.Sort(voters)
	outgoingCount := len(state.GetVotersOutgoing())
	isEvenSwap := outgoingCount > 0 && outgoingCount%2 == 0 && outgoingCount == len(state.GetVoters())
	return membership{entry, slices.Compact(voters), state.GetLearners(), isEvenSwap}
}

func decodeMembership(m *replicationpb.Membership) membership {
	return membership{storage.EntryID{Index: m.GetIndex(), Term: m.GetTerm()}, m.GetVoters(), m.GetLearners(), m.GetIsEvenSwap()}
}

func (m membership) encode() *replicationpb.Membership {
	return &replicationpb.Membership{Index: m.entry.Index, Term: m.entry.Term, Voters: m.voters, Learners: m.learners, IsEvenSwap: m.isEvenSwap}
}

func (m membership) buildConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: m.voters, Learners: m.learners})
}

func (m membership) listReplicas() []uint64 { return slices.Concat(m.voters, m.learners) }

func (m membership) hasVoter(id replicaID) bool   { return slices.Contains(m.voters, uint64(id)) }
func (m membership) hasLearner(id replicaID) bool { return slices.Contains(m.learners, uint64(id)) }

// findReplica returns the member on nodeID, or 0.
func (m membership) findReplica(nodeID uint64) replicaID {
	for _, id := range m.listReplicas() {
		if replicaID(id).nodeID() == nodeID {
			return replicaID(id)
		}
	}
	return 0
}

func (m membership) hasRemoved(id replicaID) bool {
	// A membership without voters is unknown, not empty.
	return len(m.voters) > 0 && m.entry.Index >= id.creationIndex() && !m.hasVoter(id) && !m.hasLearner(id)
}

func selectNewerMembership(a, b membership) membership {
	if b.entry.Index > a.entry.Index {
		return b
	}
	return a
}

// listNodes returns the nodes of replicaIDs, sorted and without duplicates.
func listNodes(replicaIDs []uint64) []uint64 {
	nodeIDs := make([]uint64, len(replicaIDs))
	for index, id := range replicaIDs {
		nodeIDs[index] = replicaID(id).nodeID()
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// decodeMembershipChange returns the change in an entry of type EntryConfChangeV2.
func decodeMembershipChange(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		// The entry was encoded by Raft and passed the checksums of the transport and the disk.
		panic(err)
	}
	return change
}

// listPendingChanges returns the membership changes in the entries after r.members.
func (r *replica) listPendingChanges() (changes []*raftpb.ConfChangeV2) {
	for _, entry := range r.log.listEntriesAfter(r.members.entry.Index) {
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			changes = append(changes, decodeMembershipChange(entry))
		}
	}
	return changes
}

// listPendingMembers returns the replicas that entries after r.members add, promote or demote.
func (r *replica) listPendingMembers() []uint64 {
	var replicaIDs []uint64
	for _, pending := range r.listPendingChanges() {
		for _, change := range pending.GetChanges() {
			if change.GetType() != raftpb.ConfChangeRemoveNode {
				replicaIDs = append(replicaIDs, change.GetNodeId())
			}
		}
	}
	return replicaIDs
}

// isBehind reports whether a log that ends at a is less complete, in Raft's order, than one that ends at b.
func isBehind(a, b storage.EntryID) bool {
	return a.Term < b.Term || (a.Term == b.Term && a.Index < b.Index)
}

func selectMoreComplete(a, b storage.EntryID) storage.EntryID {
	if isBehind(a, b) {
		return b
	}
	return a
}

func getEntryID(entry *raftpb.Entry) storage.EntryID {
	return storage.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// mustMarshal encodes a message of this package. None has a field that can fail to encode.
func mustMarshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}
