package replicationtest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// StoreID is the one store that the workload writes in each group.
const StoreID = "store"

// history is what any replica has ever applied in a group.
type history struct {
	// hashes holds the prefix hash of sequence number i at index i-1.
	hashes        []uint64
	leadersByTerm map[uint64]uint64
	commitTime    time.Duration
	longestGap    time.Duration
}

// leadership is a ready leader's term and the head after its proposals.
type leadership struct {
	term uint64
	head eventlog.Cursor
}

func (c *Cluster) getHistory(group uint64) *history {
	if c.histories[group] == nil {
		c.histories[group] = &history{leadersByTerm: map[uint64]uint64{}}
	}
	return c.histories[group]
}

// CountCommits returns the number of events that have been applied in group.
func (c *Cluster) CountCommits(group uint64) uint64 { return uint64(len(c.getHistory(group).hashes)) }

// ResetHistory makes the checks expect group to continue after its first commitCount events, as after an accepted loss.
func (c *Cluster) ResetHistory(group, commitCount uint64) {
	h := c.getHistory(group)
	h.hashes = h.hashes[:commitCount]
	clear(h.leadersByTerm)
}

// TakeLongestGap returns the longest time without an acknowledged commit in group since the previous call.
func (c *Cluster) TakeLongestGap(group uint64) time.Duration {
	h := c.getHistory(group)
	gap := max(h.longestGap, c.now-h.commitTime)
	h.longestGap, h.commitTime = 0, c.now
	return gap
}

// ReadHead returns the head of the workload's store on the node's disk.
func (n *Node) ReadHead(group uint64) eventlog.Cursor {
	head, err := n.DB.ReadHead(group, StoreID)
	require.NoError(n.cluster.t, err)
	return head.Cursor
}

func (n *Node) checkOutput(output *replication.Output) {
	c := n.cluster
	for _, result := range output.Applied {
		if c.IgnoresHistory {
			break
		}
		h := c.getHistory(result.Group)
		if result.Status == storage.StatusCommitted && result.Head.Seq == uint64(len(h.hashes))+1 {
			h.hashes = append(h.hashes, result.Head.Hash)
		}
		// Followers may apply first, but only the proposer can acknowledge.
		if l := n.leaderships[result.Group]; l != nil && l.term == result.Entry.Term {
			h.longestGap, h.commitTime = max(h.longestGap, c.now-h.commitTime), c.now
		}
		if result.Status != storage.StatusCommitted || h.hashes[result.Head.Seq-1] != result.Head.Hash {
			c.t.Fatalf("at %v node %d applied %+v, which differs from the history", c.now, n.ID, result)
		}
	}
	for _, change := range output.Leaderships {
		delete(n.leaderships, change.Group)
		if !change.IsReady {
			continue
		}
		h := c.getHistory(change.Group)
		if earlier, isTaken := h.leadersByTerm[change.Term]; isTaken && !c.IgnoresHistory {
			c.t.Fatalf("at %v node %d became ready as %+v, after node %d in the same term", c.now, n.ID, change, earlier)
		}
		h.leadersByTerm[change.Term] = n.ID
		n.leaderships[change.Group] = &leadership{term: change.Term, head: n.ReadHead(change.Group)}
	}
	for _, read := range output.Reads {
		expectedSeq, isPending := n.reads[read.RequestID]
		delete(n.reads, read.RequestID)
		if !isPending || (read.Err == nil && !c.IgnoresHistory && n.Host.HasReplica(read.Group) && n.ReadHead(read.Group).Seq < expectedSeq) {
			c.t.Fatalf("at %v node %d finished %+v twice or before sequence number %d", c.now, n.ID, read, expectedSeq)
		}
	}
}

// Write makes every node that believes it leads group propose an event, and sometimes start a read.
func (c *Cluster) Write(group uint64) {
	for _, n := range slices.Concat(c.Nodes, c.duplicates) {
		n.Write(group)
	}
}

// Write is Cluster.Write for one node.
func (n *Node) Write(group uint64) {
	c := n.cluster
	if l := n.leaderships[group]; n.Host != nil && l != nil && c.now >= n.pauseEnd {
		id := c.Random.Uint64()
		record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "client", ID: fmt.Sprint("term", l.term, ".", l.head.Seq), Type: "test", Data: c.drawPayload()})
		block := eventlog.NewBlock(l.head, record, 1)
		l.head = block.End
		command := storage.Command{Term: l.term, Commits: []storage.StoreCommit{{StoreID: StoreID, Commit: eventlog.Commit{Block: block}}}}
		if n.Host.Propose(group, storage.EncodeCommand(command)) == nil && c.Random.Float64() < c.ReadRate && n.Host.ReadIndex(group, id) == nil {
			n.reads[id] = c.CountCommits(group)
		}
		n.Wake()
	}
}

func (c *Cluster) drawPayload() []byte {
	if c.PayloadSize == 0 {
		return []byte("{}")
	}
	payload := make([]byte, 0, c.PayloadSize+8)
	for len(payload) < c.PayloadSize {
		payload = binary.LittleEndian.AppendUint64(payload, c.Random.Uint64())
	}
	return payload
}

// StartWrites calls Write for a random one of groups at each interval, until the result is called.
func (c *Cluster) StartWrites(interval time.Duration, groups ...uint64) (stop func()) {
	isStopped := false
	var write func()
	write = func() {
		if !isStopped {
			c.Write(groups[c.Random.IntN(len(groups))])
			c.Schedule(interval, write)
		}
	}
	write()
	return func() { isStopped = true }
}

// FindLeader returns the running node that is the ready leader of group in the highest term, or nil.
func (c *Cluster) FindLeader(group uint64) *Node {
	var leader *Node
	for _, n := range c.Nodes {
		if l := n.leaderships[group]; n.Host != nil && l != nil && (leader == nil || l.term > leader.leaderships[group].term) {
			leader = n
		}
	}
	return leader
}

// CheckConvergence returns nil if each of groups has one leader, and exactly the leader's
// voters have a replica, each with every event that was ever applied. Stopped nodes are ignored.
func (c *Cluster) CheckConvergence(groups ...uint64) error {
	statuses := map[uint64]map[uint64]replication.GroupStatus{}
	for _, group := range groups {
		statuses[group] = map[uint64]replication.GroupStatus{}
	}
	for _, n := range c.Nodes {
		if n.Host == nil {
			continue
		}
		for _, status := range n.Host.Status().Groups {
			if statuses[status.Group] != nil {
				statuses[status.Group][n.ID] = status
			}
		}
	}
	for _, group := range groups {
		if leader := c.FindLeader(group); leader == nil || !c.isConverged(group, leader.ID, statuses[group]) {
			return fmt.Errorf("group %d with %d events has not converged: %+v", group, c.CountCommits(group), statuses[group])
		}
	}
	return nil
}

func (c *Cluster) isConverged(group, leaderID uint64, statuses map[uint64]replication.GroupStatus) bool {
	expected := statuses[leaderID]
	running := slices.DeleteFunc(slices.Clone(expected.Voters), func(nodeID uint64) bool { return c.GetNode(nodeID).Host == nil })
	hasRunningLearner := slices.ContainsFunc(expected.Learners, func(nodeID uint64) bool { return c.GetNode(nodeID).Host != nil })
	if hasRunningLearner || !slices.Equal(running, slices.Sorted(maps.Keys(statuses))) {
		return false
	}
	for _, nodeID := range running {
		status := statuses[nodeID]
		if (status.State != replication.StateFollower && nodeID != leaderID) || status.Leader != leaderID ||
			status.AppliedIndex != expected.LastIndex || c.GetNode(nodeID).ReadHead(group).Seq != c.CountCommits(group) {
			return false
		}
	}
	return true
}
