package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/storage"
)

// ErrNotLeader means that this node is not, or no longer, the ready leader of a group.
var ErrNotLeader = errors.New("node is not the leader")

// Output holds the effects of the inputs since the previous Flush. The caller
// handles the fields in the order of their declaration.
type Output struct {
	Envelopes []Envelope
	// Tasks go to Disk.Run and then to Host.Complete.
	Tasks []*Task
	// Applied lists the results of applied commands, in log order within a group.
	Applied []storage.ApplyResult
	// Leaderships lists the groups whose Leadership changed.
	Leaderships []Leadership
	Reads       []ReadResult
	// Controls and MetadataChanges are for the placement layer.
	Controls        []Control
	MetadataChanges []MetadataChange
}

// Envelope is a batch of messages for one peer. It may be lost, duplicated or reordered.
type Envelope struct {
	To   uint64
	Data []byte
	// IsBulk marks snapshot data, which should not delay other envelopes.
	IsBulk bool
}

// Leadership is what this node knows about the leader of a group.
type Leadership struct {
	Group uint64
	// Leader is a node ID, or 0 if unknown.
	Leader uint64
	Term   uint64
	// IsReady means that this node leads and has applied an entry of Term. While it
	// stays true, every proposal is applied in order. Once it turns false, it stays
	// false for the rest of Term.
	IsReady bool
}

// ReadResult answers Host.ReadIndex. If Err is nil, local storage includes every
// entry that was committed before the call.
type ReadResult struct {
	Group     uint64
	RequestID uint64
	Err       error
}

// Control is a message that another node passed to Host.SendControl.
type Control struct {
	From uint64
	Data []byte
}

// MetadataChange is an applied change to the values of the metadata group.
type MetadataChange struct {
	// IsReset means that Values replaces all earlier values.
	IsReset bool
	Values  []storage.Value
}

// Host runs the replicas of one node. It routes inputs to them and to the parts that they share:
// peerTable, taskQueues, snapshotSender and snapshotReceiver. A replica in turn has an
// election, a recovery, a reconfiguration, a checkpoint and, while it leads, a leaderState.
type Host struct {
	// TimeoutExtension prolongs the silence after which a peer counts as failed. It may change at any time.
	TimeoutExtension time.Duration

	nodeID      uint64
	incarnation uint64
	tuning      Tuning
	logger      *slog.Logger
	random      *rand.Rand

	clock    deadline.Clock
	now      time.Duration
	scanTime time.Duration
	// heartbeats runs the timers that every proposal starts, without a scan.
	heartbeats heartbeatTimers

	replicas       orderedMap[*replica]
	dirtyReplicas  []*replica
	findSuccessors func(group uint64) []uint64
	// findPredecessor and hasPendingSuccessor may be nil.
	findPredecessor     PredecessorLookup
	hasPendingSuccessor PendingSuccessorLookup
	// isOriginalDestination may be nil.
	isOriginalDestination func(group uint64) bool
	findPossibleHolders   HolderLookup
	prepareHandover       HandoverPreparer // may be nil
	// remnants holds what is known of groups whose replica was removed or damaged.
	remnants    map[uint64]*remnant
	peers       peerTable
	lossLog     lossLog
	watermarks  watermarkTable
	generations generationTable
	diskTicks   diskTicks
	// The next task of the log worker writes record if isRecordChanged.
	record          nodeRecord
	isRecordChanged bool

	taskQueues       taskQueues
	disk             diskHealth
	diskSpace        DiskSpace
	isCatchUpLimited bool
	eventAllowance   int
	snapshotSender   snapshotSender
	snapshotReceiver snapshotReceiver
	// cacheSize is the size of the entries in memory, for all groups.
	cacheSize int

	avoidsLeadership bool
	holdsComparisons bool
	counters         Counters
	output           Output
}

// NewHost returns the Host of a node whose disk holds stored, which may be empty.
func NewHost(now time.Time, config Config, stored StoredState) (*Host, error) {
	if config.NodeID == 0 || config.NodeID > MaxNodeID {
		return nil, fmt.Errorf("create replication host: node ID %d is outside the range 1 to %d", config.NodeID, MaxNodeID)
	}
	h := &Host{
		nodeID:   config.NodeID,
		tuning:   config.Tuning.fillDefaults(),
		logger:   config.Logger,
		random:   rand.New(rand.NewPCG(config.Seed, config.NodeID)),
		remnants: map[uint64]*remnant{},

		findPossibleHolders: func(uint64) ([]uint64, bool) { return nil, true },
	}
	if h.logger == nil {
		h.logger = slog.New(slog.DiscardHandler)
	}
	h.clock = deadline.NewClock(now, 2*h.tuning.PingInterval)
	h.incarnation = h.DrawNonce()
	h.taskQueues = taskQueues{host: h, barrierCounts: map[uint64]int{}}
	h.record = stored.nodeRecord
	h.peers.host, h.snapshotSender.host, h.snapshotReceiver.host = h, h, h
	h.restoreGenerations(now)
	h.restoreDiskTicks()
	h.restoreGroups(stored)
	h.restoreWatermarks(config.Watermarks)
	return h, nil
}

func (h *Host) advanceClock(now time.Time) { h.now = h.clock.Advance(now) }

// NodeID returns the ID of this node.
func (h *Host) NodeID() uint64 { return h.nodeID }

// Flush runs the timers that are due and returns the pending effects.
func (h *Host) Flush(now time.Time) Output {
	h.advanceClock(now)
	if h.now >= h.scanTime {
		h.runTimers()
	}
	h.heartbeats.runDueTimers(h.now)
	// Processing a replica can mark it, or another, as dirty again.
	for index := 0; index < len(h.dirtyReplicas); index++ {
		r := h.dirtyReplicas[index]
		r.isDirty = false
		r.process()
	}
	clear(h.dirtyReplicas)
	h.dirtyReplicas = h.dirtyReplicas[:0]
	h.taskQueues.startTasks()
	h.peers.sealEnvelopes()
	output := h.output
	h.output = Output{}
	return output
}

// Deadline returns the time of the next Flush in the absence of further input.
func (h *Host) Deadline() time.Time {
	if h.peers.hasOutbox || len(h.dirtyReplicas) > 0 || len(h.output.Controls) > 0 {
		return h.clock.ConvertToTime(h.now)
	}
	return h.clock.ConvertToTime(min(h.scanTime, h.heartbeats.getDeadline()))
}

// runTimers scans all peers and replicas. In a healthy cluster, only the pings cause a scan.
func (h *Host) runTimers() {
	h.scanTime = h.now + h.tuning.PingInterval
	h.peers.runTimers()
	h.peers.findSilentNodes()
	h.logStoppedGroups()
	shouldHandOver := h.avoidsLeadership
	for _, r := range h.replicas.values {
		if r.leader != nil {
			r.leader.runTimers(shouldHandOver)
		} else {
			r.election.runTimers()
		}
	}
	h.diskTicks.runTimers()
	h.snapshotSender.runTimers()
	h.snapshotReceiver.runTimers()
}

// scheduleScan makes runTimers run at about deadline, and returns deadline.
func (h *Host) scheduleScan(deadline time.Duration) time.Duration {
	if deadline <= h.now {
		h.scanTime = h.now
	} else {
		h.scanTime = min(h.scanTime, roundUpDeadline(deadline))
	}
	return deadline
}

func roundUpDeadline(deadline time.Duration) time.Duration {
	return (deadline + timerResolution - 1).Truncate(timerResolution)
}

// isDue reports whether deadline has passed, and otherwise schedules a scan for it.
func (h *Host) isDue(deadline time.Duration) bool {
	if deadline <= h.now {
		return true
	}
	h.scheduleScan(deadline)
	return false
}

// DrawNonce returns an odd random number from the seed of this start.
func (h *Host) DrawNonce() uint64 { return h.random.Uint64() | 1 }

// drawJitter returns a random duration below limit.
func (h *Host) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(max(limit, 1))))
}
