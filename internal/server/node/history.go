package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

// maxListedLossCount bounds the stores that the status names in its problem.
const maxListedLossCount = 3

// acceptDataLoss also starts an epoch in the partitions that Recovery.AcceptDataLoss does not reset, because they have a leader.
func (a adminAPI) acceptDataLoss(ctx context.Context, request LossRequest) (LossResult, error) {
	result, err := a.recovery.AcceptDataLoss(ctx, request, a.cluster.DescribeCluster(ctx).ProvenLosses...)
	isAffected := map[uint64]bool{}
	for _, loss := range result.ProvenLosses {
		isAffected[loss.Partition] = true
	}
	for _, loss := range result.Losses {
		for _, partition := range loss.Partitions {
			if loss.IsConflict {
				isAffected[partition] = true
			}
		}
	}
	if err != nil || !request.IsConfirmed || len(isAffected) == 0 {
		return result, err
	}
	// A node that kept running would sign its cached blocks of the lost history with the new key.
	err = errors.Join(nodeenv.MapConcurrently(slices.Collect(maps.Keys(result.StartIDs)), func(nodeID uint64) error {
		_, err := a.evictAll(ctx, nodeID, struct{}{})
		return err
	})...)
	// Old disks hold many partitions, and the others would stop one by one as their devices return.
	// Those with a proof are last, so that a repetition completes an interrupted command.
	if err == nil && len(result.ProvenLosses) > 0 {
		err = a.backend.ChangeHistories(ctx, peerwire.HistoryChange_KIND_ACCEPT_LOSS, func(partition uint64) bool { return !isAffected[partition] })
	}
	if err == nil {
		a.env.Logger.Warn("an operator accepts a loss of acknowledged events", "proven_loss_count", len(result.ProvenLosses))
		err = a.backend.ChangeHistories(ctx, peerwire.HistoryChange_KIND_ACCEPT_LOSS, func(partition uint64) bool { return isAffected[partition] })
	}
	return result, err
}

// serveRestoreStart also cuts the partitions for which the backup has no store. A cluster's own backup
// says nothing of a loss, so it cuts only the partitions to which it adds events.
func (a adminAPI) serveRestoreStart(request *http.Request, source backupwire.Source) (any, error) {
	if current := a.env.Placement.Load(); source.ClusterID == current.ClusterID && !current.IsRestoring() {
		return struct{}{}, nil
	}
	return struct{}{}, a.backend.ChangeHistories(request.Context(), peerwire.HistoryChange_KIND_CUT_PARTITION, nil)
}

func (a adminAPI) serveCutRemoval(request *http.Request, _ struct{}) (any, error) {
	if err := a.backend.ChangeHistories(request.Context(), peerwire.HistoryChange_KIND_LIFT_CUTS, nil); err != nil {
		return nil, err
	}
	a.env.Logger.Warn("an operator made all stores trust sequence numbers again")
	return struct{}{}, nil
}

// explainHistories joins the nodes' reports of the partitions that they lead.
func (s *ClusterStatus) explainHistories() {
	for _, member := range s.Nodes {
		if member.Status != nil {
			s.ProvenLosses = append(s.ProvenLosses, member.ProvenLosses...)
			s.CutPartitionCount += member.CutPartitionCount
			s.DeletingStoreIDs, s.RestoringStoreIDs = append(s.DeletingStoreIDs, member.DeletingStoreIDs...), append(s.RestoringStoreIDs, member.RestoringStoreIDs...)
		}
	}
	for _, storeID := range s.DeletingStoreIDs {
		s.Problems = append(s.Problems, fmt.Sprintf("Store %q refuses pushes until its deletion ends. If that was interrupted, repeat: lineal admin delete-store", storeID))
	}
	for _, storeID := range s.RestoringStoreIDs {
		s.Problems = append(s.Problems, fmt.Sprintf("Store %q counts as deleted until its restore ends. If that was interrupted, repeat: lineal restore --store", storeID))
	}
	if len(s.ProvenLosses) == 0 {
		return
	}
	// A deposed leader may still report its partition.
	slices.SortFunc(s.ProvenLosses, func(a, b leader.ProvenLoss) int { return cmp.Compare(a.Partition, b.Partition) })
	s.ProvenLosses = slices.Compact(s.ProvenLosses)
	s.Problems = slices.Insert(s.Problems, 0, DescribeProvenLosses(s.ProvenLosses)+" If newer disks exist, start the nodes on those. "+
		"Otherwise give up the events: lineal admin accept-data-loss")
}

// DescribeProvenLosses returns a sentence about losses, which is not empty.
func DescribeProvenLosses(losses []leader.ProvenLoss) string {
	text := fmt.Sprintf("Acknowledged events are lost, so %d partitions refuse pushes: clients hold signed positions that are not in the log, such as", len(losses))
	for _, loss := range losses[:min(len(losses), maxListedLossCount)] {
		text += fmt.Sprintf(" seq %d of store %q,", loss.Seq, loss.StoreID)
	}
	return text[:len(text)-1] + "."
}
