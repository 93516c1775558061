package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	// maxHistoryChangeCount bounds the concurrent requests of a command for all partitions.
	maxHistoryChangeCount = 1024
	// maxListedLossCount bounds the stores that the status names in its problem.
	maxListedLossCount = 3
)

// ReadHistory implements backend.Backend.
func (b *Backend) ReadHistory(ctx context.Context, storeID string) (backend.History, error) {
	response, err := b.startRequest(ctx, peerwire.NewReadHeadRequest(storeID))()
	if err != nil {
		return backend.History{}, err
	}
	return backend.History{Head: response.Head(), Key: peerwire.DecodeEpochKey(response.GetEpochKey()), CutSeq: response.CutSeq}, nil
}

// ReportLoss implements backend.Backend.
func (b *Backend) ReportLoss(ctx context.Context, storeID string, seq uint64, key eventlog.EpochKey) error {
	_, err := b.startRequest(ctx, peerwire.NewHistoryRequest(storeID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REPORT_LOSS, Seq: seq, EpochKey: key[:]}))()
	return err
}

// cutStore makes the store refuse sequence numbers beyond seq.
func (b *Backend) cutStore(ctx context.Context, storeID string, seq uint64) error {
	_, err := b.startRequest(ctx, peerwire.NewHistoryRequest(storeID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_CUT_STORE, Seq: seq}))()
	return err
}

// changeHistories returns once every partition that isSelected, which may be nil for all, has committed the change.
func (b *Backend) changeHistories(ctx context.Context, kind peerwire.HistoryChange_Kind, isSelected func(partition uint64) bool) error {
	changes, ctx := errgroup.WithContext(ctx)
	changes.SetLimit(maxHistoryChangeCount)
	for partition := range uint64(b.placement.Load().PartitionCount()) {
		if isSelected != nil && !isSelected(partition) {
			continue
		}
		changes.Go(func() error {
			request := peerwire.NewHistoryRequest("", &peerwire.HistoryChange{Kind: kind})
			request.Partition = &partition
			if _, err := b.startRequest(ctx, request)(); err != nil {
				return fmt.Errorf("reach the leader of partition %d: %w", partition, err)
			}
			return nil
		})
	}
	return changes.Wait()
}

// acceptDataLoss adds the proven losses to Recovery.AcceptDataLoss.
func (a adminAPI) acceptDataLoss(ctx context.Context, request LossRequest) (LossResult, error) {
	provenLosses := a.cluster.DescribeCluster(ctx).ProvenLosses
	result, err := a.recovery.AcceptDataLoss(ctx, request, provenLosses...)
	if err != nil {
		return result, err
	}
	if !request.IsConfirmed || len(result.ProvenLosses) == 0 {
		return result, nil
	}
	// Old disks hold many partitions, and the others would stop one by one as their devices return.
	// Those with a proof are last, so that a repetition completes an interrupted command.
	for _, hasProof := range []bool{false, true} {
		if err := a.backend.changeHistories(ctx, peerwire.HistoryChange_KIND_ACCEPT_LOSS, func(partition uint64) bool {
			return hasProof == slices.ContainsFunc(result.ProvenLosses, func(loss leader.ProvenLoss) bool { return loss.Partition == partition })
		}); err != nil {
			return result, err
		}
	}
	a.logger.Warn("an operator accepted a proven loss of acknowledged events", "partition_count", len(result.ProvenLosses))
	return result, nil
}

// serveRestoreStart also cuts the partitions for which the backup has no store. A cluster's own backup
// says nothing of a loss, so it cuts only the partitions to which it adds events.
func (a adminAPI) serveRestoreStart(request *http.Request, source backupwire.Source) (any, error) {
	if source.ClusterID == a.placement.Load().ClusterID {
		return struct{}{}, nil
	}
	return struct{}{}, a.backend.changeHistories(request.Context(), peerwire.HistoryChange_KIND_CUT_PARTITION, nil)
}

func (a adminAPI) serveCutRemoval(request *http.Request, _ struct{}) (any, error) {
	if err := a.backend.changeHistories(request.Context(), peerwire.HistoryChange_KIND_LIFT_CUTS, nil); err != nil {
		return nil, err
	}
	a.logger.Warn("an operator made all stores trust sequence numbers again")
	return struct{}{}, nil
}

// explainHistories joins the nodes' reports of the partitions that they lead.
func (s *ClusterStatus) explainHistories() {
	for _, member := range s.Nodes {
		if member.Status != nil {
			s.ProvenLosses = append(s.ProvenLosses, member.ProvenLosses...)
			s.CutPartitionCount += member.CutPartitionCount
		}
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
