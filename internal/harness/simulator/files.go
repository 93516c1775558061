package simulator

import (
	"errors"
	"slices"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const foreignClusterID = "predecessor"

// fileState is the state of the database, the peer file or the watermark file at a start.
type fileState string

const (
	fileCurrent fileState = "current"
	fileOld     fileState = "old"
	fileMissing fileState = "missing"
	fileForeign fileState = "foreign"
)

// restartOnOtherFiles draws the state of each file of a node independently.
func (w *world) restartOnOtherFiles() bool {
	target := w.drawNode()
	if target.isStopped || target.backup == nil || target.peerRecord == nil || w.stores[0].getHeadSeq() == 0 || !w.mayLoseData(target) || w.hasBypassedVoter() {
		return false
	}
	// An empty node joins the cluster that its peer file names, so two foreign files would agree with each other.
	if slices.ContainsFunc(w.nodes, func(other *node) bool { return other.hasForeignDisk || other.hasForeignPeerFile() }) {
		return false
	}
	drawState := func(name string) fileState {
		state := drawItem(&w.scheduler, fileCurrent, fileOld, fileMissing, fileForeign)
		w.cover("files: " + string(state) + " " + name)
		w.log("%s has a %s %s", target.name, state, name)
		return state
	}
	clusterID, database := target.peerRecord.ClusterID, drawState("database")
	switch database {
	case fileCurrent:
		w.stopNode(target, keepDisk)
	case fileOld:
		w.replaceDisk(target, target.backup.Clone())
	case fileMissing:
		w.replaceDisk(target, kv.NewMemory())
	case fileForeign:
		w.replaceDisk(target, w.createForeignDisk(target))
	}
	if state := drawState("peer file"); state != fileCurrent {
		foreign := &startup.PeerRecord{ClusterID: foreignClusterID, NodeID: target.id, MapVersion: 1}
		target.peerRecord = map[fileState]*startup.PeerRecord{fileOld: target.oldPeerRecord, fileForeign: foreign}[state]
	}
	// The node ignores a foreign watermark file when it reads it.
	if state := drawState("watermark file"); state != fileCurrent {
		target.watermarks, target.hasLostWatermarks = map[fileState]replication.Watermarks{fileOld: target.oldWatermarks}[state], true
	}
	w.scheduleRepair(w.scenario.maxFaultDuration+w.drawFaultDuration(), func() { w.correctFiles(target, clusterID) })
	return true
}

func (n *node) hasForeignPeerFile() bool {
	return n.peerRecord != nil && n.peerRecord.ClusterID == foreignClusterID
}

// createForeignDisk returns the disk of target in a predecessor with the same settings.
func (w *world) createForeignDisk(target *node) *kv.Memory {
	nodes := w.nodes[0].settings.InitialNodes
	if !slices.Contains(nodes, target.settings.Self) {
		nodes = append(slices.Clone(nodes), target.settings.Self)
	}
	foreign, err := placement.NewInitialMap(nodes, w.scenario.partitionCount, w.scenario.replicaCount)
	w.require(err)
	foreign.ClusterID = foreignClusterID
	disk := kv.NewMemory()
	db, err := storage.Open(disk, w.scenario.storage)
	w.require(err)
	w.require(errors.Join(db.WriteIdentity(storage.Identity{ClusterID: foreignClusterID, NodeID: target.id}), engine.StorePlacement(db, foreign)))
	target.hasForeignDisk = true
	return disk
}

// correctFiles does what the errors of a node with a foreign or missing file advise.
func (w *world) correctFiles(target *node, clusterID string) {
	if target.hasForeignDisk {
		target.engine, target.hasForeignDisk = kv.NewMemory(), false
	}
	if target.hasForeignPeerFile() {
		target.peerRecord = nil
		target.abortStart()
	}
	target.start()
	w.schedule(nil, interventionDelay/2, func() {
		if target.starting != nil && target.peerRecord == nil {
			w.cover("operator: cluster ID stated")
			target.settings.ClusterID = clusterID
			target.open()
		}
	})
}
