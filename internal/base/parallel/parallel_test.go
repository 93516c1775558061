package parallel

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The bubble of synctest fails the test if a goroutine remains.
func TestMapKeepsOrderAndBoundsLookahead(t *testing.T) {
	const lookahead, failingIndex = 4, 50
	failure := errors.New("failure")
	for _, cause := range []string{"end", "input", "transform", "context"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var startedCount atomic.Int64
			inputs := func(yield func(int, error) bool) {
				for index := 0; index != failingIndex || cause != "end"; index++ {
					var err error
					if index == failingIndex && cause == "input" {
						err = failure
					}
					if !yield(index, err) {
						return
					}
				}
			}
			transform := func(index int) (int, error) {
				startedCount.Add(1)
				time.Sleep(time.Duration(10-index%10) * time.Second)
				if index == failingIndex && cause == "transform" {
					return 0, failure
				}
				return 2 * index, nil
			}
			var valueCount int
			var lastError error
			for value, err := range Map(ctx, inputs, lookahead, transform) {
				require.NoError(t, lastError)
				if lastError = err; err != nil {
					continue
				}
				require.Equal(t, 2*valueCount, value)
				if valueCount++; valueCount == failingIndex && cause == "context" {
					cancel()
				}
				require.True(t, ctx.Err() != nil || startedCount.Load() <= int64(valueCount+lookahead))
			}
			require.Equal(t, map[string]error{"input": failure, "transform": failure, "context": context.Canceled}[cause], lastError)
			require.True(t, valueCount == failingIndex || cause == "context")
			time.Sleep(time.Minute)
		})
	}
}
