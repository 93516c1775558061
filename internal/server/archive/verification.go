package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/storage"
)

// verification is the result of the latest upload that CheckStore has requested.
type verification struct {
	// requestedIDs lists the stores for which the next one is requested.
	requestedIDs []string
	// appliedIndex is an entry that the replica had applied before the upload.
	appliedIndex uint64
	storeIDs     []string
	// err is the failure of the whole upload. Without one, the archive has all of storeIDs but those of backlog.
	err     error
	backlog map[string]error
}

// StoreProgress answers CheckStore.
type StoreProgress struct {
	IsComplete bool
	// RequestCount rises unless the node's uploads are stalled.
	RequestCount uint64
}

// CheckStore is for a store that an operator deletes. It reports whether the archive has all that a store had at the entry barrier, and otherwise requests an upload.
// Only the leader of that entry's term answers, after an upload that has found its manifest in the bucket.
func (a *Archiver) CheckStore(partition uint64, storeID string, barrier storage.EntryID) (StoreProgress, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	progress, task := StoreProgress{RequestCount: a.meter.ReadCount.Load() + a.meter.WriteCount.Load()}, a.partitions[partition]
	if task == nil || task.term != barrier.Term || !task.isLeading() {
		return progress, ErrNotLeader
	}
	var err error
	if latest := &task.verification; latest.appliedIndex >= barrier.Index && slices.Contains(latest.storeIDs, storeID) {
		storeErr, isInBacklog := latest.backlog[storeID]
		if progress.IsComplete = latest.err == nil && !isInBacklog; progress.IsComplete {
			return progress, nil
		} else if task.uploads.getLastingError() != nil {
			err = cmp.Or(latest.err, storeErr)
		}
	}
	if !slices.Contains(task.verification.requestedIDs, storeID) {
		task.verification.requestedIDs = append(task.verification.requestedIDs, storeID)
	}
	task.requestUpload()
	return progress, err
}

// uploadAndVerify reads the manifest after a requested upload, because one without changes sends no request.
func (t *partitionTask) uploadAndVerify(startTime time.Time) (storeErr, err error) {
	t.mutex.Lock()
	storeIDs := t.verification.requestedIDs
	t.verification.requestedIDs = nil
	t.mutex.Unlock()
	if len(storeIDs) == 0 {
		return t.uploadOnce(startTime)
	}
	applied, err := t.config.DB.ReadApplied(t.partition)
	if err != nil {
		return nil, err
	}
	backlog := map[string]error{}
	if storeErr, err = t.uploadOnce(startTime, storeIDs...); err == nil {
		err = t.writer.checkManifest(t.ctx)
		for storeID := range t.writer.backlog {
			backlog[storeID] = t.writer.storeErrs[storeID]
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.verification = verification{t.verification.requestedIDs, applied.Index, storeIDs, err, backlog}
	return storeErr, err
}
