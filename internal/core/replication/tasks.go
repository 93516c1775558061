package replication

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// Worker identifies a disk worker, which runs tasks in order. Different workers may run concurrently.
type Worker = int

const (
	// LogWorker writes Raft logs. It is the only worker that waits for an fsync.
	LogWorker Worker = iota
	// ApplyWorker applies committed entries.
	ApplyWorker
	// FetchWorker reads old entries for lagging followers.
	FetchWorker
	// SnapshotWorker reads and stages snapshots.
	SnapshotWorker
	// FirstLoadWorker and the later workers read what the apply worker would have to wait for.
	FirstLoadWorker
	// WorkerCount is the number of workers.
	WorkerCount = FirstLoadWorker + 4
)

// Task is a batch of disk work for many groups. A worker has at most one outstanding
// task; what arrives meanwhile forms the next, which is the group commit.
type Task struct {
	Worker Worker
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
	isOnlyCopy             bool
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
	// request is nil unless the entries are for a logCopy.
	request *replicationpb.CopyRequest
	// Set by Disk.Run.
	entries []*raftpb.Entry
	err     error
}

// taskQueues holds the disk work that waits for a worker.
type taskQueues struct {
	host             *Host
	running          [WorkerCount]*Task
	writes           []writeItem
	applyingReplicas []*replica
	loads            []*applyItem
	fetches          []*fetchItem
	snapshots        []snapshotOperation
	// barrierCounts counts the unfinished barrier writes of each group.
	barrierCounts map[uint64]int
	// divergedGroups holds the groups with a conflicting history that no barrier has replaced. Other goroutines read it.
	divergedGroups sync.Map
}

func (q *taskQueues) isWriting() bool {
	return q.running[LogWorker] != nil || q.running[ApplyWorker] != nil
}

func (q *taskQueues) queueWrite(write writeItem) {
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
		q.barrierCounts[r.group]++
	}
	if write.update.Metadata != nil {
		r.pendingRecordCount++
	}
	r.pendingWriteCount++
	q.writes = append(q.writes, write)
}

func (r *replica) sendResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		r.sendRaftMessage(response)
	}
}

func (q *taskQueues) queueApplies(r *replica, entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if len(r.pendingApplies) == 0 {
		q.applyingReplicas = append(q.applyingReplicas, r)
	}
	for _, entry := range entries {
		if count := len(r.pendingApplies); count == 0 || !r.pendingApplies[count-1].canGrow() {
			r.pendingApplies = append(r.pendingApplies, &applyItem{replica: r, group: r.group})
		}
		item := r.pendingApplies[len(r.pendingApplies)-1]
		item.entries = append(item.entries, entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			if r.stopIfChangeConflicts(entry) {
				return
			}
			item.confState = r.reconfiguration.applyChange(entry)
		}
		r.members.entry = getEntryID(entry)
	}
}

func (q *taskQueues) queueFetch(r *replica) {
	low, high := r.log.missingIndex, r.log.getFirstCachedIndex()
	if !r.isFetching && low < high && r.leader != nil && slices.ContainsFunc(r.leader.followers, func(f *follower) bool { return r.leader.canUseFetchedEntries(f, high) }) {
		r.isFetching = true
		q.fetches = append(q.fetches, &fetchItem{replica: r, group: r.group, low: low, high: high})
	}
	r.log.missingIndex = 0
}

// maxFetchCount bounds the reads in one task, each of which returns up to maxMessageSize bytes.
const maxFetchCount = 16

func (q *taskQueues) startTasks() {
	if q.running[LogWorker] == nil && (len(q.writes) > 0 || q.host.isRecordChanged) {
		q.startLogTask()
	}
	if q.running[ApplyWorker] == nil && len(q.applyingReplicas) > 0 {
		q.startApplyTask()
	}
	if offset := slices.Index(q.running[FirstLoadWorker:], nil); offset >= 0 && len(q.loads) > 0 {
		q.startTask(&Task{Worker: FirstLoadWorker + offset, loads: q.loads})
		q.loads = nil
	}
	if q.running[FetchWorker] == nil && len(q.fetches) > 0 {
		count := min(len(q.fetches), maxFetchCount)
		q.startTask(&Task{Worker: FetchWorker, fetches: slices.Clone(q.fetches[:count])})
		q.fetches = slices.Delete(q.fetches, 0, count)
	}
	if q.running[SnapshotWorker] == nil {
		q.host.snapshotReceiver.queueOperations()
		if q.host.snapshotSender.queueOperations(); len(q.snapshots) > 0 {
			q.startTask(&Task{Worker: SnapshotWorker, snapshots: q.snapshots})
			q.snapshots = nil
		}
	}
}

func (q *taskQueues) startTask(task *Task) {
	task.startTime = q.host.now
	q.running[task.Worker] = task
	q.host.output.Tasks = append(q.host.output.Tasks, task)
}

// maxReservedWriteCount bounds the capacity reserved for the next batch, which tends to be as large as the last.
const maxReservedWriteCount = 256

func (q *taskQueues) startLogTask() {
	task := &Task{Worker: LogWorker, writes: q.writes, nodeRecord: q.host.takeRecordChange()}
	task.ShouldSync = task.nodeRecord != nil
	q.writes = make([]writeItem, 0, min(len(task.writes), maxReservedWriteCount))
	for index := range task.writes {
		write := &task.writes[index]
		if write.isBarrier() && q.isApplying(write.replica) {
			task.writes, q.writes = task.writes[:index], slices.Clone(task.writes[index:])
			break
		}
		task.ShouldSync = task.ShouldSync || write.shouldSync
	}
	if len(task.writes) > 0 || task.nodeRecord != nil {
		q.startTask(task)
	}
}

// isApplying reports whether entries of r's group, also of an earlier replica, are yet to be applied.
func (q *taskQueues) isApplying(r *replica) bool {
	task := q.running[ApplyWorker]
	return len(r.pendingApplies) > 0 ||
		(task != nil && slices.ContainsFunc(task.applies, func(item *applyItem) bool { return item.group == r.group }))
}

func (q *taskQueues) startApplyTask() {
	task := &Task{Worker: ApplyWorker}
	q.applyingReplicas = slices.DeleteFunc(q.applyingReplicas, func(r *replica) bool {
		if len(r.pendingApplies) > 0 && !r.pendingApplies[0].isLoading {
			r.pendingApplies[0].isOnlyCopy = r.isOnlyVoter() || r.reset != nil
			task.applies = append(task.applies, r.pendingApplies[0])
			r.pendingApplies = slices.Delete(r.pendingApplies, 0, 1)
		}
		return len(r.pendingApplies) == 0
	})
	if len(task.applies) > 0 {
		q.startTask(task)
	}
}

// Complete reports that Disk.Run has returned for task. After an error nothing
// that the task wrote was acknowledged, and the Host must not be used any more.
func (h *Host) Complete(now time.Time, task *Task) error {
	h.advanceClock(now)
	if task.err != nil {
		return fmt.Errorf("run disk task of worker %d on node %d: %w", task.Worker, h.nodeID, task.err)
	}
	h.taskQueues.running[task.Worker] = nil
	if task.ShouldSync {
		h.recordWriteDuration(h.now - task.startTime)
	}
	if task.nodeRecord != nil {
		h.generations.stored = task.nodeRecord.Generations
		h.diskTicks.stored, h.diskTicks.storedByNodeID = task.nodeRecord.DiskTick, task.nodeRecord.PeerDiskTicks
	}
	for index := range task.writes {
		h.taskQueues.completeWrite(&task.writes[index])
	}
	h.output.Applied = append(h.output.Applied, task.results...)
	for index := range task.results {
		if result := &task.results[index]; result.Status == storage.StatusHeadMismatch && h.replicas.get(result.Group) != nil {
			h.replicas.get(result.Group).checkpoint.request()
		}
	}
	for _, item := range task.applies {
		h.taskQueues.completeApply(item)
	}
	for _, item := range task.loads {
		h.taskQueues.completeLoad(item)
	}
	for _, item := range task.fetches {
		h.taskQueues.completeFetch(item)
	}
	for _, operation := range task.snapshots {
		operation.complete(h)
	}
	return nil
}

func (q *taskQueues) completeWrite(write *writeItem) {
	r := write.replica
	r.pendingWriteCount--
	if write.update.Metadata != nil {
		r.pendingRecordCount--
	}
	if write.isBarrier() {
		if q.barrierCounts[r.group]--; q.barrierCounts[r.group] == 0 {
			delete(q.barrierCounts, r.group)
		}
	}
	if write.damage != nil {
		r.discard(write.damage)
	}
	if r.isClosed {
		return
	}
	if write.isBarrier() {
		r.hasData = true
		q.divergedGroups.Delete(r.group)
	}
	if write.update.Install != nil {
		r.completeSnapshotWrite(write)
	}
	if bootstrap := write.update.Bootstrap; bootstrap != nil && len(bootstrap.Values) > 0 {
		q.host.output.MetadataChanges = append(q.host.output.MetadataChanges, MetadataChange{Values: bootstrap.Values})
	}
	if r.sendResponses(write.responses); r.leaderID == 0 {
		r.markDirty()
	}
}

func (q *taskQueues) completeApply(item *applyItem) {
	r := item.replica
	if item.view != nil {
		q.loads = append(q.loads, item)
	}
	if item.damage != nil {
		r.discard(item.damage)
	}
	if r.isClosed {
		return
	}
	if len(item.missing) > 0 {
		q.host.deferApply(item)
		return
	}
	r.applied = getEntryID(item.getLastEntry())
	r.raft.reportApplied(item.entries)
	if len(item.values) > 0 {
		q.host.output.MetadataChanges = append(q.host.output.MetadataChanges, MetadataChange{Values: item.values})
	}
	r.evictEntries(0)
	r.truncateBusyLog(item.checkpointIndex)
}

func (q *taskQueues) completeLoad(item *applyItem) {
	item.isLoading, item.missing = false, nil
	switch r := item.replica; {
	case item.view == nil || r.isClosed:
	case item.damage != nil:
		q.host.reportReadError(r.group, item.damage)
	default:
		r.checkpoint.publishDigest(item.getLastEntry().GetIndex(), item.hash)
	}
}

// deferApply lets item's group wait for a load worker, so that the other groups do not wait for its reads.
func (h *Host) deferApply(item *applyItem) {
	r := item.replica
	if len(r.pendingApplies) == 0 {
		h.taskQueues.applyingReplicas = append(h.taskQueues.applyingReplicas, r)
	}
	item.wasDeferred, item.isLoading = true, true
	r.pendingApplies, h.taskQueues.loads = slices.Insert(r.pendingApplies, 0, item), append(h.taskQueues.loads, item)
}

func (q *taskQueues) completeFetch(item *fetchItem) {
	r := item.replica
	r.isFetching = r.isFetching && item.request != nil
	if r.isClosed || (r.leader == nil && item.request == nil) || item.low <= r.log.truncated.Index {
		return
	}
	if item.err != nil {
		q.host.reportReadError(r.group, item.err)
		return
	}
	if item.request != nil {
		r.sendCopy(item.request, item.entries)
		return
	}
	r.log.fetched = item.entries
	for _, f := range r.leader.followers {
		if r.leader.canUseFetchedEntries(f, item.high) {
			r.raft.retryAppend(f.id)
		}
	}
	r.log.fetched = nil
}
