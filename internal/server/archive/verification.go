package archive

import (
	"cmp"
	"time"

	"github.com/wistera/lineal/internal/storage"
)

// verification is the result of the latest upload that CheckStore has requested.
type verification struct {
	isRequested bool
	// appliedIndex is an entry that the replica had applied before the upload.
	appliedIndex uint64
	// err is the failure of the whole upload. Without one, the archive has all stores but those of backlog.
	err     error
	backlog map[string]error
}

// StoreProgress answers CheckStore.
type StoreProgress struct {
	IsComplete bool
	// RequestCount rises unless the node's uploads are stalled.
	RequestCount uint64
}

// CheckStore reports whether the archive has all that a store had at the entry barrier, and otherwise requests an upload.
// Only the leader of that entry's term answers, after an upload that has found its manifest in the bucket.
func (a *Archiver) CheckStore(partition uint64, storeID string, barrier storage.EntryID) (StoreProgress, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	progress, task := StoreProgress{RequestCount: a.meter.ReadCount.Load() + a.meter.WriteCount.Load()}, a.partitions[partition]
	if task == nil || task.term != barrier.Term || task.ctx.Err() != nil {
		return progress, ErrNotLeader
	}
	var err error
	if latest := &task.verification; latest.appliedIndex >= barrier.Index {
		storeErr, isInBacklog := latest.backlog[storeID]
		if progress.IsComplete = latest.err == nil && !isInBacklog; progress.IsComplete {
			return progress, nil
		} else if task.uploads.getLastingError() != nil {
			err = cmp.Or(latest.err, storeErr)
		}
	}
	task.verification.isRequested = true
	task.requestUpload()
	return progress, err
}

// uploadAndVerify reads the manifest after a requested upload, because one without changes sends no request.
func (t *partitionTask) uploadAndVerify(startTime time.Time) (storeErr, err error) {
	t.mutex.Lock()
	isRequested := t.verification.isRequested
	t.verification.isRequested = false
	t.mutex.Unlock()
	if !isRequested {
		return t.uploadOnce(startTime)
	}
	applied, err := t.config.DB.ReadApplied(t.partition)
	if err != nil {
		return nil, err
	}
	backlog := map[string]error{}
	if storeErr, err = t.uploadOnce(startTime); err == nil {
		err = t.writer.checkManifest(t.ctx)
		for storeID := range t.writer.backlog {
			backlog[storeID] = t.writer.storeErrs[storeID]
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.verification = verification{t.verification.isRequested, applied.Index, err, backlog}
	return storeErr, err
}
