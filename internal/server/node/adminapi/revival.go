package adminapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

func (s *Server) serveStoreUpload(request *http.Request, upload backupwire.Upload) (any, error) {
	if err := cmp.Or(eventlog.ValidateName("store_id", upload.StoreID), eventlog.ValidateName("archive_id", upload.ArchiveID)); err != nil {
		return nil, err
	}
	return s.Archive.RequestUpload(request.Context(), upload)
}

// serveStoreRevival needs every node, so that none still holds the deleted events when the store opens again.
func (s *Server) serveStoreRevival(request *http.Request, revival backupwire.Revival) (any, error) {
	ctx, storeID := request.Context(), revival.StoreID
	if err := eventlog.ValidateName("store_id", storeID); err != nil {
		return nil, err
	}
	epoch, err := s.Leaders.StartRequest(ctx, peerwire.NewReadBarrierRequest(s.Env.Placement.Load().FindPartition(storeID)))()
	if err != nil {
		return nil, err
	}
	if _, err := s.Leaders.ReadHistory(ctx, storeID); !errors.Is(err, backend.ErrStoreDeleted) {
		return backupwire.Revival{StoreID: storeID}, err
	}
	history, err := s.Leaders.ReadRestoredHistory(ctx, storeID)
	if !errors.Is(err, backend.ErrStoreDeleted) {
		return backupwire.Revival{StoreID: storeID, Generation: history.Generation}, err
	}
	err = s.evictFromAllNodes(ctx, storeID)
	for _, replica := range s.Cluster.DescribeStore(ctx, storeID).Copies {
		if !replica.IsDeleted {
			err = errors.Join(err, fmt.Errorf("node %d has not confirmed the deletion", replica.NodeID))
		}
	}
	if err != nil {
		return nil, backend.UnavailableError(fmt.Sprintf("store %q is deleted, and its revival needs all nodes; start them, or restore it --as another store: %v", storeID, err))
	}
	if err = s.Leaders.ChangePhase(ctx, storeID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REVIVE_STORE, EpochKey: epoch.GetEpochKey()}); err == nil {
		history, err = s.Leaders.ReadRestoredHistory(ctx, storeID)
	}
	if err != nil {
		// A concurrent read of the deleted store, or a new epoch, gives ErrStoreDeleted, and a repetition succeeds.
		return nil, backend.UnavailableError(fmt.Sprintf("revive store %q: %v", storeID, err))
	}
	s.Env.Logger.Warn("an operator revives a deleted store", "store", storeID)
	return backupwire.Revival{StoreID: storeID, Generation: history.Generation}, nil
}

// serveRevivalEnd admits clients to a revived store. It does nothing to an open one.
func (s *Server) serveRevivalEnd(request *http.Request, end backupwire.RevivalEnd) (any, error) {
	if err := eventlog.ValidateName("store_id", end.StoreID); err != nil {
		return nil, err
	}
	response, err := s.Leaders.StartRequest(request.Context(), peerwire.NewRevivalEndRequest(end.StoreID, &peerwire.RevivalEnd{
		StoreGeneration: uint64(end.Generation), HeadSeq: end.Head.Seq, HeadHash: end.Head.Hash,
		IsFromOwnCluster: s.isOwnSource(end.SourceClusterID), IsFromArchive: end.IsFromArchive,
	}))()
	var message string
	switch {
	case errors.Is(err, backend.ErrStoreDeleted):
		message = fmt.Sprintf("store %q refuses pushes, because its deletion has begun; repeat lineal admin delete-store, and then this restore", end.StoreID)
	case errors.Is(err, backend.ErrGenerationChanged):
		message = fmt.Sprintf("store %q stays closed, because another revival or restore, or an accepted loss, has interrupted this revival", end.StoreID)
	case response.GetIsOtherHead():
		message = fmt.Sprintf("store %q stays closed, because it has %d events from an interrupted restore, and this one ends at event %d; "+
			"discard them with lineal admin delete-store, and then repeat this restore", end.StoreID, response.GetHeadSeq(), end.Head.Seq)
	default:
		return struct{}{}, err
	}
	return nil, &apiwire.Error{Status: http.StatusConflict, Code: apiwire.CodeStateChanged, Message: message}
}
