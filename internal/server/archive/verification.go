package archive

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/storage"
)

// storeResultLifetime exceeds the time between two calls of CheckStore for one deletion.
const storeResultLifetime = time.Minute

// verification holds the uploads that CheckStore has requested.
type verification struct {
	// requestedIDs lists the stores for which the next one is requested.
	requestedIDs []string
	// results outlasts the uploads for other stores, which would otherwise starve a deletion.
	results map[string]storeResult
}

// storeResult is that of the latest upload that was requested for a store.
type storeResult struct {
	endTime time.Time
	// appliedIndex is an entry that the replica had applied before the upload.
	appliedIndex uint64
	isComplete   bool
	err          error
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
	if latest, isFound := task.verification.results[storeID]; isFound && latest.appliedIndex >= barrier.Index {
		if progress.IsComplete = latest.isComplete; progress.IsComplete {
			return progress, nil
		} else if task.uploads.getLastingError() != nil {
			err = latest.err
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
	if storeErr, err = t.uploadOnce(startTime, storeIDs...); err == nil {
		err = t.writer.checkManifest(t.ctx)
	}
	results := map[string]storeResult{}
	for _, storeID := range storeIDs {
		result := storeResult{endTime: time.Now(), appliedIndex: applied.Index, err: err}
		if err == nil {
			_, isInBacklog := t.writer.backlog[storeID]
			result.isComplete, result.err = !isInBacklog, t.writer.storeErrs[storeID]
		}
		results[storeID] = result
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for storeID, earlier := range t.verification.results {
		if _, isReplaced := results[storeID]; !isReplaced && time.Since(earlier.endTime) < storeResultLifetime {
			results[storeID] = earlier
		}
	}
	t.verification.results = results
	return storeErr, err
}
