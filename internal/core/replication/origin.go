package replication

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// ErrSecondCluster means that the initial nodes created the cluster again on empty disks, while
// the nodes that had joined it were out of contact.
var ErrSecondCluster = errors.New("the cluster was created twice")

const (
	originUndecided = replicationpb.DiskOrigin_DISK_ORIGIN_UNDECIDED
	originOriginal  = replicationpb.DiskOrigin_DISK_ORIGIN_ORIGINAL
	originUpgraded  = replicationpb.DiskOrigin_DISK_ORIGIN_UPGRADED
	originAdded     = replicationpb.DiskOrigin_DISK_ORIGIN_ADDED

	nodeRecordName = "disks"
	// unknownDiskID stands for a disk that a peer must have had. Real IDs are odd.
	unknownDiskID = 2
	// After ErrSecondCluster, the next start listens for this many times Tuning.CreationDelay.
	conflictDelayFactor = 5
)

// nodeRecord is what a node stores about its own disk and those of its peers.
type nodeRecord struct {
	Version int                      `json:"version"`
	DiskID  uint64                   `json:"disk_id"`
	Origin  replicationpb.DiskOrigin `json:"origin"`
	// PeerDiskIDs holds the disk ID under which this node first knew each peer.
	PeerDiskIDs map[uint64]uint64 `json:"peer_disk_ids"`
	Founder     FounderDisk       `json:"founder,omitzero"`
	// GoneNodes accumulates the arguments of Host.MarkNodesGone.
	GoneNodes []uint64 `json:"gone_nodes,omitempty"`
	// HasConflict: the last start ended with ErrSecondCluster.
	HasConflict bool `json:"has_conflict,omitempty"`
	// HasReplacedDatabase: Config.HasReplacedDatabase was set at some start.
	HasReplacedDatabase bool `json:"has_replaced_database,omitempty"`
	// Generations and SupersededIncarnations are copies from the generationTable.
	Generations            map[uint64]uint64 `json:"generations,omitempty"`
	SupersededIncarnations map[uint64]uint64 `json:"superseded_incarnations,omitempty"`
}

// diskOrigin tells a new cluster from one whose nodes have lost their disks. The replicas of a
// group cannot: in both cases all of them may be empty.
//
// Every data directory has a random ID. Nodes store the first ID that they see of each peer and
// return it in every envelope. An initial node's directory is original once all other initial
// nodes, or one that is original itself, have returned its ID. It is not if any node returns another.
// An undecided node returns no ID until it has stored those of all initial nodes. So once one
// directory is original, each initial node can notice the loss of any other.
type diskOrigin struct {
	host *Host
	// stored is durable, and next includes the later changes. Only stored has any effect.
	stored, next nodeRecord
	isChanged    bool
	initialNodes []uint64
	// unconfirmedNodes lists the initial nodes whose confirmation an undecided disk lacks.
	unconfirmedNodes []uint64
	// unknownNodes lists the initial nodes that may be missing from PeerDiskIDs, as after a lost disk.
	unknownNodes []uint64
	// Until decisionTime, the node listens for nodes that have joined, whose addresses it may not know.
	decisionTime time.Duration
	// conflictingNode, if not 0, knows this node from an earlier cluster.
	conflictingNode uint64
}

func newDiskOrigin(config Config, stored StoredState, diskID uint64, creationDelay time.Duration) diskOrigin {
	o := diskOrigin{
		initialNodes:     config.InitialNodes,
		unconfirmedNodes: slices.DeleteFunc(slices.Clone(config.InitialNodes), func(nodeID uint64) bool { return nodeID == config.NodeID }),
	}
	if o.unknownNodes = slices.Clone(o.unconfirmedNodes); len(o.unconfirmedNodes) > 0 {
		o.decisionTime = creationDelay
	}
	if record := stored.nodeRecord; record != nil && record.DiskID != 0 {
		if o.stored, o.next = *record, *record; record.HasConflict {
			o.decisionTime = conflictDelayFactor * creationDelay
		}
		o.next.PeerDiskIDs = maps.Clone(record.PeerDiskIDs)
		if config.HasReplacedDatabase && !record.HasReplacedDatabase {
			o.next.HasReplacedDatabase, o.isChanged = true, true
		}
		return o
	}
	o.stored.Origin, o.isChanged = originUndecided, true
	o.next = nodeRecord{Version: formatVersion, DiskID: diskID, Origin: originUndecided, PeerDiskIDs: map[uint64]uint64{}, HasReplacedDatabase: config.HasReplacedDatabase}
	switch {
	case stored.nodeRecord == nil && len(stored.groups) > 0:
		o.next.Origin = originUpgraded
	case stored.nodeRecord != nil || len(config.InitialNodes) == 0 || config.HasReplacedDatabase:
		o.next.Origin = originAdded
	}
	return o
}

// getDataState returns the state of a replica that is stored with record.
func (o *diskOrigin) getDataState(record *replicationpb.ReplicaRecord) replicationpb.DataState {
	switch {
	case record.IsIncomplete:
		return dataLost
	case record.IsInitial:
		return o.getInitialDataState()
	}
	return dataComplete
}

func (o *diskOrigin) getInitialDataState() replicationpb.DataState {
	switch o.stored.Origin {
	case originOriginal:
		return dataComplete
	case originUndecided:
		return dataUndecided
	default:
		return dataLost
	}
}

func (o *diskOrigin) fillHeader(to uint64, envelope *replicationpb.Envelope) {
	envelope.DiskOrigin, envelope.DiskId = o.stored.Origin, o.stored.DiskID
	if o.stored.Origin != originUndecided || o.hasAllInitialDiskIDs() {
		envelope.ReceiverDiskId = o.stored.PeerDiskIDs[to]
	}
	if envelope.ReceiverDiskId == 0 && slices.Contains(o.host.peers.removedNodes, to) {
		envelope.ReceiverDiskId = unknownDiskID
	}
	o.host.GetFounder().fillHeader(envelope)
}

func (o *diskOrigin) hasAllInitialDiskIDs() bool {
	return len(o.stored.PeerDiskIDs) >= len(o.initialNodes)-1 && len(o.listNodesWithoutDiskID()) == 0
}

func (o *diskOrigin) listNodesWithoutDiskID() []uint64 {
	return slices.DeleteFunc(slices.Clone(o.initialNodes), func(nodeID uint64) bool {
		return nodeID == o.host.nodeID || o.stored.PeerDiskIDs[nodeID] != 0
	})
}

// listAwaitedNodes returns the nodes that delay the decision. One that is unknown also delays the others' confirmations.
func (o *diskOrigin) listAwaitedNodes() []uint64 {
	if nodeIDs := o.listNodesWithoutDiskID(); len(nodeIDs) > 0 {
		return nodeIDs
	}
	return slices.Clone(o.unconfirmedNodes)
}

// checkPeer reports whether envelope may be handled. None may after one from an earlier cluster,
// whose logs have other entries at the same indexes and terms.
func (o *diskOrigin) checkPeer(p *peer, envelope *replicationpb.Envelope) bool {
	from, knownID := p.nodeID, envelope.ReceiverDiskId
	o.updateForeignState(p, envelope)
	if (p.isForeign || (knownID != o.next.DiskID && knownID > unknownDiskID)) && o.next.Origin == originOriginal && o.conflictingNode == 0 &&
		len(o.initialNodes) > 0 && !slices.Contains(o.initialNodes, from) {
		o.conflictingNode, o.next.HasConflict, o.isChanged = from, true, true
	}
	return o.conflictingNode == 0 && !p.isForeign
}

// rememberPeer records the first disk of the sender of envelope.
func (o *diskOrigin) rememberPeer(from uint64, envelope *replicationpb.Envelope) {
	knownID := o.next.PeerDiskIDs[from]
	diskID := knownID
	switch origin := envelope.DiskOrigin; {
	case knownID > unknownDiskID:
	case origin == originOriginal || origin == originUpgraded:
		diskID = envelope.DiskId
	case origin != originUndecided || o.next.Origin == originUpgraded:
		// A cluster that is older than its records has no new initial node.
		diskID = unknownDiskID
	case o.next.Origin == originAdded && (o.next.HasReplacedDatabase || o.next.Founder != FounderDisk{} || o.host.knowsOfCommits()):
		// The cluster exists, and this node has lost its record of the peer's first disk.
	case knownID == 0 && len(o.initialNodes) > 0:
		// A node that has joined records no undecided disk, because checkPeer takes its word as proof.
		diskID = envelope.DiskId
	}
	if diskID != knownID {
		o.next.PeerDiskIDs[from], o.isChanged = diskID, true
	}
}

// knowsOfCommits reports whether any group has committed an entry since its creation.
func (h *Host) knowsOfCommits() bool {
	hasCommit := func(members membership) bool { return members.entry.Index > initialEntry.Index }
	return slices.ContainsFunc(h.replicas.values, func(r *replica) bool { return hasCommit(r.getNewestMembership()) }) ||
		slices.ContainsFunc(slices.Collect(maps.Values(h.remnants)), func(known *remnant) bool { return hasCommit(known.members) })
}

// recordConfirmation notes what the sender of envelope knows of an undecided disk.
func (o *diskOrigin) recordConfirmation(from uint64, envelope *replicationpb.Envelope) {
	switch {
	case o.next.Origin != originUndecided:
	case envelope.DiskOrigin == replicationpb.DiskOrigin_DISK_ORIGIN_UNSPECIFIED:
		// A node of an earlier version confirms nothing, and shows that the cluster is being upgraded.
		o.next.Origin, o.isChanged = originAdded, true
	case decodeFounder(envelope).Contradicts(FounderDisk{}.addDisk(originalDisk{o.host.nodeID, o.next.DiskID})):
		o.next.Origin, o.isChanged = originAdded, true
	case envelope.ReceiverDiskId == 0:
	case envelope.ReceiverDiskId != o.next.DiskID:
		o.next.Origin, o.isChanged = originAdded, true
	case envelope.DiskOrigin == originOriginal:
		o.unconfirmedNodes = nil
	default:
		o.unconfirmedNodes = slices.DeleteFunc(o.unconfirmedNodes, func(nodeID uint64) bool { return nodeID == from })
	}
}

// takeChange returns the record to write, or nil.
func (o *diskOrigin) takeChange() *nodeRecord {
	if !o.isChanged {
		return nil
	}
	record := o.next
	record.PeerDiskIDs, o.isChanged = maps.Clone(record.PeerDiskIDs), false
	record.Generations = maps.Clone(o.host.generations.byNodeID)
	record.SupersededIncarnations = maps.Clone(o.host.generations.supersededIncarnations)
	return &record
}

func (o *diskOrigin) receiveHeader(p *peer, envelope *replicationpb.Envelope) {
	o.rememberPeer(p.nodeID, envelope)
	o.rememberFounder(envelope)
	if o.recordConfirmation(p.nodeID, envelope); o.next.Origin == originUndecided && len(o.unconfirmedNodes) == 0 {
		o.host.scheduleScan(o.decisionTime)
	}
	if p.diskOrigin == originUndecided && envelope.DiskOrigin != originUndecided {
		o.host.repeatProbes()
	}
	p.diskOrigin = envelope.DiskOrigin
}

// repeatProbes renews the answers that said that a disk was undecided.
func (h *Host) repeatProbes() {
	for _, r := range h.replicas.values {
		r.recovery.probeTime, r.recovery.probeCount = h.scheduleScan(h.now), 0
	}
}

func (o *diskOrigin) runTimers() {
	o.unknownNodes = slices.DeleteFunc(o.unknownNodes, func(nodeID uint64) bool {
		return o.next.PeerDiskIDs[nodeID] != 0 || slices.Contains(o.host.peers.removedNodes, nodeID)
	})
	for _, nodeID := range o.unknownNodes {
		o.host.peers.watchPeer(nodeID)
	}
	switch {
	case o.next.Origin == originUndecided && len(o.unconfirmedNodes) > 0:
		for _, nodeID := range o.unconfirmedNodes {
			o.host.peers.watchPeer(nodeID)
		}
	case o.next.Origin == originUndecided && o.host.isDue(o.decisionTime):
		o.next.Origin, o.isChanged = originOriginal, true
	case o.next.HasConflict && o.conflictingNode == 0 && o.host.isDue(o.decisionTime):
		o.next.HasConflict, o.isChanged = false, true
	}
}

func (o *diskOrigin) completeWrite(record *nodeRecord) error {
	previous := o.stored
	if o.stored = *record; record.HasConflict && o.conflictingNode != 0 {
		return fmt.Errorf("%w: node %d knows node %d with an earlier data directory. Start the initial nodes on their earlier directories, or on empty ones if those are lost. "+
			"To keep the new cluster instead, stop node %[2]d and the other nodes that had joined the earlier one", ErrSecondCluster, o.conflictingNode, o.host.nodeID)
	}
	for _, p := range o.host.peers.values {
		if p.isReceiving {
			o.host.peers.reserveOutbox(p, 0)
		}
	}
	if record.Origin == previous.Origin {
		return nil
	}
	if record.Origin == originAdded && len(o.initialNodes) > 0 {
		o.host.logger.Warn("the data directory lacks the data that this node has held; it is refilled where other nodes are certain to have all of it")
	}
	for _, r := range o.host.replicas.values {
		if r.dataState == dataUndecided {
			r.dataState = o.getInitialDataState()
		}
	}
	o.host.repeatProbes()
	return nil
}

func (d *Disk) writeNodeRecord(record *nodeRecord) error {
	if record == nil {
		return nil
	}
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return d.db.WriteNodeValue(nodeRecordName, data)
}

// readNodeRecord returns nil if there is no record, and a zero one if it is damaged.
func (d *Disk) readNodeRecord() (*nodeRecord, error) {
	record := &nodeRecord{}
	data, err := d.db.ReadNodeValue(nodeRecordName)
	switch {
	case errors.Is(err, eventlog.ErrCorrupt):
		return record, nil
	case data == nil:
		return nil, err
	}
	if err := json.Unmarshal(data, record); err != nil {
		return nil, fmt.Errorf("decode node record: %w", err)
	}
	if record.Version != formatVersion {
		return nil, fmt.Errorf("node record has version %d, expected %d: %w", record.Version, formatVersion, storage.ErrUnsupportedVersion)
	}
	return record, nil
}
