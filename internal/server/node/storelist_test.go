package node_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestStoreListAndFeedMissNoStore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 3, PartitionCount: 8, IsInMemory: true})
	client, err := apiclient.New(apiclient.Config{URLs: c.URLs()})
	require.NoError(t, err)
	expected := map[string]uint64{}
	pushEvent := func(storeID string) {
		expected[storeID]++
		event := eventlog.Event{ID: fmt.Sprint(expected[storeID]), Type: "noted", Data: []byte("1"), ConflictKeys: eventlog.Scope{}}
		_, err := client.Push(t.Context(), storeID, apiwire.Push{ClientID: "device", Events: []eventlog.Event{event}})
		require.NoError(t, err)
	}
	for index := range 40 {
		pushEvent(fmt.Sprint("crew/", index))
	}
	pushEvent("depot")
	delete(expected, "depot")

	type reader struct {
		path, cursor string
		heads        map[string]uint64
	}
	readToEnd := func(r *reader) (storeCount int) {
		for page, err := range client.ReadStorePages(t.Context(), r.path, apiwire.StoreQuery{Prefix: "crew/", Cursor: r.cursor, Limit: 6}, false) {
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Stores), 6)
			for _, store := range page.Stores {
				if r.heads[store.StoreID] = store.HeadSeq; store.IsDeleted {
					delete(r.heads, store.StoreID)
				}
			}
			r.cursor, storeCount = page.Cursor, storeCount+len(page.Stores)
		}
		require.Equal(t, expected, r.heads)
		return storeCount
	}
	feed := &reader{path: apiwire.StoreChangesPath, heads: map[string]uint64{}}
	readToEnd(feed)
	// A change of leaders may repeat stores, but not in every round.
	minCount := len(expected)
	for range 3 {
		for index := range 20 {
			pushEvent(fmt.Sprint("crew/", index%10))
		}
		minCount = min(minCount, readToEnd(feed))
	}
	require.Equal(t, 10, minCount)

	for index := range 3 {
		pushEvent(fmt.Sprint("crew/new", index))
		c.Restart(index)
		c.WaitUntilReady()
		readToEnd(feed)
	}
	require.NoError(t, c.Node(0).Backend.DeleteStore(t.Context(), "crew/0"))
	delete(expected, "crew/0")
	readToEnd(feed)
	require.Equal(t, len(expected), readToEnd(&reader{path: apiwire.StoreListPath, heads: map[string]uint64{}}))

	for message, query := range map[string]apiwire.StoreQuery{"not from this endpoint": {Cursor: "x"}, "is for prefix": {Cursor: feed.cursor}} {
		for _, err := range client.ReadStorePages(t.Context(), apiwire.StoreChangesPath, query, false) {
			require.ErrorContains(t, err, message)
		}
	}
}
