package node

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/backup/pager"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// replicaReader reads this node's own replicas, on any goroutine and without the loop.
type replicaReader struct {
	*environment
	disk         *datadir.Disk
	ReportDamage func(group uint64, err error)
	isDiverged   func(group uint64) bool
	// appliedTerms caches a term that each partition has applied, because reading it waits for the apply worker.
	appliedTerms nodeenv.PartitionValues
}

// checkEpoch refuses a replica with a conflicting history, or from before a reset that this node or its caller, with minAppliedTerm, knows of.
func (r *replicaReader) checkEpoch(partition, minAppliedTerm uint64) error {
	if r.isDiverged(partition) {
		return fmt.Errorf("partition %d on node %d has a conflicting history: %w", partition, r.env.NodeID, backend.ErrUnavailable)
	}
	if minAppliedTerm = max(minAppliedTerm, r.env.EpochStarts.Load(partition)); minAppliedTerm <= r.appliedTerms.Load(partition) {
		return nil
	}
	applied, err := r.disk.DB.ReadApplied(partition)
	if err != nil {
		return r.convertReadError(partition, err)
	}
	if r.appliedTerms.Store(partition, applied.Term); applied.Term < minAppliedTerm {
		return fmt.Errorf("partition %d on node %d has no data from after its reset in term %d: %w", partition, r.env.NodeID, minAppliedTerm, backend.ErrUnavailable)
	}
	return nil
}

// readBlocks returns no blocks if this node lacks event afterSeq+1.
func (r *replicaReader) readBlocks(storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return r.runBlockRead(storeID, func(partition uint64) ([]eventlog.Block, error) {
		return r.disk.DB.ReadBlocks(partition, storeID, afterSeq, maxSize)
	})
}

// readBlocksWithoutWait is readBlocks that starts to load evicted blocks, and then fails with lookup.ErrAwaitsArchive.
func (r *replicaReader) readBlocksWithoutWait(storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return r.runBlockRead(storeID, func(partition uint64) ([]eventlog.Block, error) {
		return r.disk.DB.ReadBlocksWithoutWait(partition, storeID, afterSeq, maxSize)
	})
}

// readStoredBlocks is readBlocks that returns evicted blocks as headers.
func (r *replicaReader) readStoredBlocks(storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return r.runBlockRead(storeID, func(partition uint64) ([]eventlog.Block, error) {
		return r.disk.DB.ReadStoredBlocks(partition, storeID, afterSeq, maxSize)
	})
}

// readSealedBlock returns no block unless this node knows the end of the one with event afterSeq+1.
func (r *replicaReader) readSealedBlock(storeID string, afterSeq uint64) ([]eventlog.Block, error) {
	return r.runBlockRead(storeID, func(partition uint64) ([]eventlog.Block, error) {
		block, err := r.disk.DB.ReadSealedBlock(partition, storeID, afterSeq)
		if !block.IsSealed {
			return nil, err
		}
		return []eventlog.Block{block}, nil
	})
}

func (r *replicaReader) runBlockRead(storeID string, read func(partition uint64) ([]eventlog.Block, error)) ([]eventlog.Block, error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	if err := r.checkEpoch(partition, 0); err != nil {
		return nil, err
	}
	blocks, err := read(partition)
	if err != nil {
		return nil, r.convertReadError(partition, err)
	}
	if len(blocks) == 0 {
		_, err = r.readHead(storeID)
	}
	return blocks, err
}

// serveBlocks leaves the archive to the caller, so that no call waits for it.
func (r *replicaReader) serveBlocks(call *peerwire.ReadBlocks, reply *peerwire.Reply) error {
	if err := r.checkEpoch(r.env.Placement.Load().FindPartition(call.GetStoreId()), call.GetMinAppliedTerm()); err != nil {
		return err
	}
	var blocks []eventlog.Block
	subscription, err := call.GetSubscription().Decode()
	switch {
	case err != nil:
	case subscription != nil:
		query := eventlog.TopicQuery{StoreID: call.GetStoreId(), Subscription: subscription}
		copy(query.Key[:], call.GetEpochKey())
		reply.SkippedSeq = r.skipUnselected(query, call.GetAfterSeq())
	case call.GetShouldSeal():
		blocks, err = r.readSealedBlock(call.GetStoreId(), call.GetAfterSeq())
	default:
		blocks, err = r.readStoredBlocks(call.GetStoreId(), call.GetAfterSeq(), int(min(call.GetMaxSize(), maxForwardedReadSize)))
	}
	for _, block := range blocks {
		reply.Blocks, reply.IsSealed = append(reply.Blocks, wire.EncodeBlockWithMetadata(block)), append(reply.IsSealed, block.IsSealed)
	}
	return err
}

func (r *replicaReader) readHead(storeID string) (eventlog.Cursor, error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	if err := r.checkEpoch(partition, 0); err != nil {
		return eventlog.Cursor{}, err
	}
	head, err := r.disk.DB.ReadHead(partition, storeID)
	switch {
	case err != nil:
		return eventlog.Cursor{}, r.convertReadError(partition, err)
	case head.IsDeleted:
		return eventlog.Cursor{}, fmt.Errorf("store %q: %w", storeID, backend.ErrStoreDeleted)
	}
	return head.Cursor, nil
}

func (r *replicaReader) listMarks(_ context.Context, storeID string) ([]uint64, error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	if err := r.checkEpoch(partition, 0); err != nil {
		return nil, err
	}
	seqs, err := r.disk.DB.ListMarks(partition, storeID)
	if err != nil {
		return nil, r.convertReadError(partition, err)
	}
	return seqs, nil
}

func (r *replicaReader) checkHead(storeID string, minSeq uint64) error {
	head, err := r.readHead(storeID)
	if err == nil && head.Seq < minSeq {
		err = fmt.Errorf("the replica is at seq %d, before seq %d", head.Seq, minSeq)
	}
	return err
}

func (r *replicaReader) listAuthors(storeID string, minSeq uint64, idPrefixes []string) ([]string, error) {
	if err := r.checkHead(storeID, minSeq); err != nil {
		return nil, err
	}
	partition := r.env.Placement.Load().FindPartition(storeID)
	clientIDs, err := r.disk.DB.ListAuthors(partition, storeID, idPrefixes...)
	if err != nil {
		return nil, r.convertReadError(partition, err)
	}
	// A replica that was removed during the lookup has found nothing.
	return clientIDs, r.checkHead(storeID, minSeq)
}

func newOutcomeBatch(clientID string, ids []string) (batch lookup.Batch) {
	for _, id := range ids {
		batch.Events = append(batch.Events, lookup.EventQuery{Key: eventlog.EventKey{ClientID: clientID, ID: id}})
	}
	return batch
}

func (r *replicaReader) findOutcomes(storeID string, maxSeq uint64, events apiwire.OutcomeRequest) (outcomes []apiwire.LoggedEvent, err error) {
	if err := r.checkHead(storeID, maxSeq); err != nil {
		return nil, err
	}
	batch := newOutcomeBatch(events.ClientID, events.IDs)
	partition := r.env.Placement.Load().FindPartition(storeID)
	if err := r.disk.DB.RunLookup(partition, storeID, &batch); err != nil {
		return nil, r.convertReadError(partition, err)
	}
	for _, query := range batch.Events {
		if seq := query.Outcome.Seq; seq > 0 && seq <= maxSeq {
			outcomes = append(outcomes, apiwire.LoggedEvent{ID: query.Key.ID, Seq: seq})
		}
	}
	// A replica that was removed during the lookup has found nothing.
	return outcomes, r.checkHead(storeID, maxSeq)
}

func (r *replicaReader) readBackupPage(request *backupwire.PageRequest) ([]byte, error) {
	partition := request.GetPartition()
	snapshot, err := r.disk.DB.OpenSnapshot(partition)
	if err != nil {
		return nil, r.convertReadError(partition, err)
	}
	defer snapshot.Close()
	if err := r.checkBarrier(partition, snapshot.Applied, storage.EntryID{Index: request.GetMinAppliedIndex(), Term: request.GetMinAppliedTerm()}); err != nil {
		return nil, err
	}
	page, err := pager.ReadPage(snapshot, request.GetPosition(), maxForwardedReadSize)
	if err != nil {
		return nil, r.convertReadError(partition, err)
	}
	return proto.Marshal(page)
}

func (r *replicaReader) serveBackupPage(_ context.Context, argument []byte) ([]byte, error) {
	request := &backupwire.PageRequest{}
	if err := proto.Unmarshal(argument, request); err != nil {
		return nil, fmt.Errorf("decode the argument of %s: %w", backupPageProcedure, err)
	}
	return r.readBackupPage(request)
}

// convertReadError also starts the repair of a damaged replica.
func (r *replicaReader) convertReadError(partition uint64, err error) error {
	r.ReportDamage(partition, err)
	return fmt.Errorf("read partition %d on node %d (%v): %w", partition, r.env.NodeID, err, backend.ErrUnavailable) //nolint:errorlint // To clients, the cause is not a property of their request.
}
