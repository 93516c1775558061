package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/storage"
)

// Lane is a sequence of tasks. Different lanes may run concurrently.
type Lane = int

const (
	// LogLane writes Raft logs. It is the only lane that waits for an fsync.
	LogLane Lane = iota
	// ApplyLane applies committed entries.
	ApplyLane
	// FetchLane reads old entries for lagging followers.
	FetchLane
	// SnapshotLane reads and stages snapshots.
	SnapshotLane
	// FirstLoadLane and the later lanes read what the apply lane would have to wait for.
	FirstLoadLane
	// LaneCount is the number of lanes.
	LaneCount = FirstLoadLane + 4
)

// Task is a batch of disk work for many groups. A lane has at most one outstanding
// task; what arrives meanwhile forms the next, which is the group commit.
type Task struct {
	Lane Lane
	// ShouldSync is set if the task ends with an fsync.
	ShouldSync bool

	// nodeRecord, if not nil, is written before writes.
	nodeRecord *nodeRecord
	writes     []writeItem
	applies    []*applyItem
	loads      []*applyItem
	fetches    []*fetchItem
	snapshots  []snapshotOperation

	startTime time.Duration
	results   []storage.ApplyResult
	err       error
}

// writeItem is a change to a replica's Raft state, and the messages that depend on it.
type writeItem struct {
	replica    *replica
	update     storage.RaftUpdate
	shouldSync bool
	responses  []*raftpb.Message
	// Set by Disk.Run: the values of an installed metadata snapshot, and damage that prevented the write.
	values []storage.Value
	damage error
}

// isBarrier reports whether the write replaces the applied state, so that no apply or snapshot may overlap it.
func (w *writeItem) isBarrier() bool {
	return w.update.Remove || w.update.Install != nil || w.update.Bootstrap != nil
}

func (w *writeItem) hasUpdate() bool {
	u := &w.update
	return w.isBarrier() || u.HardState != nil || len(u.Entries) > 0 || u.Truncate.Index > 0 || u.Metadata != nil
}

// applyItem is a run of committed entries, of which only the last may be a membership change or a checkpoint.
type applyItem struct {
	replica   *replica
	group     uint64
	entries   []*raftpb.Entry
	confState *raftpb.ConfState
	// An item that needs the disk is deferred once, and waits while isLoading.
	wasDeferred, isLoading bool
	// Set by Disk.Run.
	missing         []storage.MissingState
	values          []storage.Value
	view            *storage.Snapshot
	hash            uint64
	checkpointIndex uint64
	damage          error
}

func (a *applyItem) getLastEntry() *raftpb.Entry { return a.entries[len(a.entries)-1] }

func (a *applyItem) canGrow() bool {
	return !a.wasDeferred && a.getLastEntry().GetType() == raftpb.EntryNormal
}

type fetchItem struct {
	replica   *replica
	group     uint64
	low, high uint64
	// Set by Disk.Run.
	entries []*raftpb.Entry
	err     error
}

// lanes holds the disk work that waits for a lane.
type lanes struct {
	host             *Host
	running          [LaneCount]*Task
	writes           []writeItem
	applyingReplicas []*replica
	loads            []*applyItem
	fetches          []*fetchItem
	snapshots        []snapshotOperation
	// barrierCounts counts the unfinished barrier writes of each group.
	barrierCounts map[uint64]int
}

func (l *lanes) isWriting() bool { return l.running[LogLane] != nil || l.running[ApplyLane] != nil }

func (l *lanes) queueWrite(write writeItem) {
	r := write.replica
	if r.isEmpty() {
		write.shouldSync = write.isBarrier()
	} else if write.shouldSync && r.isHardStateDirty && !r.isClosed {
		write.update.HardState, r.isHardStateDirty = r.hardState, false
	}
	if !write.hasUpdate() && (r.pendingWriteCount == 0 || len(write.responses) == 0) {
		r.sendResponses(write.responses)
		return
	}
	if write.isBarrier() {
		l.barrierCounts[r.group]++
	}
	r.pendingWriteCount++
	l.writes = append(l.writes, write)
}

func (r *replica) sendResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		r.sendRaftMessage(response)
	}
}

func (l *lanes) queueApplies(r *replica, entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if len(r.pendingApplies) == 0 {
		l.applyingReplicas = append(l.applyingReplicas, r)
	}
	for _, entry := range entries {
		if count := len(r.pendingApplies); count == 0 || !r.pendingApplies[count-1].canGrow() {
			r.pendingApplies = append(r.pendingApplies, &applyItem{replica: r, group: r.group})
		}
		item := r.pendingApplies[len(r.pendingApplies)-1]
		item.entries = append(item.entries, entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			item.confState = r.reconfiguration.applyChange(entry)
		}
		r.members.entry = getEntryID(entry)
	}
}

func (l *lanes) queueFetch(r *replica) {
	if low, high := r.log.missingIndex, r.log.getFirstCachedIndex(); !r.isFetching && low < high {
		r.isFetching = true
		l.fetches = append(l.fetches, &fetchItem{replica: r, group: r.group, low: low, high: high})
	}
	r.log.missingIndex = 0
}

// maxFetchCount bounds the reads in one task, each of which returns up to maxMessageSize bytes.
const maxFetchCount = 16

func (l *lanes) startTasks() {
	if l.running[LogLane] == nil && (len(l.writes) > 0 || l.host.origin.isChanged) {
		l.startLogTask()
	}
	if l.running[ApplyLane] == nil && len(l.applyingReplicas) > 0 {
		l.startApplyTask()
	}
	if offset := slices.Index(l.running[FirstLoadLane:], nil); offset >= 0 && len(l.loads) > 0 {
		l.startTask(&Task{Lane: FirstLoadLane + offset, loads: l.loads})
		l.loads = nil
	}
	if l.running[FetchLane] == nil && len(l.fetches) > 0 {
		count := min(len(l.fetches), maxFetchCount)
		l.startTask(&Task{Lane: FetchLane, fetches: slices.Clone(l.fetches[:count])})
		l.fetches = slices.Delete(l.fetches, 0, count)
	}
	if l.running[SnapshotLane] == nil {
		l.host.snapshotReceiver.queueOperations()
		if l.host.snapshotSender.queueOperations(); len(l.snapshots) > 0 {
			l.startTask(&Task{Lane: SnapshotLane, snapshots: l.snapshots})
			l.snapshots = nil
		}
	}
}

func (l *lanes) startTask(task *Task) {
	task.startTime = l.host.now
	l.running[task.Lane] = task
	l.host.output.Tasks = append(l.host.output.Tasks, task)
}

// maxReservedWriteCount bounds the capacity reserved for the next batch, which tends to be as large as the last.
const maxReservedWriteCount = 256

func (l *lanes) startLogTask() {
	task := &Task{Lane: LogLane, writes: l.writes, nodeRecord: l.host.origin.takeChange()}
	task.ShouldSync = task.nodeRecord != nil
	l.writes = make([]writeItem, 0, min(len(task.writes), maxReservedWriteCount))
	for index := range task.writes {
		write := &task.writes[index]
		if write.isBarrier() && l.isApplying(write.replica) {
			task.writes, l.writes = task.writes[:index], slices.Clone(task.writes[index:])
			break
		}
		task.ShouldSync = task.ShouldSync || write.shouldSync
	}
	if len(task.writes) > 0 || task.nodeRecord != nil {
		l.startTask(task)
	}
}

// isApplying reports whether entries of r's group, also of an earlier replica, are yet to be applied.
func (l *lanes) isApplying(r *replica) bool {
	task := l.running[ApplyLane]
	return len(r.pendingApplies) > 0 ||
		(task != nil && slices.ContainsFunc(task.applies, func(item *applyItem) bool { return item.group == r.group }))
}

func (l *lanes) startApplyTask() {
	task := &Task{Lane: ApplyLane}
	l.applyingReplicas = slices.DeleteFunc(l.applyingReplicas, func(r *replica) bool {
		if len(r.pendingApplies) > 0 && !r.pendingApplies[0].isLoading {
			task.applies = append(task.applies, r.pendingApplies[0])
			r.pendingApplies = slices.Delete(r.pendingApplies, 0, 1)
		}
		return len(r.pendingApplies) == 0
	})
	if len(task.applies) > 0 {
		l.startTask(task)
	}
}

// Complete reports that Disk.Run has returned for task. After an error nothing
// that the task wrote was acknowledged, and the Host must not be used any more.
func (h *Host) Complete(now time.Time, task *Task) error {
	h.now = h.clock.Advance(now)
	if task.err != nil {
		return fmt.Errorf("run disk task of lane %d on node %d: %w", task.Lane, h.nodeID, task.err)
	}
	h.lanes.running[task.Lane] = nil
	if task.ShouldSync {
		h.recordWriteDuration(h.now - task.startTime)
	}
	if task.nodeRecord != nil {
		if err := h.origin.completeWrite(task.nodeRecord); err != nil {
			return err
		}
	}
	for index := range task.writes {
		h.lanes.completeWrite(&task.writes[index])
	}
	h.output.Applied = append(h.output.Applied, task.results...)
	for _, item := range task.applies {
		h.lanes.completeApply(item)
	}
	for _, item := range task.loads {
		h.lanes.completeLoad(item)
	}
	for _, item := range task.fetches {
		h.lanes.completeFetch(item)
	}
	for _, operation := range task.snapshots {
		operation.complete(h)
	}
	return nil
}

func (l *lanes) completeWrite(write *writeItem) {
	r := write.replica
	r.pendingWriteCount--
	if write.isBarrier() {
		if l.barrierCounts[r.group]--; l.barrierCounts[r.group] == 0 {
			delete(l.barrierCounts, r.group)
		}
	}
	if write.damage != nil {
		r.discard(write.damage)
	}
	if r.isClosed {
		return
	}
	r.hasData = r.hasData || write.isBarrier()
	if write.update.Install != nil {
		r.completeSnapshotWrite(write)
	}
	if bootstrap := write.update.Bootstrap; bootstrap != nil && len(bootstrap.Values) > 0 {
		l.host.output.MetadataChanges = append(l.host.output.MetadataChanges, MetadataChange{Values: bootstrap.Values})
	}
	r.sendResponses(write.responses)
}

func (l *lanes) completeApply(item *applyItem) {
	r := item.replica
	if item.view != nil {
		l.loads = append(l.loads, item)
	}
	if item.damage != nil {
		r.discard(item.damage)
	}
	if r.isClosed {
		return
	}
	if len(item.missing) > 0 {
		l.host.deferApply(item)
		return
	}
	r.applied = getEntryID(item.getLastEntry())
	r.raft.reportApplied(item.entries)
	if len(item.values) > 0 {
		l.host.output.MetadataChanges = append(l.host.output.MetadataChanges, MetadataChange{Values: item.values})
	}
	r.evictEntries(0)
	r.truncateBusyLog(item.checkpointIndex)
}

func (*lanes) completeLoad(item *applyItem) {
	item.isLoading, item.missing = false, nil
	switch r := item.replica; {
	case item.view == nil || r.isClosed:
	case item.damage != nil:
		r.discard(item.damage)
	default:
		r.checkpoint.publishDigest(item.getLastEntry().GetIndex(), item.hash)
	}
}

// deferApply lets item's group wait for a load lane, so that the other groups do not wait for its reads.
func (h *Host) deferApply(item *applyItem) {
	r := item.replica
	if len(r.pendingApplies) == 0 {
		h.lanes.applyingReplicas = append(h.lanes.applyingReplicas, r)
	}
	item.wasDeferred, item.isLoading = true, true
	r.pendingApplies, h.lanes.loads = slices.Insert(r.pendingApplies, 0, item), append(h.lanes.loads, item)
}

func (l *lanes) completeFetch(item *fetchItem) {
	r := item.replica
	r.isFetching = false
	if r.isClosed || r.leader == nil || item.low <= r.log.truncated.Index {
		return
	}
	if item.err != nil {
		l.host.ReportDamage(r.group, item.err)
		return
	}
	r.log.fetched = item.entries
	for _, f := range r.leader.followers {
		if f.isResponsive && f.matchIndex < item.high {
			r.raft.retryAppend(f.id)
		}
	}
	r.log.fetched = nil
}
