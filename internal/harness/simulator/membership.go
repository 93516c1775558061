package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	maxNodeCount         = 8
	requestRetryInterval = time.Second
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
			via.submitChange(placement.Request{Action: action, Node: target.settings.Self}, func(result placement.Result) {
				if w.log("%s of %s gives error %v", action, target.name, result.Err); !isDone {
					isDone = handle(result)
				}
			})
		})
	}
	attempt()
}

func (n *nodeProcess) submitChange(request placement.Request, handle func(placement.Result)) {
	requestID := n.world.newID()
	n.resultHandlers[requestID] = handle
	n.state.Manager.Submit(requestID, request)
	n.requestFlush()
}

func (w *world) joinNode() bool {
	if len(w.nodes) >= maxNodeCount {
		return false
	}
	added := w.addNode()
	added.settings.SeedAddresses = w.listMemberAddresses(added)
	added.open()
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
	target.hasFirstDisk = false
	w.requestChange(placement.ActionRemove, target, func(result placement.Result) bool { return result.Err == nil || target.isMember })
	w.repairs = append(w.repairs, func() { w.schedule(nil, interventionDelay, func() { w.handleUnremovedNode(target) }) })
	return true
}

func (w *world) coverSetChanges(previous, next *placement.Map) {
	for _, member := range next.Nodes() {
		if previousID, nextID := previous.FindSetID(member.ID), next.FindSetID(member.ID); previousID != 0 && nextID != 0 && previousID != nextID {
			w.cover("placement: node changes its set")
		}
	}
	for _, group := range next.ListGroupIDs() {
		nodeIDs := next.Replicas(group)
		if slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool {
			return next.FindSetID(nodeID)*next.FindSetID(nodeIDs[0]) != 0 && next.FindSetID(nodeID) != next.FindSetID(nodeIDs[0])
		}) {
			w.cover("placement: group moves between sets")
		}
	}
}

// adoptMap stores a new map, and stops the node if the map has removed it.
func (n *nodeProcess) adoptMap(next *placement.Map) {
	w := n.world
	if next.Version > w.newestMap.Version {
		w.coverSetChanges(w.newestMap, next)
		w.newestMap = next
		w.log("map version %d has nodes %v and replicas %v", next.Version, next.Nodes(), w.listGroups())
	}
	n.schedule(w.drawDuration(0, time.Second), func() {
		current := n.state.Placement()
		if n.handleDiskError(engine.StorePlacement(n.db, current)); n.isStopped {
			return
		}
		n.storeWatermarks()
		if n.node.recordPeers(current); startup.IsRemoved(current, n.node.id) {
			w.cover("placement: removed node exits")
			n.node.stop()
			n.node.isMember = false
		}
	})
}
