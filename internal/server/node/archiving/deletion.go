package archiving

import (
	"cmp"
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

var (
	errTermChanged       = errors.New("the partition has a new leader")
	errCancelled   error = &UploadError{"its upload has failed during a request to another node; see lineal status"}
)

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

// waitForStore returns nil once the archive has all that the store had before the call, as the leader of the ticket's term confirms.
func (u *Uploader) waitForStore(ctx context.Context, log eventlog.LogID, ticket *peerwire.DeletionTicket) error {
	partition := u.env.Placement.Load().FindPartition(log.StoreID)
	readBarrier := func() (storage.EntryID, error) {
		barrier, err := u.leaders.ReadBarrier(ctx, partition)
		if err == nil && barrier.Term != ticket.GetTerm() {
			err = errTermChanged
		}
		return barrier, err
	}
	barrier, err := readBarrier()
	var requestCount uint64
	answerTime, successTime, progressTime := time.Now(), time.Now(), time.Now()
	for delay := minUploadPollDelay; err == nil; delay = min(delay*3/2, maxUploadPollDelay) {
		answer := u.askUploader(ctx, storeQuery{log.StoreID, barrier})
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
			// The upload of a store that another node has deleted meanwhile is complete without its events.
			_, err := u.resumeDeletion(ctx, log, ticket)
			return err
		case answer.Failure != "" && time.Since(successTime) >= uploadFailureTimeout:
			return &UploadError{answer.Failure}
		case time.Since(answerTime) >= uploaderTimeout:
			return &UploadError{fmt.Sprintf("no node has uploaded partition %d for %v", partition, uploaderTimeout)}
		case time.Since(progressTime) >= uploadStallTimeout:
			return &UploadError{fmt.Sprintf("the upload of partition %d has made no progress for %v", partition, uploadStallTimeout)}
		}
		if _, err = nodeenv.ReceiveResult(ctx, u.env, time.After(delay)); err == nil {
			// A cancelled deletion must not go on until its own timeout, and then cancel a later one.
			_, err = u.resumeDeletion(ctx, log, ticket)
		}
	}
	return err
}

// DeleteStore closes a store, uploads it and deletes it. If the upload fails, it opens the store again and returns an
// *UploadError, unless allowsLoss or the store has no event. uploadErr says why the archive may lack events of the deleted store.
//
// A command that repeats its request makes several nodes run this. Each closes the store only once, so one's failure ends them all.
// With preparedTicket, which may be nil, it also ends those that start later.
func (u *Uploader) DeleteStore(ctx context.Context, log eventlog.LogID, preparedTicket *peerwire.DeletionTicket, allowsLoss bool) (uploadErr, err error) {
	if allowsLoss {
		uploadErr = &UploadError{"this request has uploaded nothing"}
	}
	ticket, err := u.leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{Step: peerwire.Deletion_STEP_BEGIN, Ticket: preparedTicket})
	if errors.Is(err, backend.ErrGenerationChanged) {
		return nil, err // This request has closed nothing.
	} else if err == nil && ticket == nil {
		err = errCancelled
	}
	for err == nil {
		if uploadErr, err = u.attemptDeletion(ctx, log, ticket, allowsLoss); errors.Is(err, errTermChanged) || errors.Is(err, backend.ErrGenerationChanged) {
			// This tells an outdated ticket from another generation.
			ticket, err = u.resumeDeletion(ctx, log, ticket)
		}
	}
	if !errors.Is(err, backend.ErrStoreDeleted) {
		err = u.cancelDeletion(ctx, log.StoreID, err)
	}
	if !errors.Is(err, backend.ErrStoreDeleted) {
		return nil, err
	}
	// The archive otherwise gets the deletion only after an interval.
	if barrier, err := u.leaders.ReadBarrier(ctx, u.env.Placement.Load().FindPartition(log.StoreID)); err == nil {
		u.askUploader(ctx, storeQuery{log.StoreID, barrier})
	}
	return uploadErr, nil
}

// resumeDeletion returns a ticket of the current term, or errCancelled.
func (u *Uploader) resumeDeletion(ctx context.Context, log eventlog.LogID, ticket *peerwire.DeletionTicket) (*peerwire.DeletionTicket, error) {
	ticket, err := u.leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{Step: peerwire.Deletion_STEP_RESUME, Ticket: ticket})
	if err == nil && ticket == nil {
		err = errCancelled
	}
	return ticket, err
}

// cancelDeletion opens the store and returns cause, or backend.ErrStoreDeleted if another node has completed the deletion.
func (u *Uploader) cancelDeletion(ctx context.Context, storeID string, cause error) (err error) {
	// After errCancelled, the store may be closed by a later command.
	if !errors.Is(cause, errCancelled) {
		_, err = u.leaders.RunDeletionStep(ctx, eventlog.LogID{StoreID: storeID}, &peerwire.Deletion{Step: peerwire.Deletion_STEP_CANCEL})
	}
	if err == nil {
		_, err = u.leaders.ReadDeletionTarget(ctx, storeID)
	}
	if err != nil && !errors.Is(err, backend.ErrStoreDeleted) {
		return backend.UnavailableError(fmt.Sprintf("open store %q after its deletion has failed (%v): %v", storeID, cause, err))
	}
	return cmp.Or(err, cause)
}

// attemptDeletion ends with backend.ErrStoreDeleted if it succeeds.
func (u *Uploader) attemptDeletion(ctx context.Context, log eventlog.LogID, ticket *peerwire.DeletionTicket, allowsLoss bool) (uploadErr, _ error) {
	err := u.waitForStore(ctx, log, ticket)
	if _, hasFailed := errors.AsType[*UploadError](err); err != nil && (!hasFailed || errors.Is(err, errCancelled)) {
		if allowsLoss {
			uploadErr = &UploadError{"this request has not completed its upload"}
		}
		return uploadErr, err
	}
	if uploadErr = err; uploadErr != nil && !allowsLoss {
		if head, err := u.leaders.ReadHead(ctx, log.StoreID); errors.Is(err, backend.ErrStoreDeleted) {
			return nil, err
		} else if err != nil || head.Seq > 0 {
			return nil, uploadErr
		}
		uploadErr = nil
	}
	_, err = u.leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{Ticket: ticket})
	return uploadErr, err
}

// abortRevival implements archive.Config.AbortRevival.
func (u *Uploader) abortRevival(ctx context.Context, log eventlog.LogID, headSeq uint64) (isAborted bool, _ error) {
	_, err := u.leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{Step: peerwire.Deletion_STEP_ABORT_REVIVAL, HeadSeq: &headSeq})
	if isAborted = errors.Is(err, backend.ErrStoreDeleted); isAborted || errors.Is(err, backend.ErrGenerationChanged) {
		return isAborted, nil
	}
	return false, err
}
