package httpapi

import (
	"context"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread"
)

type idleLoad struct{}

func (idleLoad) GetEpochLength() time.Duration { return 0 }
func (idleLoad) MeasureLoad() pacing.Load      { return pacing.Load{} }

// fixedLog gives every store the same block.
type fixedLog struct{ block eventlog.Block }

func (l fixedLog) ReadHead(context.Context, string) (eventlog.Cursor, error) { return l.block.End, nil }

func (l fixedLog) ReadBlocks(context.Context, string, uint64, int) ([]eventlog.Block, error) {
	time.Sleep(time.Microsecond)
	return []eventlog.Block{l.block}, nil
}

// runWithFullLane gives test a function that reads a page of a log with eventCount events, or fails after 10 ms.
func runWithFullLane(t *testing.T, eventCount int, test func(t *testing.T, blockSize int, readPage func(storeID string, isBackward bool) error)) {
	synctest.Test(t, func(t *testing.T) {
		controller, account, log := admission.New(idleLoad{}, 2), memory.NewAccount(1<<30), fixedLog{buildBlock(t, "a", 0, eventCount)}
		defer controller.Close()
		_, isAdmitted := controller.TryAdmit(admission.Work{Class: admission.ClassCatchUp, Cost: time.Hour})
		require.True(t, isAdmitted)
		server := &Server{localLog: logSource{log, logread.New(log, controller, account, 1<<20), time.Minute}, memory: addMemoryUses(account)}
		test(t, len(log.block.Data)+log.block.PlainSize, func(storeID string, isBackward bool) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			defer cancel()
			current := &exchange{
				server: server, response: httptest.NewRecorder(), request: httptest.NewRequestWithContext(ctx, "", "/", nil), storeID: storeID,
				query: apiwire.Query{IsLocal: true, IsBackward: isBackward, Limit: 1}, responseMemory: server.memory.responseBodies.NewReservation(storeID),
			}
			defer current.responseMemory.Release()
			return server.servePage(ctx, current)
		})
	})
}

func TestOnlyPagesNearTheHeadBypassAFullLane(t *testing.T) {
	runWithFullLane(t, logread.MaxShortBacklogCount, func(t *testing.T, _ int, readPage func(string, bool) error) {
		require.NoError(t, readPage("crew", false))
	})
	runWithFullLane(t, logread.MaxShortBacklogCount+1, func(t *testing.T, _ int, readPage func(string, bool) error) {
		require.ErrorIs(t, readPage("crew", false), context.DeadlineExceeded)
		require.NoError(t, readPage("crew", true))
	})
}

func TestRepeatedPagesExhaustOnlyTheAllowanceOfTheirStore(t *testing.T) {
	runWithFullLane(t, 2000, func(t *testing.T, blockSize int, readPage func(string, bool) error) {
		size := 0
		for ; readPage("crew", false) == nil; size += blockSize {
			require.Less(t, size, 3<<20)
		}
		require.Greater(t, size, 1<<20)
		require.NoError(t, readPage("other", true))
		time.Sleep(time.Second)
		require.NoError(t, readPage("crew", false))
	})
}

func TestConcurrentPagesCannotExceedTheAllowance(t *testing.T) {
	runWithFullLane(t, 2000, func(t *testing.T, _ int, readPage func(string, bool) error) {
		var readers sync.WaitGroup
		var servedCount atomic.Int64
		for range 500 {
			readers.Go(func() {
				if readPage("crew", false) == nil {
					servedCount.Add(1)
				}
			})
		}
		readers.Wait()
		require.Positive(t, servedCount.Load())
		require.Less(t, servedCount.Load(), int64(100))
	})
}
