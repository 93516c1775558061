package archive

import (
	"sync/atomic"
	"time"
)

const (
	// Pushes may extend a backlog until its upload takes maxBacklogDuration. Beyond that they get half of the upload's rate.
	maxBacklogDuration = 5 * time.Second
	// A limit ends after pushLimitDuration unless another upload has succeeded, so an archive that is down limits nothing.
	pushLimitDuration = 4 * time.Second
)

// pushMeter relates the pushes of a partition to its uploads. It is safe for concurrent use.
type pushMeter struct {
	// pendingSize counts the bytes that were admitted since the latest upload began.
	pendingSize atomic.Int64
	limit       atomic.Pointer[pushLimit]
}

// pushLimit applies to the stores that a full upload has left in the backlog.
type pushLimit struct {
	storeIDs      map[string]struct{}
	endTime       time.Time
	remainingSize atomic.Int64
}

// ChargePush counts size bytes for a store that this node leads. It returns false instead if mayRefuse,
// and the store outruns an upload that works at its full rate. It never waits.
func (a *Archiver) ChargePush(partition uint64, storeID string, size int, mayRefuse bool) (isAdmitted bool) {
	value, isFound := a.tasksByPartition.Load(partition)
	if !isFound {
		return true
	}
	task := value.(*partitionTask)
	if limit := task.pushes.limit.Load(); limit != nil && time.Now().Before(limit.endTime) {
		if _, isLimited := limit.storeIDs[storeID]; isLimited && mayRefuse && limit.remainingSize.Load() <= 0 {
			return false
		} else if isLimited {
			limit.remainingSize.Add(-int64(size))
		}
	}
	// The pushes of a whole interval could take much longer to upload.
	fullSize := int64(a.config.limits.upload / 2)
	if pendingSize := task.pushes.pendingSize.Add(int64(size)); pendingSize >= fullSize && pendingSize-int64(size) < fullSize {
		task.requestUpload()
	}
	return true
}

// computePushLimit follows an upload that has succeeded in duration. It returns nil unless that was full.
func (w *writer) computePushLimit(duration time.Duration) *pushLimit {
	if len(w.backlog) == 0 || w.uploadedSize < w.config.limits.upload/2 {
		return nil
	}
	limit := &pushLimit{storeIDs: map[string]struct{}{}, endTime: time.Now().Add(pushLimitDuration)}
	var backlogSize float64
	for storeID, change := range w.backlog {
		if archivedSeq := w.heads[storeID].GetSeq(); w.storeErrs[storeID] == nil && archivedSeq < change.Head.Seq {
			limit.storeIDs[storeID] = struct{}{}
			backlogSize += float64(change.Head.LogSize) * (1 - float64(archivedSeq)/float64(change.Head.Seq))
		}
	}
	maxBacklogSize := float64(w.uploadedSize) * maxBacklogDuration.Seconds() / max(duration, time.Millisecond).Seconds()
	limit.remainingSize.Store(int64(w.uploadedSize/2) + int64(max(maxBacklogSize-backlogSize, 0)))
	return limit
}
