package rpc

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

func TestCallOutlastsItsTimeoutOnlyWhileDataArrives(t *testing.T) {
	const timeout, transferDuration = 2 * time.Second, 9 * time.Second
	for bytesPerSecond, expected := range map[uint64]time.Duration{8: timeout, 500_000: transferDuration} {
		synctest.Test(t, func(t *testing.T) {
			startTime, replies := time.Now(), make(chan *peerwire.Reply, 1)
			defer time.AfterFunc(transferDuration, func() { replies <- &peerwire.Reply{} }).Stop()
			reply, _ := receiveReply(t.Context(), &nodeenv.Environment{Context: context.Background()}, replies, timeout, func() uint64 {
				return bytesPerSecond * uint64(time.Since(startTime)/time.Second)
			})
			assert.Equal(t, expected, time.Since(startTime))
			assert.Equal(t, expected == transferDuration, reply != nil)
		})
	}
}

func TestServedCallsWaitForMemory(t *testing.T) {
	const accountSize, argumentSize = 128 << 20, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		calls := NewCalls(&nodeenv.Environment{Context: ctx}, memory.NewAccount(accountSize))
		var runningCount atomic.Int64
		calls.procedures["write"] = func(context.Context, []byte) ([]byte, error) {
			runningCount.Add(1)
			<-ctx.Done()
			runtime.Goexit() // There is no transport for a reply.
			return nil, nil
		}
		go func() {
			call := &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: "write", Argument: make([]byte, argumentSize)}}}
			for count := 0; count < maxServedCallCount && ctx.Err() == nil; count++ {
				calls.AcceptCall(2, call)
			}
		}()
		synctest.Wait()
		assert.Positive(t, runningCount.Load())
		assert.Less(t, runningCount.Load()*argumentSize, int64(accountSize/4))
		cancel()
	})
}

func TestExcessCallsWaitWithoutBlockingTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := NewCalls(&nodeenv.Environment{Context: t.Context()}, memory.NewAccount(128<<20))
		var startedCount atomic.Int64
		completions := make(chan struct{})
		defer close(completions)
		calls.procedures["read"] = func(context.Context, []byte) ([]byte, error) {
			startedCount.Add(1)
			<-completions
			runtime.Goexit() // There is no transport for a reply.
			return nil, nil
		}
		for range maxServedCallCount + 1 {
			calls.AcceptCall(2, &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: "read"}}})
		}
		synctest.Wait()
		assert.EqualValues(t, maxServedCallCount, startedCount.Load())
		completions <- struct{}{}
		synctest.Wait()
		assert.EqualValues(t, maxServedCallCount+1, startedCount.Load())
	})
}

func TestStalledLargeCallsBlockTheConnectionOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := NewCalls(&nodeenv.Environment{Context: t.Context()}, memory.NewAccount(128<<20))
		var refusedCount atomic.Int64
		calls.sendReply = func(_ uint64, reply *peerwire.Reply) {
			if reply.GetError() != "" {
				refusedCount.Add(1)
			}
		}
		stallEnd := make(chan struct{})
		calls.procedures["write"] = func(context.Context, []byte) ([]byte, error) {
			<-stallEnd
			time.Sleep(argumentStallTimeout / 2)
			return nil, nil
		}
		call := &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: "write", Argument: make([]byte, 4<<20)}}}
		startTime := time.Now()
		for range MaxCallCount {
			calls.AcceptCall(2, call)
		}
		assert.Equal(t, argumentStallTimeout, time.Since(startTime))
		assert.Positive(t, refusedCount.Swap(0))

		close(stallEnd)
		assert.NoError(t, calls.servedCalls.Wait())
		for range MaxCallCount {
			calls.AcceptCall(2, call)
		}
		assert.NoError(t, calls.servedCalls.Wait())
		assert.Zero(t, refusedCount.Load(), "calls were refused although others completed")
	})
}
