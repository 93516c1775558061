package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const (
	blockReadTimeout = 10 * time.Second
	// blockCallTimeout bounds the attempt at one replica.
	blockCallTimeout = 2 * time.Second
	// generationCheckTimeout keeps an election from delaying the next attempt at the replicas for long.
	generationCheckTimeout = 500 * time.Millisecond
	minBlockReadDelay      = 2 * time.Millisecond
	maxBlockReadDelay      = 200 * time.Millisecond
	// During such an attempt, the local read is repeated after growing multiples of localPollDelay.
	localPollDelay = 25 * time.Millisecond
	// MaxForwardedReadSize keeps the replies to all of a peer's calls within the bulk connection's queue.
	MaxForwardedReadSize = 1 << 20
)

// ReadBlocks implements backend.Backend. Any replica may answer, also one that is
// recovering, because whatever it has applied in the generation of log is committed.
func (r *Reader) ReadBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	stored, err := r.readStoredBlocks(ctx, log, afterSeq, maxSize)
	if err != nil {
		return nil, err
	}
	return r.fetchBlocks(ctx, log.StoreID, stored)
}

func (r *Reader) readStoredBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	start := time.Now()
	readLocal := func() ([]eventlog.Block, error) { return r.local.readStoredBlocks(log, afterSeq, maxSize) }
	for delay := minBlockReadDelay; ; delay = min(2*delay, maxBlockReadDelay) {
		blocks, err := readLocal()
		if len(blocks) > 0 {
			return blocks, err
		}
		// rpc.MaxCallCount bounds the replies that can arrive at once.
		logread.ReportWait(ctx)
		// A peer that has yet to apply a deletion would keep a download running.
		if state, _ := r.local.ReadStore(log.StoreID); state.IsDeleted {
			if err := r.checkGeneration(ctx, log); err != nil {
				return nil, err
			}
		}
		for _, nodeID := range r.calls.ListRemoteReplicas(r.env.Placement.Load().FindPartition(log.StoreID)) {
			blocks, err = readFirstAvailable(ctx, readLocal, func(ctx context.Context) ([]eventlog.Block, error) {
				return r.readRemoteBlocks(ctx, nodeID, log, &peerwire.ReadBlocks{AfterSeq: afterSeq, MaxSize: uint64(maxSize)})
			})
			if len(blocks) > 0 {
				return blocks, err
			}
		}
		// A replica cannot tell whether it lags or the reader does.
		if err := r.checkGeneration(ctx, log); err != nil {
			return nil, err
		}
		if time.Since(start) >= blockReadTimeout {
			return nil, errors.Join(fmt.Errorf("no reachable replica of store %q has seq %d: %w", log.StoreID, afterSeq+1, backend.ErrUnavailable), err)
		}
		if _, err := nodeenv.ReceiveResult(ctx, r.env, time.After(delay)); err != nil {
			return nil, err
		}
	}
}

// checkGeneration fails only if the leader says that the generation of log has ended.
func (r *Reader) checkGeneration(ctx context.Context, log eventlog.LogID) error {
	ctx, cancel := context.WithTimeout(ctx, generationCheckTimeout)
	defer cancel()
	if _, err := r.leaders.ReadLogHead(ctx, log); errors.Is(err, backend.ErrStoreDeleted) || errors.Is(err, backend.ErrGenerationChanged) {
		return err
	}
	return nil
}

// readFirstAvailable returns the result of readRemote, unless readLocal has blocks before that.
// All readers of a block share one read, so a peer that has just failed would delay them all.
func readFirstAvailable(
	ctx context.Context, readLocal func() ([]eventlog.Block, error), readRemote func(context.Context) ([]eventlog.Block, error),
) ([]eventlog.Block, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var remoteBlocks []eventlog.Block
	result := make(chan error, 1)
	go func() {
		var err error
		remoteBlocks, err = readRemote(ctx)
		result <- err
	}()
	for delay := localPollDelay; ; delay += localPollDelay {
		select {
		case err := <-result:
			return remoteBlocks, err
		case <-time.After(delay):
		}
		// After a local error, the peer may still answer.
		if blocks, _ := readLocal(); len(blocks) > 0 {
			return blocks, nil
		}
	}
}

func (r *Reader) callReplica(ctx context.Context, nodeID uint64, timeout time.Duration, log eventlog.LogID, call *peerwire.ReadBlocks) (*peerwire.Reply, error) {
	call.StoreId, call.StoreGeneration = log.StoreID, uint64(log.Generation)
	call.MinAppliedTerm = r.env.EpochStarts.Load(r.env.Placement.Load().FindPartition(log.StoreID))
	return r.calls.CallPeer(ctx, nodeID, timeout, &peerwire.Call{Body: &peerwire.Call_ReadBlocks{ReadBlocks: call}})
}

func (r *Reader) readRemoteBlocks(ctx context.Context, nodeID uint64, log eventlog.LogID, call *peerwire.ReadBlocks) ([]eventlog.Block, error) {
	reply, err := r.callReplica(ctx, nodeID, blockCallTimeout, log, call)
	var blocks []eventlog.Block
	for index, message := range reply.GetBlocks() {
		block := message.Decode()
		block.IsSealed = index < len(reply.GetIsSealed()) && reply.GetIsSealed()[index]
		blocks = append(blocks, block)
	}
	return blocks, err
}

// FindSealedBlock implements httpapi.Replica. A replica may lag, so it asks all.
func (r *Reader) FindSealedBlock(ctx context.Context, log eventlog.LogID, seq uint64) (_ eventlog.Block, failures error) {
	partition := r.env.Placement.Load().FindPartition(log.StoreID)
	for _, nodeID := range append([]uint64{r.env.NodeID}, r.calls.ListRemoteReplicas(partition)...) {
		var blocks []eventlog.Block
		var err error
		if nodeID == r.env.NodeID {
			blocks, err = r.local.readSealedBlock(log, seq-1)
		} else {
			blocks, err = r.readRemoteBlocks(ctx, nodeID, log, &peerwire.ReadBlocks{AfterSeq: seq - 1, ShouldSeal: true})
		}
		if len(blocks) > 0 && blocks[0].IsSealed {
			if blocks, err = r.fetchBlocks(ctx, log.StoreID, blocks[:1]); err != nil {
				return eventlog.Block{}, err
			}
			return blocks[0], nil
		}
		failures = errors.Join(failures, err)
	}
	return eventlog.Block{}, failures
}

// ReadLocalHistory implements httpapi.Replica. Its callers have asked for the state of this replica, however old that is.
func (r *Reader) ReadLocalHistory(ctx context.Context, storeID string) (backend.History, error) {
	if err := r.checkReplica(ctx, storeID); err != nil {
		return backend.History{}, err
	}
	state, err := r.local.ReadStore(storeID)
	if err == nil && state.IsHidden() {
		return backend.History{}, fmt.Errorf("store %q: %w", storeID, backend.ErrStoreDeleted)
	}
	return backend.History{Head: state.Cursor, Generation: state.Generation}, err
}

// ReadLocalBlocks is ReadBlocks on this node's own replica. At its head it returns no blocks.
func (r *Reader) ReadLocalBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	if err := r.checkReplica(ctx, log.StoreID); err != nil {
		return nil, err
	}
	stored, err := r.local.readStoredBlocks(log, afterSeq, maxSize)
	if err != nil {
		_, stateErr := r.ReadLocalHistory(ctx, log.StoreID)
		return nil, cmp.Or(stateErr, err)
	}
	return r.fetchBlocks(ctx, log.StoreID, stored)
}

func (r *Reader) checkReplica(ctx context.Context, storeID string) error {
	partition := r.env.Placement.Load().FindPartition(storeID)
	hasReplica, err := nodeenv.RunOnLoop(ctx, r.loop, func(_ time.Time, core *engine.Engine) bool { return core.Host.HasReplica(partition) })
	if err == nil && !hasReplica {
		err = fmt.Errorf("store %q on node %d: %w", storeID, r.env.NodeID, backend.ErrNoReplica)
	}
	return err
}
