package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

var errBecameStale = errors.New("the feed became stale during a read of the log")

// Batch is one step of a Follower.
type Batch struct {
	// Block is uncompressed and starts at the follower's cursor. It has no events if
	// only IsCaughtUp or IsStale has changed.
	Block eventlog.Block
	// HeadSeq is the latest confirmed event that the node knows.
	HeadSeq uint64
	// IsCaughtUp means that Block ends at the head and that the node is not stale.
	IsCaughtUp bool
	// IsStale means that the node has no recent contact with a majority of the replicas.
	IsStale bool
	// Key is that of the store's epoch, if Block has events.
	Key eventlog.EpochKey
}

// Follower reads a store's confirmed events through the feed that its devices
// use. It holds only a cursor, however slowly it is read, and only Advance moves that.
// It is not safe for concurrent use.
type Follower struct {
	feed                *feed
	cursor              eventlog.Cursor
	isCaughtUp, isStale bool
	// startGeneration is that of the first cursor, and 0 once the feed has had it too.
	startGeneration eventlog.StoreGeneration
	// bypass is nil until the follower reads the stored log, and again once it has caught up.
	bypass *laneBypass
}

// Follow starts after cursor, which the caller has verified in log. Close must follow.
func (g *Gateway) Follow(log eventlog.LogID, cursor eventlog.Cursor) (*Follower, error) {
	g.mutex.Lock()
	isDraining := g.isDraining
	g.mutex.Unlock()
	if isDraining {
		return nil, errDraining
	}
	followed := g.acquireFeed(log.StoreID)
	followed.mutex.Lock()
	defer followed.mutex.Unlock()
	followed.state.AddFollower()
	return &Follower{feed: followed, cursor: cursor, startGeneration: log.Generation}, nil
}

// Close releases the follower.
func (f *Follower) Close() {
	f.feed.mutex.Lock()
	f.feed.state.RemoveFollower()
	f.feed.mutex.Unlock()
	f.feed.gateway.releaseFeed(f.feed)
}

// Advance moves the follower past batch, the latest result of Peek. The caller must be
// certain to deliver that batch.
func (f *Follower) Advance(batch Batch) {
	f.cursor, f.isCaughtUp, f.isStale = batch.Block.End, batch.IsCaughtUp, batch.IsStale
	if f.isCaughtUp {
		f.bypass = nil
	}
}

// Peek waits for events or a change of status since the last Advance. It calls admit with
// each block of events, as it is stored, before it allocates memory for it, and may call it
// without the block's Data before that. It has no effect on the follower, so it may be repeated after any failure.
func (f *Follower) Peek(ctx context.Context, admit func(eventlog.Block) error) (Batch, error) {
	for {
		f.feed.mutex.Lock()
		state, err := f.feed.state, f.feed.err
		action, block := state.Read(f.cursor)
		key := state.Key()
		headSeq, isStale, isReady, flushed := state.Head().Seq, state.IsStale(), state.IsReady(), f.feed.getFlushSignal()
		f.feed.mutex.Unlock()

		if err == nil && isReady {
			err = f.checkStartGeneration()
		}
		if err == nil && action == delivery.ActionReadLog {
			if block, err = f.readLog(ctx, headSeq, admit); errors.Is(err, errBecameStale) {
				action, isStale, err = delivery.ActionWait, true, nil
			}
		} else if err == nil && action != delivery.ActionWait {
			err = admit(block)
		}
		if action == delivery.ActionWait {
			block = eventlog.Block{Start: f.cursor, End: f.cursor}
		} else if err == nil {
			block, err = block.ResumeAt(f.cursor)
		}
		if err != nil {
			return Batch{}, err
		}
		isCaughtUp := isReady && !isStale && block.End.Seq >= headSeq
		if block.EventCount() > 0 || isCaughtUp != f.isCaughtUp || isStale != f.isStale {
			return Batch{Block: block, HeadSeq: max(headSeq, block.End.Seq), IsCaughtUp: isCaughtUp, IsStale: isStale, Key: key}, nil
		}
		select {
		case <-flushed:
		case <-ctx.Done():
			return Batch{}, ctx.Err()
		}
	}
}

// checkStartGeneration refuses a feed that has joined another generation than the follower's cursor. Either may be outdated.
func (f *Follower) checkStartGeneration() error {
	if f.startGeneration != 0 && f.startGeneration != f.feed.getLogID().Generation {
		return fmt.Errorf("follow store %q: %w", f.feed.storeID, backend.ErrGenerationChanged)
	}
	f.startGeneration = 0
	return nil
}

// readLog does not read a block that admit refuses as it was last refused. Stalled followers
// would otherwise spend their store's share of the lane on blocks that they discard.
func (f *Follower) readLog(ctx context.Context, headSeq uint64, admit func(eventlog.Block) error) (eventlog.Block, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !f.isStale {
		// An isolated node waits for remote replicas much longer than it may delay the report.
		defer f.feed.callWhenStale(func() { cancel(errBecameStale) })()
	}
	if f.bypass == nil {
		// Each follower decodes its own blocks, so only its pace makes events urgent.
		f.bypass = newLaneBypass(f.feed, f.cursor.Seq, headSeq, math.MaxUint64)
	}
	checkRefusal := func() error {
		if refused := f.feed.refusedBlock.Load(); refused != nil && refused.Start.Seq <= f.cursor.Seq && f.cursor.Seq < refused.End.Seq {
			return admit(*refused)
		}
		return nil
	}
	var block eventlog.Block
	err := f.bypass.run(ctx, f.cursor.Seq, func(ctx context.Context, isUrgent bool) (size int, err error) {
		if log := f.feed.gateway.log; !isUrgent {
			block, err = log.ReadIfAdmitted(ctx, f.feed.getLogID(), f.cursor.Seq, checkRefusal)
		} else if err = checkRefusal(); err == nil {
			block, err = log.ReadUrgently(ctx, f.feed.getLogID(), f.cursor.Seq)
		}
		return block.PlainSize, err
	})
	if err != nil && errors.Is(context.Cause(ctx), errBecameStale) {
		err = errBecameStale
	}
	if err != nil {
		return eventlog.Block{}, err
	}
	if err := admit(block); err != nil {
		block.Data = nil
		f.feed.refusedBlock.Store(new(block))
		return eventlog.Block{}, err
	}
	return block, nil
}
