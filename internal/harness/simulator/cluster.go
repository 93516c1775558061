package simulator

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/placement"
	"github.com/wistera/lineal/internal/replication"
)

// cluster holds the nodes, by ID from 1.
type cluster struct {
	nodes      []*node
	network    network
	initialMap *placement.Map
	// processes lists every run of every node.
	processes []*nodeProcess
}

func (w *world) startCluster() {
	var members []placement.Node
	for id := range uint64(w.scenario.nodeCount) {
		members = append(members, placement.Node{ID: id + 1, PeerAddress: fmt.Sprintf("node%d", id+1)})
	}
	var err error
	w.initialMap, err = placement.NewInitialMap(members, w.scenario.partitionCount, w.scenario.replicaCount)
	w.require(err)
	w.network.routes = map[[2]uint64]*route{}
	for range members {
		w.addNode()
	}
}

func (w *world) listReplicas(store *store) (replicas []*node) {
	for _, id := range w.initialMap.Replicas(store.partition) {
		replicas = append(replicas, w.nodes[id-1])
	}
	return replicas
}

// findLeader returns a running node that believes it leads the store, or nil.
func (w *world) findLeader(store *store) *node {
	for _, candidate := range w.nodes {
		if !candidate.isStopped && candidate.state.Host.Leadership(store.partition).IsReady {
			return candidate
		}
	}
	return nil
}

func (w *world) transferLeadership() bool {
	store := w.drawStore()
	leader := w.findLeader(store)
	if leader == nil || leader.isPaused {
		return false
	}
	leader.requestFlush()
	if current := leader.nodeProcess; w.drawChance(0.5) {
		current.setHandover(true)
		w.scheduleRepair(w.drawFaultDuration(), func() { current.setHandover(false) })
		return true
	}
	return leader.state.Host.TransferLeadership(store.partition, 0) == nil
}

// setHandover starts or abandons a graceful shutdown.
func (n *nodeProcess) setHandover(isLeaving bool) {
	n.state.Host.SetAvoidLeadership(isLeaving)
	n.requestFlush()
}

// findUnsettledGroup describes a group of which n does not have a current replica, if any.
func (n *node) findUnsettledGroup() string {
	if n.isStopped {
		return n.name + " is stopped"
	}
	if n.isPaused || n.hasFailedDisk || !n.scrub() {
		return n.name + " is paused or damaged"
	}
	groups := n.state.Host.Status().Groups
	for _, expected := range n.world.initialMap.ListGroups(n.id) {
		index := slices.IndexFunc(groups, func(group replication.GroupStatus) bool { return group.Group == expected.ID })
		if index < 0 {
			return fmt.Sprintf("%s has no replica of group %d", n.name, expected.ID)
		}
		if group := groups[index]; group.AppliedIndex < group.LastIndex || (group.State != replication.StateFollower && group.State != replication.StateLeader) {
			return fmt.Sprintf("%s has %+v", n.name, group)
		}
	}
	return ""
}

// isRecoveringFromLoss uses the status that an operator would wait for.
func (n *node) isRecoveringFromLoss() bool {
	n.hasLostData = n.hasLostData && n.findUnsettledGroup() != ""
	return n.hasLostData
}

// findUnsettledReplica describes a replica that is not current, if any.
func (w *world) findUnsettledReplica() string {
	for _, current := range w.nodes {
		if description := current.findUnsettledGroup(); description != "" {
			return description
		}
	}
	for _, store := range w.stores {
		for _, replica := range w.listReplicas(store) {
			head, err := replica.db.ReadHead(store.partition, store.id)
			if !replica.checkRead(store.partition, err) || head.Seq < store.getHeadSeq() {
				return fmt.Sprintf("%s has %s up to seq %d of %d", replica.name, store.id, head.Seq, store.getHeadSeq())
			}
		}
	}
	return ""
}

func (w *world) recordLogs(store *store) {
	for _, replica := range w.listReplicas(store) {
		log := store.recorder.BeginLog(replica.name, false)
		for {
			blocks, err := replica.db.ReadBlocks(store.partition, store.id, log.AfterSeq(), eventlog.MaxPlainSize)
			if w.require(err); len(blocks) == 0 {
				break
			}
			for _, block := range blocks {
				records, err := block.AppendRecords(nil, log.AfterSeq())
				w.require(err)
				for index := range records {
					log.Add(&records[index].Event)
				}
			}
		}
		log.Finish()
	}
}

// logStatus writes the state of a run that is stuck to the trace.
func (w *world) logStatus() {
	for _, current := range w.nodes {
		w.log("%s has %+v", current.name, current.state.Host.Status())
	}
	for _, d := range w.devices {
		w.log("%s has %+v", d.name, d.machine.Status())
	}
}
