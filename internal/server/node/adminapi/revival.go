package adminapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/requests"
)

// serveStoreRevival needs every node, because a cache or a replica that has missed the deletion
// would serve the former events under sequence numbers that may get other ones.
func (s *Server) serveStoreRevival(request *http.Request, revival StoreDeletion) (any, error) {
	ctx, storeID := request.Context(), revival.StoreID
	if err := eventlog.ValidateName("store_id", storeID); err != nil {
		return nil, err
	}
	epoch, err := s.Leaders.StartRequest(ctx, peerwire.NewReadBarrierRequest(s.Env.Placement.Load().FindPartition(storeID)))()
	if err != nil {
		return nil, err
	}
	if _, err := s.Leaders.ReadRestoredHistory(ctx, storeID); !errors.Is(err, backend.ErrStoreDeleted) {
		return struct{}{}, err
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
		_, err = s.Leaders.ReadRestoredHistory(ctx, storeID)
	}
	if err != nil {
		// A concurrent read of the deleted store, or a new epoch, gives ErrStoreDeleted, and a repetition succeeds.
		return nil, backend.UnavailableError(fmt.Sprintf("revive store %q: %v", storeID, err))
	}
	s.Env.Logger.Warn("an operator revives a deleted store", "store", storeID)
	// A follower refuses reads until it has applied the revival.
	isDeleted := func(replica inspection.StoreReplica) bool { return replica.IsDeleted }
	for start := time.Now(); time.Since(start) < requests.BarrierReadTimeout && slices.ContainsFunc(s.Cluster.DescribeStore(ctx, storeID).Copies, isDeleted); {
		s.Env.Sleep(requests.BarrierPollInterval)
	}
	return struct{}{}, nil
}

// serveRevivalEnd admits clients to a revived store. It does nothing to an open one.
func (s *Server) serveRevivalEnd(request *http.Request, revival StoreDeletion) (any, error) {
	if err := eventlog.ValidateName("store_id", revival.StoreID); err != nil {
		return nil, err
	}
	history, err := s.Leaders.ReadRestoredHistory(request.Context(), revival.StoreID)
	if err != nil {
		return nil, err
	}
	err = s.Leaders.ChangePhase(request.Context(), revival.StoreID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_END_REVIVAL, Seq: history.Head.Seq})
	if errors.Is(err, backend.ErrStoreDeleted) {
		message := fmt.Sprintf("store %q refuses pushes, because its deletion has begun and not ended; repeat lineal admin delete-store, and then this restore", revival.StoreID)
		return nil, &apiwire.Error{Status: http.StatusConflict, Code: apiwire.CodeStateChanged, Message: message}
	}
	return struct{}{}, err
}
