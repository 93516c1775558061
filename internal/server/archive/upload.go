package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// upload is the work on one run.
type upload struct {
	*writer
	ctx       context.Context
	startTime time.Time
	builder   *runBuilder
	runs      []*backupwire.Run
	plan      uploadPlan
	// size counts the bytes of the added records.
	size int64
	// lastBlocks holds the events of lastExtent.
	lastExtent extent
	lastBlocks []eventlog.Block
	// uncomparedSeq is what the latest compareStore has left of compareMetadata.
	uncomparedSeq uint64
	// isStoreDamaged means that a comparison has met damage to the archived events of the current store.
	isStoreDamaged bool
	// stored is nil until a comparison needs the extents.
	stored                          *catalog
	hasPurge, isBehind, isRestoring bool
	// keepsCompleteness leaves the manifest's statement, which a restore reports about the former cluster, and which only a leader can make.
	keepsCompleteness bool
	// takeoverEpoch, historyEpoch, confirmedIDs and hold are those of the next manifest. mayPurge means that queuePurges has checked the conditions.
	takeoverEpoch, historyEpoch uint64
	confirmedIDs                []string
	hold                        *backupwire.ObservedHold
	mayPurge                    bool
	// followsUpgrade means that the last upload was this cluster's, by version 0.4.0, whose revivals have no restore ID.
	followsUpgrade bool
}

// uploadChanges writes at most one run. If the result is nil and the backlog is empty, the archive has
// everything that was applied before startTime. storeErr is a failure that has left one store in the backlog.
// deletingIDs lists the stores that an operator is deleting.
func (w *writer) uploadChanges(ctx context.Context, startTime time.Time, deletingIDs ...string) (storeErr, _ error) {
	manifest, hasEnded := w.getManifest()
	isRestoring, isRestoreSource := w.getRestoreSource() != "", w.isRestoreSource()
	changes, err := w.tracker.TakeChanges()
	if hasEnded || errors.Is(err, storage.ErrTrackerEnded) || err == nil && changes.EpochKey != w.epochKey {
		return nil, errWriterEnded
	} else if err != nil {
		return nil, err
	}
	for _, change := range changes.Stores {
		w.backlog[change.ID] = change
	}
	builder, endBuild := w.beginBuild(ctx, w.uploadResources)
	defer endBuild()
	job := &upload{
		writer: w, ctx: ctx, startTime: startTime, builder: builder, runs: manifest.GetRuns(),
		takeoverEpoch: manifest.GetTakeoverEpoch(), historyEpoch: manifest.GetHistoryEpoch(), hold: manifest.GetHold(),
		followsUpgrade: manifest.GetAgeMs() == 0 && manifest.GetTakeoverEpoch() == 0 && len(manifest.GetRuns()) > 0,
	}
	job.confirmDeletions(slices.Concat(manifest.GetConfirmedDeletions(), deletingIDs))
	job.queueEmptyStores(deletingIDs)
	w.advanceAge()
	isAgeDue := w.isAgeDue(manifest)
	storeErr = job.queuePurges(isAgeDue)
	w.storeErrs, w.backlogSize = map[string]error{}, 0
	job.plan = w.pacer.planUpload()
	builder.pacer, builder.maxRecordSize, builder.packStartTime = w.pacer, job.plan.maxPackSize, time.Now()
	for _, storeID := range slices.Sorted(maps.Keys(w.backlog)) {
		isComplete, err := job.addStore(w.backlog[storeID])
		if errors.Is(err, ErrOldCopy) || builder.err != nil {
			return nil, cmp.Or(builder.err, err)
		} else if err != nil {
			w.storeErrs[storeID] = fmt.Errorf("archive store %q: %w", storeID, err)
			storeErr = cmp.Or(storeErr, w.storeErrs[storeID])
		} else if isComplete {
			delete(w.backlog, storeID)
		}
	}
	// A map keeps its largest size, which here is that of all stores.
	w.backlog = maps.Collect(maps.All(w.backlog))
	job.isRestoring, job.isBehind, job.keepsCompleteness = isRestoring, len(w.backlog) > 0 || isRestoring, isRestoreSource || w.mayBeStale
	hasChange := len(builder.heads.Stores) > 0 || isAgeDue || job.followsUpgrade || job.hold != manifest.GetHold() || !slices.Equal(job.confirmedIDs, manifest.GetConfirmedDeletions())
	if !hasChange && (job.keepsCompleteness || manifest.GetIsBehind() == job.isBehind && (job.isBehind || manifest.GetCompleteTimeMs() != 0)) {
		return storeErr, nil
	}
	return storeErr, job.commitRun()
}

func (u *upload) commitRun() (err error) {
	var run *backupwire.Run
	if len(u.builder.heads.Stores) > 0 {
		manifest, _ := u.getManifest()
		if run, err = u.builder.finishRun(&backupwire.RunOrigin{EarlierRuns: manifest.GetRuns(), CompleteTimeMs: manifest.GetCompleteTimeMs()}); err != nil {
			return err
		}
		run.HasPurge = u.hasPurge
	}
	for _, head := range u.builder.heads.Stores {
		if previous := u.heads[head.GetStoreId()]; previous != nil && !isDeleted(previous) && isDeleted(head) {
			run.Deletions = append(run.Deletions, head)
		}
		u.recordHead(head)
	}
	u.confirmDeletions(u.confirmedIDs)
	var completeTime time.Time
	if !u.isRestoring && !u.keepsCompleteness {
		completeTime = u.advanceCheckpoint()
	}
	return u.changeManifest(u.ctx, func(next *backupwire.Manifest) {
		if run != nil {
			next.Runs, u.packs[run.GetIndexPack()] = append(next.Runs, run), u.builder.heads.Packs
		}
		if next.AgeMs, next.Hold, next.ConfirmedDeletions = max(u.age.Milliseconds(), 1), u.hold, u.confirmedIDs; u.keepsCompleteness {
			return
		} else if next.IsBehind = u.isBehind; !completeTime.IsZero() {
			next.CompleteTimeMs, u.completeTime = completeTime.UnixMilli(), completeTime
		}
	})
}

// startTimeline makes head that of an empty timeline.
func startTimeline(head *backupwire.StoreHead, timeline uint64) {
	head.Timeline, head.Seq, head.Hash, head.TombstoneCount, head.CutSeq = timeline, 0, eventlog.StartCursor(head.GetStoreId()).Hash, 0, nil
	head.UncomparedSeq = 0
}

func (u *upload) logDivergence(head *backupwire.StoreHead) {
	u.config.Logger.Warn("a store contradicts its archive, which keeps both histories", "store", head.GetStoreId(), "new_timeline", head.GetTimeline())
}

// addStore ends the store even after an error, so that its head always matches its extents.
func (u *upload) addStore(change storage.StoreChange) (isComplete bool, err error) {
	archived := u.heads[change.ID]
	head := proto.CloneOf(archived)
	if archived == nil {
		head = &backupwire.StoreHead{StoreId: change.ID, Epoch: u.epoch, FirstEpoch: u.epoch}
		startTimeline(head, 0)
	}
	extentCount := len(u.builder.extents.Extents)
	u.isStoreDamaged = false
	defer func() {
		if !change.GetState().IsHidden() {
			head.IsClosed = change.Phase == storage.PhaseDeleting && isComplete && err == nil
		}
		if u.builder.endExtent(); !proto.Equal(head, archived) || len(u.builder.extents.Extents) > extentCount {
			u.builder.endStore(head)
		}
	}()
	delete(u.revivingIDs, change.ID)
	if delete(u.withheldIDs, change.ID); change.GetState().IsHidden() {
		if u.applyDeletion(head, change); change.Head.IsDeleted {
			return true, nil
		}
		return u.addRevival(head, change)
	}
	if err := u.checkNotBehind(head, change.Head); err != nil {
		return false, err
	}
	var archivedKeys keySet
	var comparisonErr error
	order := clusterHasAll
	if head.GetEpoch() != u.epoch {
		if order, archivedKeys, err = u.orderStore(head, change); err != nil {
			return false, err
		} else if head.UncomparedSeq = 0; order == clusterHasAll {
			head.UncomparedSeq = u.uncomparedSeq
		}
	} else if head.GetUncomparedSeq() > 0 {
		comparisonErr = u.continueComparison(head, change)
	}
	u.reviewDeletion(head, change, order)
	if isRepeated, err := u.repeatLostDeletion(head, change); isRepeated || err != nil {
		return err == nil, err
	}
	switch order {
	case archiveHasMore:
		err = u.addRemovals(head, change, archivedKeys)
		return err == nil, err
	case storesDiverge:
		if err := u.forkTimeline(head, change, true); err != nil {
			// The next upload must find the divergence in the same state.
			head = proto.CloneOf(archived)
			return false, err
		}
		archivedKeys = nil
		u.logDivergence(head)
	case clusterHasAll:
	}
	if head.StoreGeneration = 0; mayRepeatEvents(change) && head.GetUncomparedSeq() == 0 {
		head.StoreGeneration = uint64(change.Generation)
	}
	u.builder.selectTimeline(change.ID, head.GetTimeline())
	if err = u.addEvents(head, change); err == nil {
		err = u.addTombstones(head, change, archivedKeys)
	}
	if err == nil && head.GetSeq() >= head.GetRestorePoint().GetWholeSeq() {
		head.RestorePoint = nil
	}
	return head.GetSeq() == change.Head.Seq && head.GetUncomparedSeq() == 0, cmp.Or(err, comparisonErr)
}

// addEvents advances head, possibly not as far as change. Stores that come after the upload
// is full get a small share, which covers ordinary traffic beside a large import.
func (u *upload) addEvents(head *backupwire.StoreHead, change storage.StoreChange) error {
	const minShareDivisor = 256
	limits := u.builder.limits
	minShare := limits.upload / minShareDivisor
	remainingSize := max(min(limits.upload/2, limits.upload-u.builder.size), minShare)
	startSeq, startSize := head.GetSeq(), u.size
	plannedSeq := startSeq + uint64(math.Ceil(u.plan.backlogShare*float64(change.Head.Seq-startSeq)))
	isPlanned := func() bool {
		return u.size-startSize < int64(minShare) || head.GetSeq() < plannedSeq && u.size < u.plan.maxSize
	}
	head.CutSeq, head.CommitTimeMs = change.CutSeq, change.Head.CommitTimeMs
	for head.GetSeq() < change.Head.Seq && remainingSize > 0 && isPlanned() && u.builder.err == nil {
		blocks, err := u.readLocalBlocks(change.ID, head.GetSeq(), min(remainingSize, limits.extent))
		if err != nil {
			return err
		}
		for index := 0; index < len(blocks) && head.GetSeq() < change.Head.Seq && isPlanned(); index++ {
			block, err := sliceBlock(blocks[index], head.GetSeq(), change.Head.Seq)
			switch {
			case err != nil:
				return err
			case block.End.Seq == change.Head.Seq && block.End != change.Head.Cursor:
				return storage.ErrTrackerEnded
			case block.Start != getCursor(head):
				return u.explainMismatch(head, change)
			}
			u.builder.addBlock(block)
			u.size += int64(block.GetSize())
			head.Seq, head.Hash, remainingSize = block.End.Seq, block.End.Hash, remainingSize-block.GetStoredSize()
		}
	}
	if eventCount := head.GetSeq() - startSeq; eventCount > 0 {
		u.backlogSize += int64(change.Head.Seq-head.GetSeq()) * (u.size - startSize) / int64(eventCount)
	}
	return nil
}

// explainMismatch considers that the store may have been deleted and revived since change, which starts an epoch.
func (u *upload) explainMismatch(head *backupwire.StoreHead, change storage.StoreChange) error {
	if history, err := u.config.DB.ReadHistory(u.partition); err != nil || history.Key != u.epochKey {
		return cmp.Or(err, storage.ErrTrackerEnded)
	}
	return newOldCopyError(head, change.Head)
}

func (u *upload) readLocalBlocks(storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	blocks, err := u.config.DB.ReadBlocks(u.partition, storeID, afterSeq, maxSize)
	if err == nil && len(blocks) == 0 {
		err = fmt.Errorf("read the event after seq %d: %w", afterSeq, storage.ErrTrackerEnded)
	}
	return blocks, err
}

// sliceBlock returns the events of block from afterSeq+1 to untilSeq. A whole block stays compressed.
func sliceBlock(block eventlog.Block, afterSeq, untilSeq uint64) (eventlog.Block, error) {
	block, err := block.SliceUntil(untilSeq)
	if err == nil && block.Start.Seq < afterSeq {
		return block.SliceAfter(afterSeq)
	}
	return block, err
}

// addTombstones adds those that head lacks, even if its events end early. archivedKeys says which those are, if head is of another epoch.
func (u *upload) addTombstones(head *backupwire.StoreHead, change storage.StoreChange, archivedKeys keySet) error {
	afterCount := head.GetTombstoneCount()
	if head.GetEpoch() != u.epoch {
		afterCount = 0
	}
	err := u.tracker.ScanTombstones(change, afterCount, func(keys []eventlog.EventKey) error {
		if archivedKeys != nil {
			keys = slices.DeleteFunc(keys, archivedKeys.hasKey)
		}
		u.builder.addTombstones(keys)
		// After a failure of the scan, hasContent must still cover these keys.
		head.TombstoneCount = max(head.GetTombstoneCount(), 1)
		return u.builder.err
	})
	if err != nil {
		// The count does not say which keys are archived, so the next upload compares them.
		head.Epoch = 0
		return err
	}
	head.TombstoneCount, head.Epoch, head.OpenEpoch = change.Head.TombstoneCount, u.epoch, 0
	return nil
}
