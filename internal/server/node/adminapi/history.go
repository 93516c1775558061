package adminapi

import (
	"context"
	"net/http"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

// acceptDataLoss also starts an epoch in every partition if a client has proven a loss.
func (s *Server) acceptDataLoss(ctx context.Context, request recovery.LossRequest) (recovery.LossResult, error) {
	result, err := s.Recovery.AcceptDataLoss(ctx, request, s.Cluster.DescribeCluster(ctx).ProvenLosses...)
	isProven := map[uint64]bool{}
	for _, loss := range result.ProvenLosses {
		isProven[loss.Partition] = true
	}
	if err != nil || !request.IsConfirmed || len(isProven) == 0 {
		return result, err
	}
	// Old disks hold many partitions, and the others would stop one by one as their devices return.
	// Those with a proof are last, so that a repetition completes an interrupted command.
	err = s.Leaders.ChangeHistories(ctx, peerwire.HistoryChange_KIND_ACCEPT_LOSS, func(partition uint64) bool { return !isProven[partition] })
	if err == nil {
		s.Env.Logger.Warn("an operator accepts a loss of acknowledged events", "proven_loss_count", len(result.ProvenLosses))
		err = s.Leaders.ChangeHistories(ctx, peerwire.HistoryChange_KIND_ACCEPT_LOSS, func(partition uint64) bool { return isProven[partition] })
	}
	return result, err
}

// isOwnSource takes the cluster ID of a backup or of an archive.
func (s *Server) isOwnSource(clusterID string) bool {
	current := s.Env.Placement.Load()
	return clusterID == current.ClusterID || clusterID == current.GetUniqueID()
}

// serveRestoreStart also cuts the partitions for which the backup has no store. A cluster's own backup
// says nothing of a loss, so it cuts only the partitions to which it adds events.
func (s *Server) serveRestoreStart(request *http.Request, source backupwire.Source) (any, error) {
	if s.isOwnSource(source.ClusterID) && !s.Env.Placement.Load().IsRestoring() {
		return struct{}{}, nil
	}
	return struct{}{}, s.Leaders.ChangeHistories(request.Context(), peerwire.HistoryChange_KIND_CUT_PARTITION, nil)
}

func (s *Server) serveCutRemoval(request *http.Request, _ struct{}) (any, error) {
	if err := s.Leaders.ChangeHistories(request.Context(), peerwire.HistoryChange_KIND_LIFT_CUTS, nil); err != nil {
		return nil, err
	}
	s.Env.Logger.Warn("an operator made all stores trust sequence numbers again")
	return struct{}{}, nil
}

func (s *Server) serveRestoreEnd(request *http.Request, _ struct{}) (any, error) {
	_, err := s.Membership.SubmitRequest(request.Context(), placement.Request{Action: placement.ActionEndRestore})
	if err == nil {
		s.Env.Logger.Info("the restore has ended, and the cluster serves clients")
	}
	return struct{}{}, err
}
