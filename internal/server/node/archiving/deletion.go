package archiving

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/storage"
)

const (
	minUploadPollDelay, maxUploadPollDelay = 10 * time.Millisecond, 200 * time.Millisecond
	// An upload counts as failed once it has kept failing for uploadFailureTimeout,
	// has had no leader for uploaderTimeout, or has sent no request for uploadStallTimeout.
	uploadFailureTimeout = 2 * time.Second
	uploaderTimeout      = 10 * time.Second
	uploadStallTimeout   = 30 * time.Second
)

// UploadError means that the archive may lack acknowledged events of a store.
type UploadError struct{ Reason string }

func (e *UploadError) Error() string { return e.Reason }

var errTermChanged = errors.New("the partition has a new leader")

type storeQuery struct {
	StoreID string
	Barrier storage.EntryID
}

type storeAnswer struct {
	archive.StoreProgress
	HasArchive, IsUploader bool
	Failure                string
}

func (u *Uploader) answerStoreQuery(_ context.Context, query storeQuery) (answer storeAnswer, _ error) {
	answer.HasArchive = u.config.Archive.Bucket != nil
	if archiver := u.archiver.Load(); archiver != nil {
		progress, err := archiver.CheckStore(u.env.Placement.Load().FindPartition(query.StoreID), query.StoreID, query.Barrier)
		if answer.StoreProgress, answer.IsUploader = progress, !errors.Is(err, archive.ErrNotLeader); answer.IsUploader && err != nil {
			answer.Failure = err.Error()
		}
	}
	return answer, nil
}

// IsArchived also asks the store's replicas, because the nodes get their --archive one by one.
func (u *Uploader) IsArchived(ctx context.Context, storeID string) bool {
	current := u.env.Placement.Load()
	return u.config.Archive.Bucket != nil || slices.Contains(nodeenv.MapConcurrently(current.Replicas(current.FindPartition(storeID)), func(nodeID uint64) bool {
		if u.calls.IsSuspect(nodeID) {
			return false
		}
		answer, _ := u.checkStore(ctx, nodeID, storeQuery{StoreID: storeID}) // A silent node must not prevent a deletion.
		return answer.HasArchive
	}), true)
}

// askUploader does not wait for the other replicas, one of which may be silent.
func (u *Uploader) askUploader(ctx context.Context, query storeQuery) storeAnswer {
	current := u.env.Placement.Load()
	nodeIDs := current.Replicas(current.FindPartition(query.StoreID))
	answers := make(chan storeAnswer, len(nodeIDs))
	for _, nodeID := range nodeIDs {
		go func() {
			answer, _ := u.checkStore(ctx, nodeID, query) // A silent node is not the uploader.
			answers <- answer
		}()
	}
	for range nodeIDs {
		if answer := <-answers; answer.IsUploader {
			return answer
		}
	}
	return storeAnswer{}
}

// waitForStore returns nil once the archive has all that the store had before the call, as the leader of term confirms.
func (u *Uploader) waitForStore(ctx context.Context, storeID string, term uint64) error {
	partition := u.env.Placement.Load().FindPartition(storeID)
	readBarrier := func() (storage.EntryID, error) {
		barrier, err := u.leaders.ReadBarrier(ctx, partition)
		if err == nil && barrier.Term != term {
			err = errTermChanged
		}
		return barrier, err
	}
	barrier, err := readBarrier()
	var requestCount uint64
	answerTime, successTime, progressTime := time.Now(), time.Now(), time.Now()
	for delay := minUploadPollDelay; err == nil; delay = min(delay*3/2, maxUploadPollDelay) {
		answer := u.askUploader(ctx, storeQuery{storeID, barrier})
		if answer.IsUploader {
			if answerTime = time.Now(); answer.Failure == "" {
				successTime = answerTime
			}
			if answer.RequestCount != requestCount {
				requestCount, progressTime = answer.RequestCount, answerTime
			}
		} else if _, err := readBarrier(); err != nil {
			return err
		}
		switch {
		case answer.IsComplete:
			return nil
		case answer.Failure != "" && time.Since(successTime) >= uploadFailureTimeout:
			return &UploadError{answer.Failure}
		case time.Since(answerTime) >= uploaderTimeout:
			return &UploadError{fmt.Sprintf("no node has uploaded partition %d for %v", partition, uploaderTimeout)}
		case time.Since(progressTime) >= uploadStallTimeout:
			return &UploadError{fmt.Sprintf("the upload of partition %d has made no progress for %v", partition, uploadStallTimeout)}
		}
		_, err = nodeenv.ReceiveResult(ctx, u.env, time.After(delay))
	}
	return err
}

// DeleteStore closes a store, uploads it and deletes it. If the upload fails, it opens the store again and returns an
// *UploadError, unless allowsLoss or the store has no event. uploadErr says why the archive may lack events of the deleted store.
func (u *Uploader) DeleteStore(ctx context.Context, log eventlog.LogID, allowsLoss bool) (uploadErr, err error) {
	for isRepeated := true; isRepeated; {
		uploadErr, isRepeated, err = u.attemptDeletion(ctx, log, allowsLoss)
	}
	if errors.Is(err, backend.ErrStoreDeleted) {
		// The archive otherwise gets the deletion only after an interval.
		if barrier, err := u.leaders.ReadBarrier(ctx, u.env.Placement.Load().FindPartition(log.StoreID)); err == nil {
			u.askUploader(ctx, storeQuery{log.StoreID, barrier})
		}
		return uploadErr, nil
	}
	// A cancellation needs no condition, because it only makes another deletion repeat its upload.
	if _, cancelErr := u.leaders.RunDeletionStep(ctx, eventlog.LogID{StoreID: log.StoreID}, &peerwire.Deletion{Step: peerwire.Deletion_STEP_CANCEL}); cancelErr != nil {
		return nil, backend.UnavailableError(fmt.Sprintf("open store %q after its deletion has failed (%v): %v", log.StoreID, err, cancelErr))
	}
	return nil, err
}

// attemptDeletion ends with backend.ErrStoreDeleted if it succeeds.
func (u *Uploader) attemptDeletion(ctx context.Context, log eventlog.LogID, allowsLoss bool) (uploadErr error, shouldRepeat bool, _ error) {
	if allowsLoss {
		uploadErr = &UploadError{"this request has uploaded nothing"}
	}
	ticket, err := u.leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{Step: peerwire.Deletion_STEP_BEGIN})
	if err != nil {
		return uploadErr, false, err
	}
	err = u.waitForStore(ctx, log.StoreID, ticket.GetTerm())
	if _, hasFailed := errors.AsType[*UploadError](err); err != nil && !hasFailed {
		return nil, errors.Is(err, errTermChanged), err
	}
	if uploadErr = err; uploadErr != nil && !allowsLoss {
		if head, err := u.leaders.ReadHead(ctx, log.StoreID); errors.Is(err, backend.ErrStoreDeleted) {
			return nil, false, err
		} else if err != nil || head.Seq > 0 {
			return nil, false, uploadErr
		}
		uploadErr = nil
	}
	// The next attempt tells an outdated ticket from another generation.
	_, err = u.leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{Ticket: ticket})
	return uploadErr, errors.Is(err, backend.ErrGenerationChanged), err
}
