package export

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// batchBarrierTimeout leaves time for the reply within rpc.ProcedureTimeout.
	batchBarrierTimeout = rpc.ProcedureTimeout / 2
	appliedPollInterval = 10 * time.Millisecond
	// A call waits for the archive until coldBatchTimeout, or until mixedBatchTimeout if it has other events to return.
	coldBatchTimeout, mixedBatchTimeout = rpc.ProcedureTimeout * 3 / 4, 200 * time.Millisecond
)

// batchCall asks a node for the ranges that its replicas hold, in order, up to MaxSize bytes.
type batchCall struct {
	// Owner names the caller's share of the node.
	Owner   []byte               `json:"owner"`
	Ranges  []apiwire.StoreRange `json:"ranges"`
	MaxSize int                  `json:"max_size"`
	// MayExceed admits a first event beyond MaxSize.
	MayExceed bool `json:"may_exceed"`
}

type batchResult struct {
	// Text holds elements of an apiwire.BatchPage, each with a comma after it. As JSON, the payloads would be reformatted.
	Text []byte `json:"text"`
	// FailedStoreIDs lists the stores that another replica should serve. Failure is the cause for one.
	FailedStoreIDs []string `json:"failed_store_ids"`
	Failure        string   `json:"failure"`
	// OmittedCount is the number of ranges at the end of the call that MaxSize has left unread.
	OmittedCount int `json:"omitted_count"`
}

// batchReplica answers from this node's replicas, after one read barrier for each partition, because a replica may
// have missed a deletion or a revival.
type batchReplica struct {
	env      *nodeenv.Environment
	leaders  *requests.Client
	replicas *reads.LocalReader
	log      *logread.Reader
}

// batchAnswer is the state of one batchCall.
type batchAnswer struct {
	*batchReplica
	batchCall
	batchResult
	// readSize counts the bytes that were read or decoded.
	readSize int
	isFull   bool
}

func (r *batchReplica) readRanges(ctx context.Context, call batchCall) (batchResult, error) {
	answer := &batchAnswer{batchReplica: r, batchCall: call}
	startTime, deferred := time.Now(), call.Ranges
	// The wait for the archive is outside the lane, which the caller's other requests need.
	for barriers := r.passBarriers(ctx, deferred); ; time.Sleep(requests.MinArchivePollDelay) {
		var err error
		deferred, err = answer.addRanges(ctx, deferred, barriers)
		if age := time.Since(startTime); err != nil || len(deferred) == 0 || answer.isFull || age >= coldBatchTimeout || age >= mixedBatchTimeout && len(answer.Text) > 0 {
			return answer.batchResult, err
		}
	}
}

type barrierResult struct {
	entry storage.EntryID
	err   error
}

// passBarriers waits until the replicas of ranges have everything that was acknowledged before the call.
func (r *batchReplica) passBarriers(ctx context.Context, ranges []apiwire.StoreRange) map[uint64]*barrierResult {
	ctx, cancel := context.WithTimeoutCause(ctx, batchBarrierTimeout, requests.ErrTimeout)
	defer cancel()
	barriers := map[uint64]*barrierResult{}
	var waits sync.WaitGroup
	for _, current := range ranges {
		partition := r.env.Placement.Load().FindPartition(current.StoreID)
		if barriers[partition] != nil {
			continue
		}
		result := new(barrierResult)
		barriers[partition] = result
		waits.Go(func() {
			if result.entry, result.err = r.leaders.ReadBarrier(ctx, partition); result.err != nil {
				return
			}
			for {
				_, result.err = reads.ReadAfterBarrier(r.replicas, current.StoreID, result.entry, func() (any, error) { return nil, nil })
				if result.err == nil || ctx.Err() != nil {
					return
				}
				time.Sleep(appliedPollInterval)
			}
		})
	}
	waits.Wait()
	return barriers
}

// addRanges returns the ranges that await the archive.
func (a *batchAnswer) addRanges(ctx context.Context, ranges []apiwire.StoreRange, barriers map[uint64]*barrierResult) (deferred []apiwire.StoreRange, _ error) {
	err := a.log.RunInLane(ctx, string(a.Owner), func() (int, error) {
		a.readSize = 0
		for index := 0; index < len(ranges) && !a.isFull; index++ {
			current, startSize := ranges[index], len(a.Text)
			err := a.addRangeAt(current, barriers[a.env.Placement.Load().FindPartition(current.StoreID)])
			if err != nil {
				a.Text = a.Text[:startSize]
			}
			if isAwaitingArchive(err) {
				deferred, a.Failure = append(deferred, current), err.Error()
			} else if err != nil {
				a.FailedStoreIDs, a.Failure = append(a.FailedStoreIDs, current.StoreID), err.Error()
			}
			// In a later pass, ranges lacks those that have their answer.
			if a.isFull = a.isFull || len(a.Text) >= a.MaxSize; a.isFull && len(ranges) == len(a.Ranges) {
				if a.OmittedCount = len(ranges) - index - 1; err == nil && len(a.Text) == startSize {
					a.OmittedCount++
				}
			}
			// Old cursors can make a small page expensive.
			a.isFull = a.isFull || len(a.Text) > 0 && a.readSize > 16*maxBatchPageSize
		}
		return a.readSize + len(a.Text), nil
	})
	return deferred, err
}

func (a *batchAnswer) addRangeAt(current apiwire.StoreRange, barrier *barrierResult) error {
	if barrier.err != nil {
		return barrier.err
	}
	_, err := reads.ReadAfterBarrier(a.replicas, current.StoreID, barrier.entry, func() (any, error) {
		startSize, failure := len(a.Text), &apiwire.Error{Code: wire.CodeHistoryMismatch}
		err := a.addRange(current)
		if errors.Is(err, backend.ErrStoreDeleted) {
			failure.Code = wire.CodeStoreDeleted
		} else if !errors.Is(err, eventlog.ErrHistoryMismatch) {
			return nil, err
		}
		failure.Message = err.Error()
		a.Text = append(apiwire.AppendStoreError(a.Text[:startSize], current.StoreID, failure), ',')
		return nil, nil
	})
	return err
}

// addRange appends an element, unless its first event does not fit.
func (a *batchAnswer) addRange(current apiwire.StoreRange) error {
	state, err := a.replicas.ReadStore(current.StoreID)
	if err != nil {
		return err
	} else if state.IsHidden() {
		return fmt.Errorf("store %q: %w", current.StoreID, backend.ErrStoreDeleted)
	}
	log, head := eventlog.LogID{StoreID: current.StoreID, Generation: state.Generation}, state.Cursor
	start, endSeq := current.GetStart(), head.Seq
	if current.UntilSeq != nil {
		endSeq = min(endSeq, *current.UntilSeq)
	}
	if start.Seq >= head.Seq && start != head {
		return newRangeMismatch(current.StoreID, start.Seq)
	}
	cursor, startSize := start, len(a.Text)
	a.Text = apiwire.AppendStoreStart(a.Text, current.StoreID)
	// An empty range reads one block too, to verify its cursor.
	for isVerified := start == head; (cursor.Seq < endSeq || !isVerified) && !a.isFull; isVerified = true {
		block, err := a.readBlockAt(log, cursor)
		if isAwaitingArchive(err) && cursor != start {
			break
		} else if err != nil {
			return err
		}
		cursor = a.addEvents(block, start.Seq, endSeq)
	}
	if a.isFull && cursor == start {
		a.Text = a.Text[:startSize]
	} else {
		a.Text = append(apiwire.AppendStoreEnd(a.Text, cursor, cursor.Seq < endSeq), ',')
	}
	return nil
}

// isAwaitingArchive reads the text, because the errors of the archive keep no cause.
func isAwaitingArchive(err error) bool {
	return err != nil && strings.Contains(err.Error(), lookup.ErrAwaitsArchive.Error())
}

func newRangeMismatch(storeID string, seq uint64) error {
	return fmt.Errorf("cursor at seq %d is from another history than that of store %q: %w", seq, storeID, eventlog.ErrHistoryMismatch)
}

// readBlockAt returns an uncompressed block that starts at cursor, which is before the head.
func (a *batchAnswer) readBlockAt(log eventlog.LogID, cursor eventlog.Cursor) (eventlog.Block, error) {
	storeID := log.StoreID
	blocks, err := a.replicas.ReadBlocksWithoutWait(log, cursor.Seq, eventlog.TargetBlockSize/8)
	if err != nil || len(blocks) == 0 {
		return eventlog.Block{}, errors.Join(err, fmt.Errorf("node %d lacks event %d of store %q", a.env.NodeID, cursor.Seq+1, storeID))
	}
	a.readSize += blocks[0].GetSize()
	block, err := blocks[0].SliceAfter(cursor.Seq)
	if err != nil {
		return block, a.replicas.ConvertReadError(a.env.Placement.Load().FindPartition(storeID), err)
	}
	if block.Start != cursor {
		return block, newRangeMismatch(storeID, cursor.Seq)
	}
	return block, nil
}

// addEvents appends the events of block up to endSeq that fit, and returns the position after them.
func (a *batchAnswer) addEvents(block eventlog.Block, startSeq, endSeq uint64) eventlog.Cursor {
	reader, times, size, seq := eventlog.NewReader(block.Data), block.Metadata.ReadTimes(), 0, block.Start.Seq
	for topics := block.Metadata.ReadTopics(); seq < endSeq && reader.Next(); seq++ {
		reader.Record.Topics = topics.Next()
		if a.isFull = !a.MayExceed && len(a.Text)+reader.Record.GetSize() > a.MaxSize; a.isFull {
			break
		}
		if seq > startSeq {
			a.Text = append(a.Text, ',')
		}
		reader.Record.Seq, a.MayExceed, size = seq+1, false, size+len(reader.Record.Bytes)
		a.Text = apiwire.AppendEvent(a.Text, &reader.Record.Event, times.Next(), nil, apiwire.FramingDocument)
	}
	if seq == block.End.Seq {
		return block.End
	}
	return block.Start.Advance(block.Data[:size], int(seq-block.Start.Seq))
}
