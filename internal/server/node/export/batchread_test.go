package export

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

func TestBatchReadAsksTheNextReplicaOnlyForFailedStores(t *testing.T) {
	const failingID = "cold"
	for failureCount, expected := range [][]string{{"first", failingID, "last"}, {"first", "last", failingID}, {"first", "last", failingID}, {"first", "last"}} {
		lister, callCount := newTestPoll(t, false, nil).storeLister, 0
		reader := &batchReader{storeLister: lister, calls: rpc.NewCalls(lister.env, memory.NewAccount(0)), findLeaderID: func(string) uint64 { return 0 }}
		reader.readRanges = func(_ context.Context, _ uint64, call batchCall) (result batchResult, _ error) {
			callCount++
			for _, requested := range call.Ranges {
				if requested.StoreID == failingID && callCount <= failureCount {
					result.FailedStoreIDs, result.Failure = []string{failingID}, "the archive does not answer"
				} else {
					result.Text = fmt.Appendf(result.Text, "%q,", requested.StoreID)
				}
			}
			return result, nil
		}
		text, err := reader.readPage(t.Context(), "", []apiwire.StoreRange{{StoreID: "first"}, {StoreID: failingID}, {StoreID: "last"}}, maxBatchPageSize)
		require.NoError(t, err)
		var page struct{ Stores []string }
		require.NoError(t, json.Unmarshal(text, &page))
		require.Equal(t, expected, page.Stores, "after %d failures", failureCount)
	}
}
