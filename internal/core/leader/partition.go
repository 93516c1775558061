package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/ordered"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// targetEntrySize is the size from which further commits go into the next entry.
	targetEntrySize = 1 << 20
	// commitOverhead estimates the encoding of a commit or a tombstone, without its events.
	commitOverhead     = 64
	proposalRetryDelay = 10 * time.Millisecond
	// closingTimeout bounds the wait for the last entries of a term, which a fault during the handover can lose.
	closingTimeout = 2 * time.Second
)

// partition is one term of this node's leadership.
type partition struct {
	id, term uint64
	shard    *shard
	// isServing is false while the leader lacks recent contact with a majority.
	isServing bool
	// isHandoverPending suspends the grants of turns; see PrepareHandover.
	isHandoverPending bool
	// endTime is set once the term is closing: it ignores input and proposes nothing.
	endTime time.Time
	// isFailed is true from an error until the term ends.
	isFailed, isDirty bool
	// appliedIndex is the last applied entry of this term that had a result, or 0.
	appliedIndex uint64
	// finishedIndex is the last entry whose results have all arrived. A replica that is
	// rebuilt while its term closes applies entries again, which must confirm nothing.
	finishedIndex uint64
	// confirmedID is the precedingID of the last applied entry. Its commit shows that
	// no later term had committed anything when the appends up to that ID arrived.
	confirmedID uint64

	// history is nil until it is read, and no store has a head until then. historyRetryTime is set after a failed read.
	history          *storage.History
	historyWaiters   []func(now time.Time)
	historyRetryTime time.Time
	// abandonedRevivals keeps half-restored stores closed from the proposal of their deletion, which ends their phase, until it is applied.
	abandonedRevivals map[string]bool
	// cancellationCounts counts the cancelled deletions of each store, each of which invalidates its earlier tickets.
	cancellationCounts map[string]uint64

	stores      map[string]*store
	attachments []*attachment
	appends     map[uint64]*request // by origin ID

	// entries holds the unapplied entries, oldest first, of which proposedCount are in the Raft log.
	entries       []*entry
	proposedCount int
	changes       *changeLog

	unstartedReads []*request
	reads          []readBatch
}

func (p *partition) isClosing() bool { return !p.endTime.IsZero() }

// entry is the content of one Raft entry.
type entry struct {
	command   storage.Command
	size      int
	startTime time.Time
	// isUrgent exempts the entry from waiting for the end of the round.
	isUrgent     bool
	proposalTime time.Time
	// resultCount counts the commits and deletions that are not applied yet.
	resultCount int
	// precedingID is the last ID that the shard issued before the proposal of the entry.
	precedingID uint64
	// requests are answered once the entry is applied.
	requests []*request
	// summaryRequests are answered in order, by the results of the command's Summaries.
	summaryRequests []*request
	receipts        []receipt
	// openedStores lists the revivals that the entry ends. startsHistory means that it has a new history ID.
	openedStores  []StoreChange
	startsHistory bool
}

// StartTerm begins to serve a partition. Every entry of earlier terms must be applied.
func (l *Leader) StartTerm(now time.Time, partitionID, term uint64) {
	if l.partitions[partitionID] != nil {
		// The closing term's last results may have arrived since the last flush.
		l.Flush(now)
	}
	l.endTerm(partitionID)
	started := &partition{
		id: partitionID, term: term, shard: l.getShard(partitionID), isServing: true,
		stores: map[string]*store{}, appends: map[uint64]*request{}, abandonedRevivals: map[string]bool{}, cancellationCounts: map[string]uint64{},
	}
	l.partitions[partitionID] = started
	started.shard.readHistory(started)
}

// GetTerm returns the term in which this node leads a partition, or 0.
func (l *Leader) GetTerm(partitionID uint64) uint64 {
	if led := l.partitions[partitionID]; led != nil {
		return led.term
	}
	return 0
}

// CloseTerm reports that this node no longer leads a partition. The same term must not
// start again. After a handover the last proposals still commit, so their appends get
// answers, and the relays repeat the later ones at the next leader.
func (l *Leader) CloseTerm(now time.Time, partitionID uint64) {
	now = l.clock.AdvanceTime(now)
	closing := l.partitions[partitionID]
	switch {
	case closing == nil || closing.isClosing():
	case !closing.isServing:
		l.endTerm(partitionID)
	default:
		closing.endTime, closing.unstartedReads, closing.reads = now.Add(closingTimeout), nil, nil
		closing.shard.markPartitionDirty(closing)
	}
}

// AbortHandover ends term at once if it is closing. Its leader has lost contact with
// a majority, so its relays must not report being current until closingTimeout.
func (l *Leader) AbortHandover(partitionID, term uint64) {
	if led := l.partitions[partitionID]; led != nil && led.term == term && led.isClosing() {
		l.endTerm(partitionID)
	}
}

func (l *Leader) endTerm(partitionID uint64) {
	ended := l.partitions[partitionID]
	if ended == nil {
		return
	}
	delete(l.partitions, partitionID)
	for _, discarded := range ordered.ListValues(ended.stores) {
		ended.shard.removeStore(discarded)
	}
	l.detachAll(ended)
	l.discardChanges(ended)
	for _, lost := range ended.entries {
		ended.shard.unappliedSize -= lost.size
	}
	ended.entries, ended.proposedCount, ended.unstartedReads = nil, 0, nil
}

// SetServing reports whether the leader of a partition has recent contact with a
// majority. Without it, relays are sent away, so that none reports being current.
func (l *Leader) SetServing(partitionID uint64, isServing bool) {
	if led := l.partitions[partitionID]; led != nil && !led.isFailed && !led.isClosing() {
		if led.isServing = isServing; !isServing {
			l.detachAll(led)
		}
	}
}

func (l *Leader) detachAll(target *partition) {
	for _, attached := range slices.Clone(target.attachments) {
		l.detach(attached)
	}
}

// failPartition stops serving a term that is about to end.
func (l *Leader) failPartition(failed *partition) {
	failed.isFailed, failed.isServing = true, false
	l.detachAll(failed)
}

// getOpenEntry returns an unproposed entry to which the caller adds one result of the given size.
func (s *shard) getOpenEntry(now time.Time, owner *partition, size int, isUrgent bool) *entry {
	// An entry's deletions are applied after its commits, so they close the entry.
	count := len(owner.entries)
	if count == owner.proposedCount || owner.entries[count-1].size >= targetEntrySize || len(owner.entries[count-1].command.DeletedStores) > 0 {
		owner.entries = append(owner.entries, &entry{command: storage.Command{Term: owner.term}, startTime: now})
	}
	open := owner.entries[len(owner.entries)-1]
	open.isUrgent = open.isUrgent || isUrgent
	open.resultCount++
	open.size += size
	s.unappliedSize += size
	s.markPartitionDirty(owner)
	return open
}

func (s *shard) queueCommit(now time.Time, target *store, commit eventlog.Commit) {
	open := s.getOpenEntry(now, target.partition, len(commit.Block.Data)+commit.Block.GetTopicSize()+commitOverhead*(1+len(commit.Tombstones)), false)
	open.command.Commits = append(open.command.Commits, storage.StoreCommit{StoreID: target.id, Commit: commit})
}

func (s *shard) queueDeletion(now time.Time, owner *partition, storeID string) {
	open := s.getOpenEntry(now, owner, commitOverhead, true)
	open.command.DeletedStores = append(open.command.DeletedStores, storeID)
	if owner.isRestoring(storeID) {
		owner.abandonedRevivals[storeID] = true
	}
}

func (s *shard) markPartitionDirty(target *partition) {
	if !target.isDirty {
		target.isDirty = true
		s.dirtyPartitions = append(s.dirtyPartitions, target)
	}
}

// flushPartitions keeps a partition dirty while it is closing, or its next entry is not due or is refused.
func (l *Leader) flushPartitions(now time.Time) {
	l.retryTime = time.Time{}
	l.dirtyPartitions = slices.DeleteFunc(l.dirtyPartitions, func(target *partition) bool {
		if target.isClosing() {
			return l.flushClosingPartition(now, target)
		}
		l.startReads(target)
		if deadline.IsDue(target.historyRetryTime, now) {
			target.shard.readHistory(target)
		} else if !target.historyRetryTime.IsZero() {
			l.retryTime = deadline.Earliest(l.retryTime, target.historyRetryTime)
			return false
		}
		for ; target.proposedCount < len(target.entries) && !target.isFailed; target.proposedCount++ {
			next := target.entries[target.proposedCount]
			isLast := target.proposedCount == len(target.entries)-1
			if isLast && l.round.isOpen() && !next.isUrgent {
				return false
			}
			if !l.config.Cluster.Propose(target.id, target.term, storage.EncodeCommand(next.command)) {
				l.retryTime = deadline.Earliest(l.retryTime, now.Add(proposalRetryDelay))
				return false
			}
			next.command, next.precedingID, next.proposalTime = storage.Command{}, target.shard.lastID, now
		}
		target.isDirty = false
		return true
	})
}

// flushClosingPartition reports whether the term has ended.
func (l *Leader) flushClosingPartition(now time.Time, closing *partition) bool {
	if closing.proposedCount > 0 && now.Before(closing.endTime) {
		l.retryTime = deadline.Earliest(l.retryTime, closing.endTime)
		return false
	}
	if closing.proposedCount == 0 {
		// Every proposal was answered, so the remaining requests have had no effect.
		for _, attached := range closing.attachments {
			attached.requestCount = 0
		}
	}
	if l.partitions[closing.id] == closing {
		l.endTerm(closing.id)
	}
	return true
}

// Apply reports the results of applied commits and deletions, in log order.
func (l *Leader) Apply(now time.Time, results ...storage.ApplyResult) {
	now = l.clock.AdvanceTime(now)
	for index := range results {
		// Any other result may depend on the earlier commits.
		if results[index].Status != storage.StatusCommitted {
			l.runShards(now, commitStep)
		}
		l.applyResult(now, &results[index])
	}
	l.runShards(now, commitStep)
}

func (l *Leader) applyResult(now time.Time, result *storage.ApplyResult) {
	owner := l.partitions[result.Group]
	if owner == nil || owner.term != result.Entry.Term || owner.proposedCount == 0 || result.Entry.Index <= owner.finishedIndex {
		return
	}
	owner.appliedIndex = result.Entry.Index
	s, oldest := owner.shard, owner.entries[0]
	owner.confirmedID = oldest.precedingID
	if oldest.resultCount--; oldest.resultCount == 0 {
		owner.entries = slices.Delete(owner.entries, 0, 1)
		owner.proposedCount--
		owner.finishedIndex = result.Entry.Index
		s.unappliedSize -= oldest.size
		s.dueReceipts = append(s.dueReceipts, oldest.receipts...)
		if l.config.ObserveCommit != nil && result.Status != storage.StatusValuesStored {
			l.config.ObserveCommit(now.Sub(oldest.startTime))
		}
	}
	switch result.Status {
	case storage.StatusValuesStored:
		for _, change := range oldest.openedStores {
			l.recordChange(now, owner, change)
		}
		if oldest.startsHistory {
			// Every store has a new generation, so the feed's readers list the partition again.
			l.discardChanges(owner)
		}
		for _, answered := range oldest.requests {
			if answered.isPending() {
				s.answerRequest(answered, cmp.Or(answered.heldResponse, &peerwire.Response{}))
			}
		}
	case storage.StatusCommitted:
		l.recordHead(now, owner, result)
		if !owner.isFailed {
			s.commits = append(s.commits, appliedCommit{owner, result})
		}
	case storage.StatusSummarized:
		l.confirmSummary(now, owner, oldest, result)
	case storage.StatusRevived:
	case storage.StatusDeleted, storage.StatusRefusedDeleted:
		l.recordChange(now, owner, StoreChange{StoreID: result.StoreID, IsDeleted: true})
		delete(owner.abandonedRevivals, result.StoreID)
		s.closeDeletedStore(now, owner, result.StoreID)
	default:
		l.resignTerm(owner, fmt.Errorf("entry %d was not applied to store %q: %v", result.Entry.Index, result.StoreID, result.Status))
	}
}

// resignTerm is for a store whose memory differs from the log, so that a new term must start from the applied state.
func (l *Leader) resignTerm(owner *partition, cause error) {
	if !owner.isFailed {
		l.failPartition(owner)
		l.config.Cluster.Resign(owner.id, owner.term, cause)
	}
}
