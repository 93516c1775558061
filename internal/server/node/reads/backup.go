package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/backup/pager"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/storage"
)

const (
	backupPageProcedure = "read_backup_page"
	// maxArchiveDelay keeps an answer within 11 s while the archive is down. A read of it fails after 10 s.
	maxArchiveDelay = 10800 * time.Millisecond
)

// ReadBackupPage returns an encoded backupwire.Page from any replica that holds every
// event that the partition acknowledged before the call. It modifies request.
func (r *Reader) ReadBackupPage(ctx context.Context, request *backupwire.PageRequest) ([]byte, error) {
	partition := request.GetPartition()
	if current := r.env.Placement.Load(); request.GetClusterId() != current.ClusterID || partition >= uint64(current.PartitionCount()) {
		return nil, fmt.Errorf("partition %d of cluster %.64q was requested from cluster %q, which has %d partitions: %w",
			partition, request.GetClusterId(), current.ClusterID, current.PartitionCount(), eventlog.ErrInvalid)
	}
	if r.env.Placement.Load().IsRestoring() {
		return nil, fmt.Errorf("the cluster is incomplete: it %s: %w", nodeenv.RestoreExplanation, eventlog.ErrInvalid)
	}
	startTime := time.Now()
	barrier, err := r.leaders.ReadBarrier(ctx, partition)
	if err != nil {
		return nil, err
	}
	request.MinAppliedTerm, request.MinAppliedIndex = barrier.Term, barrier.Index
	page, err := r.local.readBackupPage(request)
	if err == nil {
		return page, nil
	}
	argument, encodingError := proto.Marshal(request)
	if encodingError != nil {
		return nil, encodingError
	}
	// Another replica may not have evicted the events, but gets only the rest of the time.
	var archiveTimeout <-chan time.Time
	if errors.Is(err, storage.ErrArchiveUnavailable) {
		archiveTimeout = time.After(maxArchiveDelay - time.Since(startTime))
	}
	// A client repeats a request that is late, and each copy of the page would delay it further on a slow link.
	// A shared page is fresh enough: it follows the first copy of this request, or has the same barrier.
	select {
	case result := <-r.pageReads.DoChan(cmp.Or(request.GetRequestId(), string(argument)), func() (any, error) {
		return r.readRemoteBackupPage(context.WithoutCancel(ctx), partition, argument)
	}):
		if result.Err != nil {
			return nil, errors.Join(err, result.Err)
		}
		return result.Val.([]byte), nil
	case <-archiveTimeout:
		return nil, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (r *Reader) readRemoteBackupPage(ctx context.Context, partition uint64, argument []byte) (_ []byte, err error) {
	// The leader is among the replicas, and has passed the barrier.
	for _, nodeID := range r.calls.ListRemoteReplicas(partition) {
		page, callError := r.calls.CallRaw(ctx, nodeID, blockCallTimeout, backupPageProcedure, argument)
		if callError == nil {
			return page, nil
		}
		err = errors.Join(err, callError)
	}
	return nil, cmp.Or(err, backend.ErrUnavailable)
}

func (r *LocalReader) readBackupPage(request *backupwire.PageRequest) ([]byte, error) {
	partition := request.GetPartition()
	snapshot, err := r.disk.DB.OpenSnapshot(partition)
	if err != nil {
		return nil, r.ConvertReadError(partition, err)
	}
	defer snapshot.Close()
	if err := requests.CheckBarrier(r.env.NodeID, partition, snapshot.Applied, storage.EntryID{Index: request.GetMinAppliedIndex(), Term: request.GetMinAppliedTerm()}); err != nil {
		return nil, err
	}
	page, err := pager.ReadPage(snapshot, request.GetPosition(), MaxForwardedReadSize)
	if errors.Is(err, storage.ErrArchiveUnavailable) {
		return nil, fmt.Errorf("read partition %d on node %d (%w): %w", partition, r.env.NodeID, err, backend.ErrUnavailable)
	} else if err != nil {
		return nil, r.ConvertReadError(partition, err)
	}
	return proto.Marshal(page)
}

func (r *LocalReader) serveBackupPage(_ context.Context, argument []byte) ([]byte, error) {
	request := &backupwire.PageRequest{}
	if err := proto.Unmarshal(argument, request); err != nil {
		return nil, fmt.Errorf("decode the argument of %s: %w", backupPageProcedure, err)
	}
	return r.readBackupPage(request)
}
