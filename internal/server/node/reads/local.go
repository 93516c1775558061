package reads

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/storage"
)

// LocalReader reads this node's own replicas, on any goroutine and without the loop.
type LocalReader struct {
	env          *nodeenv.Environment
	disk         *datadir.Disk
	reportDamage func(group uint64, err error)
	isDiverged   func(group uint64) bool
	// appliedTerms caches a term that each partition has applied, because reading it waits for the apply worker.
	appliedTerms nodeenv.PartitionValues
}

// NewLocalReader takes the function that starts the repair of a damaged replica, and the one that reports a conflicting history.
func NewLocalReader(env *nodeenv.Environment, disk *datadir.Disk, reportDamage func(group uint64, err error), isDiverged func(group uint64) bool) *LocalReader {
	return &LocalReader{env: env, disk: disk, reportDamage: reportDamage, isDiverged: isDiverged}
}

// checkEpoch refuses a replica with a conflicting history, or from before a reset that this node or its caller, with minAppliedTerm, knows of.
func (r *LocalReader) checkEpoch(partition, minAppliedTerm uint64) error {
	if r.isDiverged(partition) {
		return fmt.Errorf("partition %d on node %d has a conflicting history: %w", partition, r.env.NodeID, backend.ErrUnavailable)
	}
	if minAppliedTerm = max(minAppliedTerm, r.env.EpochStarts.Load(partition)); minAppliedTerm <= r.appliedTerms.Load(partition) {
		return nil
	}
	applied, err := r.disk.DB.ReadApplied(partition)
	if err != nil {
		return r.ConvertReadError(partition, err)
	}
	if r.appliedTerms.Store(partition, applied.Term); applied.Term < minAppliedTerm {
		return fmt.Errorf("partition %d on node %d has no data from after its reset in term %d: %w", partition, r.env.NodeID, minAppliedTerm, backend.ErrUnavailable)
	}
	return nil
}

// ReadBlocks returns no blocks if this node lacks event afterSeq+1.
func (r *LocalReader) ReadBlocks(log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return readLog(r, log, func(partition uint64) ([]eventlog.Block, error) {
		return r.disk.DB.ReadBlocks(partition, log.StoreID, afterSeq, maxSize)
	})
}

// ReadBlocksWithoutWait is ReadBlocks that starts to load evicted blocks, and then fails with lookup.ErrAwaitsArchive.
func (r *LocalReader) ReadBlocksWithoutWait(log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return readLog(r, log, func(partition uint64) ([]eventlog.Block, error) {
		return r.disk.DB.ReadBlocksWithoutWait(partition, log.StoreID, afterSeq, maxSize)
	})
}

// readStoredBlocks is ReadBlocks that returns evicted blocks as headers.
func (r *LocalReader) readStoredBlocks(log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return readLog(r, log, func(partition uint64) ([]eventlog.Block, error) {
		return r.disk.DB.ReadStoredBlocks(partition, log.StoreID, afterSeq, maxSize)
	})
}

// readSealedBlock returns no block unless this node knows the end of the one with event afterSeq+1.
func (r *LocalReader) readSealedBlock(log eventlog.LogID, afterSeq uint64) ([]eventlog.Block, error) {
	return readLog(r, log, func(partition uint64) ([]eventlog.Block, error) {
		block, err := r.disk.DB.ReadSealedBlock(partition, log.StoreID, afterSeq)
		if !block.IsSealed {
			return nil, err
		}
		return []eventlog.Block{block}, nil
	})
}

// readLog returns the result of read if this node's replica holds the generation of log throughout.
func readLog[R any](r *LocalReader, log eventlog.LogID, read func(partition uint64) (R, error)) (none R, _ error) {
	partition := r.env.Placement.Load().FindPartition(log.StoreID)
	if err := r.checkEpoch(partition, 0); err != nil {
		return none, err
	}
	result, err := storage.ReadInGeneration(r.disk.DB, partition, log, func() (R, error) { return read(partition) })
	if err != nil {
		return none, r.ConvertReadError(partition, err)
	}
	return result, nil
}

// serveBlocks leaves the archive to the caller, so that no call waits for it.
func (r *LocalReader) serveBlocks(call *peerwire.ReadBlocks, reply *peerwire.Reply) error {
	if err := r.checkEpoch(r.env.Placement.Load().FindPartition(call.GetStoreId()), call.GetMinAppliedTerm()); err != nil {
		return err
	}
	var blocks []eventlog.Block
	log := eventlog.LogID{StoreID: call.GetStoreId(), Generation: eventlog.StoreGeneration(call.GetStoreGeneration())}
	subscription, err := call.GetSubscription().Decode()
	switch {
	case err != nil:
	case subscription != nil:
		reply.SkippedSeq = r.skipUnselected(eventlog.TopicQuery{LogID: log, Subscription: subscription}, call.GetAfterSeq())
	case call.GetShouldSeal():
		blocks, err = r.readSealedBlock(log, call.GetAfterSeq())
	default:
		blocks, err = r.readStoredBlocks(log, call.GetAfterSeq(), int(min(call.GetMaxSize(), MaxForwardedReadSize)))
	}
	for _, block := range blocks {
		reply.Blocks, reply.IsSealed = append(reply.Blocks, wire.EncodeBlockWithMetadata(block)), append(reply.IsSealed, block.IsSealed)
	}
	return err
}

// ReadStore returns the state of a store on this node's replica, which may lag unless it has passed a barrier.
func (r *LocalReader) ReadStore(storeID string) (storage.StoreState, error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	if err := r.checkEpoch(partition, 0); err != nil {
		return storage.StoreState{}, err
	}
	state, err := r.disk.DB.ReadStore(partition, storeID)
	if err != nil {
		return storage.StoreState{}, r.ConvertReadError(partition, err)
	}
	return state, nil
}

func (r *LocalReader) ListMarks(_ context.Context, storeID string) ([]uint64, error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	if err := r.checkEpoch(partition, 0); err != nil {
		return nil, err
	}
	seqs, err := r.disk.DB.ListMarks(partition, storeID)
	if err != nil {
		return nil, r.ConvertReadError(partition, err)
	}
	return seqs, nil
}

// ConvertReadError also starts the repair of a damaged replica.
func (r *LocalReader) ConvertReadError(partition uint64, err error) error {
	r.reportDamage(partition, err)
	return fmt.Errorf("read partition %d on node %d (%v): %w", partition, r.env.NodeID, err, backend.ErrUnavailable) //nolint:errorlint // To clients, the cause is not a property of their request.
}

// ReadAfterBarrier returns the result of read if this node's replica has applied barrier.
func ReadAfterBarrier[R any](r *LocalReader, storeID string, barrier storage.EntryID, read func() (R, error)) (none R, _ error) {
	partition := r.env.Placement.Load().FindPartition(storeID)
	checkReplica := func() error {
		applied, err := r.disk.DB.ReadApplied(partition)
		if err != nil {
			return r.ConvertReadError(partition, err)
		}
		return requests.CheckBarrier(r.env.NodeID, partition, applied, barrier)
	}
	if err := checkReplica(); err != nil {
		return none, err
	}
	result, err := read()
	if err != nil {
		return none, err
	}
	// A replica that was removed during read has found nothing.
	return result, checkReplica()
}

// ListStores returns up to maxCount stores of partition after afterID, in order. The caller checks that the replica is current.
func (r *LocalReader) ListStores(partition uint64, afterID string, maxCount int) ([]storage.ListedStore, error) {
	stores, err := r.disk.DB.ListStoreStates(partition, afterID, maxCount)
	if err != nil {
		return nil, r.ConvertReadError(partition, err)
	}
	return stores, nil
}
