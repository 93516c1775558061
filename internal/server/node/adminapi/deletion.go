package adminapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

// StoreDeletion is the request and the result of a deletion. The ID is not in the
// path, because a wildcard of http.ServeMux does not match every store ID.
type StoreDeletion struct {
	StoreID string `json:"store_id"`
}

// DeletionResult answers a StoreDeletion.
type DeletionResult struct {
	StoreDeletion
	// ArchiveGraceSeconds is set if the cluster has an archive, and ArchiveError if that may lack the store's latest changes.
	ArchiveGraceSeconds float64 `json:"archive_grace_s,omitempty"`
	ArchiveError        string  `json:"archive_error,omitempty"`
}

func (s *Server) serveStoreDeletion(request *http.Request, deletion StoreDeletion) (any, error) {
	ctx, result := request.Context(), DeletionResult{StoreDeletion: deletion}
	if err := eventlog.ValidateName("store_id", deletion.StoreID); err != nil {
		return nil, err
	}
	if gracePeriod, hasArchive := s.Archive.GetGracePeriod(); hasArchive {
		result.ArchiveGraceSeconds = gracePeriod.Seconds()
		// From here on the store refuses pushes, so the deletion must end even if its caller leaves.
		ctx = context.WithoutCancel(ctx)
		err := s.Leaders.ChangePhase(ctx, deletion.StoreID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_BEGIN_DELETION})
		if err != nil && !errors.Is(err, backend.ErrStoreDeleted) {
			return nil, err
		}
		// A deletion may be needed to free a disk, so an outage of the archive does not prevent it.
		if err := s.Archive.FlushStore(ctx, deletion.StoreID); err != nil {
			result.ArchiveError = err.Error()
		}
		// Meanwhile a copy of the request may have deleted the store, and a restore may have revived it.
		err = s.Leaders.ChangePhase(ctx, deletion.StoreID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_END_DELETION})
		if err != nil && !errors.Is(err, backend.ErrStoreDeleted) {
			return nil, err
		}
	} else if err := s.Leaders.DeleteStore(ctx, deletion.StoreID); err != nil {
		return nil, err
	}
	s.Env.Logger.Warn("an operator deleted a store", "store", deletion.StoreID)
	// A node that misses this serves no new request from its cache either, because
	// each one starts with a fresh head.
	_ = s.evictFromAllNodes(ctx, deletion.StoreID)
	return result, nil
}

func (s *Server) evictFromAllNodes(ctx context.Context, storeID string) error {
	return errors.Join(nodeenv.MapConcurrently(s.Env.Placement.Load().Nodes(), func(member placement.Node) error {
		_, err := s.EvictStore(ctx, member.ID, storeID)
		return err
	})...)
}
