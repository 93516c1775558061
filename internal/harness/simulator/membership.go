package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	maxNodeCount         = 7
	requestRetryInterval = time.Second
	// interventionDelay is how long after the faults the operator acts on a destroyed node.
	interventionDelay = 12 * time.Second
)

// membershipFaults occur only in scenarios that are long enough for moves.
var membershipFaults = []fault{
	{"node joins", (*world).joinNode},
	{"node is drained", (*world).drainNode},
	{"node is destroyed and replaced", (*world).replaceNode},
}

// requestChange repeats request on random nodes until handle accepts a result.
func (w *world) requestChange(action placement.Action, target *node, handle func(placement.Result) (isDone bool)) {
	isDone := false
	var attempt func()
	attempt = func() {
		if isDone {
			return
		}
		w.schedule(nil, requestRetryInterval, attempt)
		via := w.drawMember().nodeProcess
		via.schedule(0, func() {
			requestID := w.newID()
			via.resultHandlers[requestID] = func(result placement.Result) {
				if w.log("%s of %s gives error %v", action, target.name, result.Err); !isDone {
					isDone = handle(result)
				}
			}
			via.state.Manager.Submit(requestID, placement.Request{Action: action, Node: placement.Node{ID: target.id, PeerAddress: target.name}})
			via.requestFlush()
		})
	}
	attempt()
}

func (w *world) joinNode() bool {
	if len(w.nodes) >= maxNodeCount {
		return false
	}
	added := w.addNode()
	w.requestChange(placement.ActionJoin, added, func(result placement.Result) bool {
		if result.Err == nil {
			added.knownMap, added.isMember = result.Map, true
			added.start()
		}
		return result.Err == nil
	})
	return true
}

// drainNode drains a node and then removes it, or sometimes changes its mind.
func (w *world) drainNode() bool {
	target := w.drawNode()
	w.requestChange(placement.ActionDrain, target, func(result placement.Result) bool {
		switch {
		case result.Err != nil:
			return errors.Is(result.Err, placement.ErrInvalid)
		case w.drawChance(0.3):
			w.schedule(nil, w.drawFaultDuration(), func() {
				w.requestChange(placement.ActionActivate, target, func(result placement.Result) bool { return !errors.Is(result.Err, placement.ErrUnavailable) })
			})
		case w.mayLoseData(target):
			target.isBeingRemoved = true
			w.requestChange(placement.ActionRemove, target, func(result placement.Result) bool { return result.Err == nil || w.isCalm })
		}
		return true
	})
	return true
}

// replaceNode destroys a node, adds another, and asks for the removal of the first.
func (w *world) replaceNode() bool {
	target := w.drawNode()
	if target.isStopped || !w.mayLoseData(target) || !w.joinNode() {
		return false
	}
	w.log("%s is destroyed", target.name)
	target.stop()
	target.engine, target.backup, target.hasLostData, target.isMember = kv.NewMemory(), nil, true, false
	w.requestChange(placement.ActionRemove, target, func(result placement.Result) bool { return result.Err == nil || target.isMember })
	w.repairs = append(w.repairs, func() { w.schedule(nil, interventionDelay, func() { w.intervene(target) }) })
	return true
}

// intervene does what the status and the refusals tell an operator whose groups
// still wait for a destroyed node.
func (w *world) intervene(destroyed *node) {
	if listed, _ := w.newestMap.FindNode(destroyed.id); listed.State != placement.NodeRemoved {
		w.cover("operator: destroyed node restarted with an empty disk")
		destroyed.isMember = true
		destroyed.start()
	}
}

// assertDisks makes the operator's assertion wherever it is true and a replica waits for a removed node.
func (w *world) assertDisks() {
	w.schedule(nil, interventionDelay, w.assertDisks)
	for _, current := range w.nodes {
		if current.isStopped || (current.isRecoveringFromLoss() && current.hasLostData) {
			continue
		}
		for _, group := range current.state.Host.Status().Groups {
			// A replica of a group that has moved away can only come from an old disk.
			if group.CanAssert && (slices.Contains(current.listExpectedGroups(), group.Group) || current.isNamedVoter(group.Group)) &&
				slices.ContainsFunc(group.AwaitedNodes, func(id uint64) bool { return !w.nodes[id-1].isMember }) {
				w.cover("operator: disk asserted to be current")
				current.state.Host.AssertDiskIsCurrent()
				current.requestFlush()
				break
			}
		}
	}
}

// isNamedVoter reports whether a replica that the map assigns to groupID counts n as a voter.
// The map itself omits n if a move was cancelled between its promotion and the loss of the leader.
func (n *node) isNamedVoter(groupID uint64) bool {
	return slices.ContainsFunc(n.world.newestMap.Replicas(groupID), func(peerID uint64) bool {
		peer := n.world.nodes[peerID-1]
		return !peer.isStopped && slices.ContainsFunc(peer.state.Host.Status().Groups, func(group replication.GroupStatus) bool {
			return group.Group == groupID && slices.Contains(group.Voters, n.id)
		})
	})
}

// adoptMap stores a new map, and stops the node if the map has removed it.
func (n *nodeProcess) adoptMap(next *placement.Map) {
	w := n.world
	if next.Version > w.newestMap.Version {
		w.newestMap = next
		w.log("map version %d has nodes %v and replicas %v", next.Version, next.Nodes(), w.listGroups())
	}
	n.schedule(w.drawDuration(0, time.Second), func() {
		n.handleDiskError(engine.StorePlacement(n.db, n.state.Placement()))
		if listed, _ := next.FindNode(n.node.id); listed.State == placement.NodeRemoved && !n.isStopped {
			w.cover("placement: removed node exits")
			n.node.stop()
			n.node.isMember = false
		}
	})
}
