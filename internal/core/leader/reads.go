package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// MaxStoreReadCount bounds the outstanding reads of a node. A store has at most one.
	MaxStoreReadCount = 32
	headRetryDelay    = 100 * time.Millisecond
	// Damage can pass too, if it is a read error.
	damagedHeadRetryDelay = time.Second
)

// StoreRead is a disk task that reads the head of a store or the history of a partition, or answers a lookup of a Sequencer.
type StoreRead struct {
	Partition uint64
	StoreID   string
	// Lookup is nil for a read of the head.
	Lookup *lookup.Batch
	Err    error

	store *store
	head  storage.Head
	// historyOwner replaces store for a read of the history.
	historyOwner *partition
	history      storage.History
}

// Run executes r. It touches no state of the Leader, so it may run on any goroutine.
func (r *StoreRead) Run(db *storage.DB) {
	switch {
	case r.historyOwner != nil:
		r.history, r.Err = db.ReadHistory(r.Partition)
	case r.Lookup != nil:
		r.Err = db.RunLookupWithoutWait(r.Partition, r.StoreID, r.Lookup)
	default:
		r.head, r.Err = db.ReadHead(r.Partition, r.StoreID)
	}
}

func (s *shard) queueStoreRead(target *store, batch *lookup.Batch) {
	target.isReading = true
	s.queuedReads = append(s.queuedReads, &StoreRead{Partition: target.partition.id, StoreID: target.id, Lookup: batch, store: target})
}

func (l *Leader) startStoreReads() {
	for ; len(l.queuedReads) > 0 && l.runningReadCount < MaxStoreReadCount; l.queuedReads = l.queuedReads[1:] {
		l.runningReadCount++
		l.config.Cluster.ReadStore(l.queuedReads[0])
		l.queuedReads[0] = nil
	}
}

// CompleteStoreRead reports that read has run, or that its Err is set.
func (l *Leader) CompleteStoreRead(now time.Time, read *StoreRead) {
	now = l.clock.AdvanceTime(now)
	if l.runningReadCount--; read.historyOwner != nil {
		l.completeHistoryRead(now, read)
		return
	}
	target, owner := read.store, read.store.partition
	// The replica of a closing term may be gone from this node, which makes its stores look empty.
	if owner.stores[target.id] != target || owner.isClosing() {
		return
	}
	target.isReading = false
	owner.shard.markStoreDirty(target)
	isDamaged := errors.Is(read.Err, eventlog.ErrCorrupt)
	if isDamaged && l.config.Cluster.ReportDamage(owner.id, read.Err) {
		l.failPartition(owner)
	}
	switch {
	case read.Lookup != nil:
		target.sequencer.CompleteLookup(read.Err)
	case isDamaged:
		owner.shard.failHeadWaiters(target, read.Err)
		if target.headRetryTime = now.Add(damagedHeadRetryDelay); len(target.subscriptions) == 0 {
			owner.shard.removeStore(target)
		}
	case read.Err != nil:
		target.headRetryTime = now.Add(headRetryDelay)
	case read.head.IsDeleted:
		owner.shard.closeDeletedStore(now, owner, target.id)
	default:
		waiting := target.headWaiters
		target.head, target.size, target.hasHead, target.headWaiters = read.head.Cursor, read.head.QuotaSize(), true, nil
		target.proposedTimeMs, target.revivalIndex = read.head.CommitTimeMs, read.head.RevivalIndex
		// The resets come first, because a subscriber without one gets no message for its devices.
		owner.shard.sendResets(target)
		for _, waiter := range waiting {
			waiter.resume(now)
		}
	}
}

// readHead starts to read the head of target if that is due. It returns the time of the next attempt, if any.
func (s *shard) readHead(now time.Time, target *store) time.Time {
	if now.Before(target.headRetryTime) {
		return target.headRetryTime
	}
	if !target.isReading && target.partition.history != nil {
		s.queueStoreRead(target, nil)
	}
	return time.Time{}
}

// headWaiter is an input that needs the head of its store.
type headWaiter struct {
	// request is nil for the input of a device.
	request *request
	resume  func(now time.Time)
}

// failHeadWaiters answers the requests for a store whose head is unreadable. Its devices keep waiting.
func (s *shard) failHeadWaiters(target *store, cause error) {
	target.headWaiters = slices.DeleteFunc(target.headWaiters, func(waiter headWaiter) bool {
		if failed := waiter.request; failed != nil && failed.isPending() && failed.passesDamage {
			s.answerRequest(failed, &peerwire.Response{})
		} else if failed != nil && failed.isPending() {
			s.removeRequest(failed)
			s.send(failed.attachment.session, &peerwire.LeaderMessage{Id: failed.id, Body: &peerwire.LeaderMessage_Failure{
				Failure: fmt.Sprintf("its only replica is damaged (%+.300q); see lineal status", cause.Error()),
			}})
		}
		return waiter.request != nil
	})
}

// awaitHead calls resume once the head of s is known, in the order of the calls, unless s is discarded before.
func (s *store) awaitHead(now time.Time, waiting *request, resume func(now time.Time)) {
	if s.hasHead {
		resume(now)
	} else {
		s.headWaiters = append(s.headWaiters, headWaiter{waiting, resume})
	}
}
