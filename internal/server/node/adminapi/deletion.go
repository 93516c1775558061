package adminapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

// deletionWaitTimeout is below the time for which a client accepts silence.
const deletionWaitTimeout = 10 * time.Second

// StoreDeletion is the request of a deletion. The ID is not in the path,
// because a wildcard of http.ServeMux does not match every store ID.
type StoreDeletion struct {
	StoreID string `json:"store_id"`
	// Generation, if set, keeps a late copy of the request from deleting the store after its revival.
	Generation eventlog.StoreGeneration `json:"generation,omitzero"`
	// Term and CancellationCount, if set, keep a late copy from deleting the store after another copy has failed.
	Term              uint64 `json:"term,omitzero"`
	CancellationCount uint64 `json:"cancellation_count,omitzero"`
	// WithoutCopy deletes the store even if its upload to the archive fails.
	WithoutCopy bool `json:"without_copy,omitzero"`
}

// DeletionResult answers a StoreDeletion.
type DeletionResult struct {
	StoreID string `json:"store_id"`
	// ArchiveGraceSeconds is set if the cluster has an archive, and ArchiveError if that may lack the store's latest changes.
	ArchiveGraceSeconds float64 `json:"archive_grace_s,omitempty"`
	ArchiveError        string  `json:"archive_error,omitempty"`
}

// servePreparedDeletion returns the StoreDeletion for the current state of a store, and changes nothing.
func (s *Server) servePreparedDeletion(request *http.Request) (_ any, err error) {
	var deletion StoreDeletion
	if err := decodeAdminBody(request, &deletion); err != nil {
		return nil, err
	} else if err := eventlog.ValidateName("store_id", deletion.StoreID); err != nil {
		return nil, err
	}
	if deletion.Generation, err = s.Leaders.ReadDeletionTarget(request.Context(), deletion.StoreID); err != nil {
		return nil, err
	}
	ticket, err := s.Leaders.RunDeletionStep(request.Context(), eventlog.LogID{StoreID: deletion.StoreID}, &peerwire.Deletion{Step: peerwire.Deletion_STEP_PREPARE})
	deletion.Term, deletion.CancellationCount = ticket.GetTerm(), ticket.GetCancellationCount()
	return deletion, err
}

func (s *Server) serveStoreDeletion(request *http.Request, deletion StoreDeletion) (any, error) {
	ctx, result := request.Context(), DeletionResult{StoreID: deletion.StoreID}
	if err := eventlog.ValidateName("store_id", deletion.StoreID); err != nil {
		return nil, err
	}
	generation, err := s.Leaders.ReadDeletionTarget(ctx, deletion.StoreID)
	if err == nil {
		log := eventlog.LogID{StoreID: deletion.StoreID, Generation: cmp.Or(deletion.Generation, generation)}
		if gracePeriod, hasArchive := s.Archive.GetGracePeriod(); hasArchive {
			result.ArchiveGraceSeconds = gracePeriod.Seconds()
		}
		if s.Archive.IsArchived(ctx, deletion.StoreID) {
			result.ArchiveError, err = s.waitForDeletion(ctx, log, deletion)
		} else {
			_, err = s.Leaders.RunDeletionStep(ctx, log, &peerwire.Deletion{})
		}
	}
	if uploadErr, isRefused := errors.AsType[*archiving.UploadError](err); isRefused {
		message := fmt.Sprintf("store %q is not deleted, because the archive may lack its latest events: %v", deletion.StoreID, uploadErr)
		return nil, &apiwire.Error{Status: http.StatusConflict, Code: apiwire.CodeUploadFailed, Message: message}
	} else if errors.Is(err, backend.ErrGenerationChanged) {
		return nil, fmt.Errorf("store %q is not deleted, because a restore or an accepted loss has changed its generation, or it has a new leader: %w", deletion.StoreID, placement.ErrStateChanged)
	} else if err != nil && !errors.Is(err, backend.ErrStoreDeleted) {
		return nil, err
	}
	s.Env.Logger.Warn("an operator deleted a store", "store", deletion.StoreID)
	// A node that misses this serves no new request from its cache either, because
	// each one starts with a fresh head.
	_ = s.evictFromAllNodes(ctx, deletion.StoreID)
	return result, nil
}

// waitForDeletion lets a deletion continue after its caller has left, because the store refuses pushes until it ends.
func (s *Server) waitForDeletion(ctx context.Context, log eventlog.LogID, deletion StoreDeletion) (archiveError string, _ error) {
	var ticket *peerwire.DeletionTicket
	if deletion.Term != 0 {
		ticket = &peerwire.DeletionTicket{Term: deletion.Term, CancellationCount: deletion.CancellationCount}
	}
	results := s.deletions.DoChan(fmt.Sprint(log, deletion), func() (any, error) {
		return s.Archive.DeleteStore(s.Env.Context, log, ticket, deletion.WithoutCopy)
	})
	ctx, cancel := context.WithTimeoutCause(ctx, deletionWaitTimeout, &apiwire.Error{
		Status: http.StatusServiceUnavailable, Code: apiwire.CodeUploadPending,
		Message: fmt.Sprintf("store %q is being uploaded to the archive, and is deleted afterwards; repeat the request for the result", log.StoreID),
	})
	defer cancel()
	result, err := nodeenv.ReceiveResult(ctx, s.Env, results)
	if result.Val != nil {
		archiveError = fmt.Sprint(result.Val)
	}
	return archiveError, cmp.Or(err, result.Err)
}

func (s *Server) evictFromAllNodes(ctx context.Context, storeID string) error {
	return errors.Join(nodeenv.MapConcurrently(s.Env.Placement.Load().Nodes(), func(member placement.Node) error {
		_, err := s.EvictStore(ctx, member.ID, storeID)
		return err
	})...)
}
