package simulator

import (
	"context"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// cluster holds the nodes, by ID from 1.
type cluster struct {
	nodes   []*node
	network network
	// newestMap is the newest map that any node has had.
	newestMap *placement.Map
	// newestMemberships holds, for each group, the status with the newest membership that recordMemberships has seen.
	newestMemberships []replication.GroupStatus
	// processes lists every run of every node.
	processes []*nodeProcess
	// unmountedCount counts the nodes that run without their disk, which they will get back.
	unmountedCount int
	// bypassedNodes lists the nodes that were silent during a promotion and have not caught up since.
	bypassedNodes []*node
	// isAcceptingLoss is set from the loss of a majority until every node has caught up.
	isAcceptingLoss bool
	// downNode stays down during the restart phase.
	downNode *node
}

func (w *world) startCluster() {
	w.network.routes = map[[2]uint64]*route{}
	var members []placement.Node
	for range w.scenario.nodeCount {
		members = append(members, w.addNode().settings.Self)
	}
	for _, added := range w.nodes {
		settings := &added.settings
		settings.InitialNodes, settings.PartitionCount, settings.ReplicaCount = members, w.scenario.partitionCount, w.scenario.replicaCount
		added.isMember = true
	}
	var err error
	w.newestMap, err = placement.NewInitialMap(members, w.scenario.partitionCount, w.scenario.replicaCount)
	w.require(err)
	for _, added := range w.nodes {
		added.start()
	}
	w.initializeCluster()
}

func (w *world) listMemberAddresses(self *node) (addresses []string) {
	for _, other := range w.nodes {
		if other != self && other.isMember {
			addresses = append(addresses, other.name)
		}
	}
	return addresses
}

// drawMember returns a node that is not removed, but may be stopped.
func (w *world) drawMember() *node {
	for {
		if drawn := drawItem(&w.scheduler, w.nodes...); drawn.isMember {
			return drawn
		}
	}
}

// listGroups returns the nodes that hold each group or that it is moving to.
func (w *world) listGroups() []replication.Group {
	groups := []replication.Group{{ID: replication.MetadataGroup, Nodes: w.newestMap.Replicas(replication.MetadataGroup)}}
	for partition := range uint64(w.newestMap.PartitionCount()) {
		groups = append(groups, replication.Group{ID: partition, Nodes: w.newestMap.Replicas(partition)})
	}
	return groups
}

func (w *world) listReplicas(store *store) (replicas []*node) {
	for _, id := range w.newestMap.Replicas(store.partition) {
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

// recordMemberships updates world.newestMemberships from the replicas of n, if it runs.
func (n *node) recordMemberships() {
	if n.isStopped {
		return
	}
	w := n.world
	for _, group := range n.state.Host.Status().Groups {
		index := slices.IndexFunc(w.newestMemberships, func(newest replication.GroupStatus) bool { return newest.Group == group.Group })
		if index < 0 {
			w.newestMemberships = append(w.newestMemberships, group)
		} else if group.MembershipIndex > w.newestMemberships[index].MembershipIndex {
			w.newestMemberships[index] = group
		}
	}
}

// listExpectedGroups returns the groups that count on n: in the map, in a leader's membership or in
// the newest one. A cancelled move can leave a voter outside the map while the group has no leader.
func (n *node) listExpectedGroups() (groupIDs []uint64) {
	for _, group := range n.world.listGroups() {
		if slices.Contains(group.Nodes, n.id) {
			groupIDs = append(groupIDs, group.ID)
		}
	}
	for _, peer := range n.world.nodes {
		if peer.recordMemberships(); peer.isStopped {
			continue
		}
		for _, group := range peer.state.Host.ListLeaderReports() {
			if slices.Contains(group.Voters, n.id) || slices.Contains(group.Learners, n.id) {
				groupIDs = append(groupIDs, group.Group)
			}
		}
	}
	for _, group := range n.world.newestMemberships {
		if slices.Contains(group.Voters, n.id) {
			groupIDs = append(groupIDs, group.Group)
		}
	}
	return groupIDs
}

// findUnsettledGroup describes a group of which n should have a current replica but does not, if any.
func (n *node) findUnsettledGroup() string {
	expectedIDs := n.listExpectedGroups()
	switch {
	case len(expectedIDs) == 0:
		return ""
	case n.isStopped || n.isPaused || n.hasFailedDisk || !n.scrub():
		return fmt.Sprintf("%s is stopped, paused or damaged, and has the groups %v", n.name, expectedIDs)
	}
	groups := n.state.Host.Status().Groups
	for _, expectedID := range expectedIDs {
		index := slices.IndexFunc(groups, func(group replication.GroupStatus) bool { return group.Group == expectedID })
		if index < 0 {
			return fmt.Sprintf("%s has no replica of group %d", n.name, expectedID)
		}
		if group := groups[index]; group.AppliedIndex < group.LastIndex || (group.State != replication.StateFollower && group.State != replication.StateLeader) {
			return fmt.Sprintf("%s has %+v", n.name, group)
		}
	}
	return ""
}

// isRecoveringFromLoss uses the status that an operator would wait for.
func (n *node) isRecoveringFromLoss() bool {
	n.hasLostData = n.hasLostData && (n.findUnsettledGroup() != "" || !n.canRestart())
	return n.hasLostData || (n.isBeingRemoved && len(n.listExpectedGroups()) > 0)
}

// canRestart finds the damage that only a start reads, and that costs the whole disk.
func (n *node) canRestart() bool {
	db, err := storage.Open(n.engine.Clone(), n.world.scenario.storage)
	if err == nil {
		_, err = startup.Load(db)
	}
	return err == nil && !slices.ContainsFunc(n.damagedNodeValues, func(name string) bool {
		_, err := db.ReadNodeValue(name)
		return err != nil
	})
}

// hasDurableDamage reports whether a power loss would leave n with a damaged replica of one of the
// groups of holder. A scrub misses damage under an unsynced write, such as its own checkpoint.
func (n *node) hasDurableDamage(holder *node) bool {
	if !n.wasDamaged {
		return false
	}
	db, err := storage.Open(n.engine.Crash(0), n.world.scenario.storage)
	heldIDs := holder.listExpectedGroups()
	return slices.ContainsFunc(n.listExpectedGroups(), func(groupID uint64) bool {
		return slices.Contains(heldIDs, groupID) && (err != nil || n.isDamage(db.Verify(context.Background(), groupID)))
	})
}

// findUnsettledReplica describes a replica that is not current, if any.
func (w *world) findUnsettledReplica() string {
	for _, current := range w.nodes {
		if description := current.findUnsettledGroup(); description != "" {
			return description
		}
	}
	activeNodes := slices.DeleteFunc(w.newestMap.Nodes(), func(listed placement.Node) bool { return listed.State != placement.NodeActive })
	hasEnoughNodes := len(activeNodes) >= w.scenario.replicaCount
	isLeaving := func(id uint64) bool {
		return !slices.ContainsFunc(activeNodes, func(active placement.Node) bool { return active.ID == id })
	}
	for _, group := range w.listGroups() {
		if hasEnoughNodes && (len(group.Nodes) != w.scenario.replicaCount || slices.ContainsFunc(group.Nodes, isLeaving)) {
			return fmt.Sprintf("group %d is on the nodes %v of %v", group.ID, group.Nodes, w.newestMap.Nodes())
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
	var commitTimes commitTimeCheck
	for _, replica := range w.listReplicas(store) {
		if replica.isStopped {
			continue
		}
		log := store.recorder.BeginLog(replica.name, false)
		for {
			blocks, err := replica.db.ReadBlocks(store.partition, store.id, log.AfterSeq(), eventlog.MaxPlainSize)
			if w.require(err); len(blocks) == 0 {
				break
			}
			for _, block := range blocks {
				w.require(commitTimes.addBlock(store.id, block))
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
		if !current.isStopped {
			w.log("%s has map version %d and %+v", current.name, current.state.Placement().Version, current.state.Host.Status())
		}
	}
	for _, d := range w.devices {
		w.log("%s has %+v", d.name, d.machine.Status())
	}
}
