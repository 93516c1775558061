package httpapi

import (
	"context"
	"net/http/httptest"
	"strconv"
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

// congestedLoad keeps the budget at its assured share.
type congestedLoad struct{}

func (congestedLoad) GetEpochLength() time.Duration { return 0 }
func (congestedLoad) MeasureLoad() pacing.Load      { return pacing.Load{CPUTime: time.Second} }

// fixedLog gives every store the same block.
type fixedLog struct{ block eventlog.Block }

func (l fixedLog) ReadLogHead(context.Context, eventlog.LogID) (eventlog.Cursor, error) {
	return l.block.End, nil
}

func (l fixedLog) ReadBlocks(context.Context, eventlog.LogID, uint64, int) ([]eventlog.Block, error) {
	time.Sleep(time.Microsecond)
	return []eventlog.Block{l.block}, nil
}

// runWithFullLane gives test a function that reads a page of a log with eventCount events, or fails after timeout.
// 200 other stores catch up meanwhile, so that each waits over 200 ms for a block.
func runWithFullLane(t *testing.T, eventCount int, test func(t *testing.T, blockSize int, readPage func(storeID string, isBackward bool, timeout time.Duration) error)) {
	synctest.Test(t, func(t *testing.T) {
		controller, account, log := admission.New(congestedLoad{}, 2), memory.NewAccount(1<<30), fixedLog{buildBlock(t, "a", 0, eventCount)}
		defer controller.Close()
		defer time.Sleep(time.Millisecond) // A shared read outlives its caller.
		for index := range 200 {
			go func() {
				for work := (admission.Work{Class: admission.ClassCatchUp, StoreID: strconv.Itoa(index)}); ; {
					grant, err := controller.Admit(t.Context(), work)
					if err != nil {
						return
					}
					grant.Finish(200 * time.Microsecond)
				}
			}()
		}
		time.Sleep(time.Second)
		server := &Server{localLog: newTestLogSource(log, controller, account), memory: addMemoryUses(account)}
		test(t, len(log.block.Data)+log.block.PlainSize, func(storeID string, isBackward bool, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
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

const pageTimeout = 10 * time.Millisecond

func TestOnlyPagesNearTheHeadPassAFullLane(t *testing.T) {
	runWithFullLane(t, logread.MaxShortBacklogCount, func(t *testing.T, _ int, readPage func(string, bool, time.Duration) error) {
		require.NoError(t, readPage("crew", false, pageTimeout))
	})
	runWithFullLane(t, logread.MaxShortBacklogCount+1, func(t *testing.T, _ int, readPage func(string, bool, time.Duration) error) {
		// A store's first reads may pass by its credit in the fair queue.
		_, _ = readPage("crew", false, pageTimeout), readPage("crew", false, pageTimeout)
		require.ErrorIs(t, readPage("crew", false, pageTimeout), context.DeadlineExceeded)
		require.NoError(t, readPage("crew", true, pageTimeout))
	})
}

func TestPagesOfManyReadersKeepToTheirShareAndDelayNoOtherStore(t *testing.T) {
	for _, storeCount := range []int{1, 500} {
		runWithFullLane(t, 2000, func(t *testing.T, blockSize int, readPage func(string, bool, time.Duration) error) {
			var readers sync.WaitGroup
			var servedCount atomic.Int64
			endTime := time.Now().Add(time.Second)
			for index := range 500 {
				readers.Go(func() {
					for time.Now().Before(endTime) && readPage("crew"+strconv.Itoa(index%storeCount), true, time.Until(endTime)) == nil {
						servedCount.Add(1)
					}
				})
			}
			if time.Sleep(500 * time.Millisecond); storeCount == 1 {
				require.NoError(t, readPage("other", true, pageTimeout))
			}
			readers.Wait()
			// The class gets half of a tenth of two cores.
			require.InEpsilon(t, 100*time.Millisecond, time.Duration(servedCount.Load())*pacing.EstimateCost(blockSize), 0.25, "%d pages of %d bytes from %d stores", servedCount.Load(), blockSize, storeCount)
		})
	}
}
