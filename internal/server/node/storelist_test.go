package node_test

import (
	"compress/zlib"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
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

// createStores pushes one event to each store.
func createStores(t *testing.T, client *apiclient.Client, storeIDs []string) {
	var pushes errgroup.Group
	pushes.SetLimit(32)
	for _, storeID := range storeIDs {
		pushes.Go(func() error {
			_, err := client.Push(t.Context(), storeID, apiwire.Push{ClientID: "device", Events: []eventlog.Event{{ID: "1", Type: "noted", Data: []byte("1")}}})
			return err
		})
	}
	require.NoError(t, pushes.Wait())
}

func TestStoreCursorIsShortAndNamesNoForeignStore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 3, PartitionCount: 64, IsInMemory: true})
	client, err := apiclient.New(apiclient.Config{URLs: c.URLs()})
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	expected, foreign := []string{"own/"}, []string{}
	for index := range 300 {
		storeID := "own/"
		for len(storeID) < eventlog.MaxNameSize {
			storeID += string(rune('A' + random.IntN(26)))
		}
		expected, foreign = append(expected, storeID), append(foreign, fmt.Sprint([]string{"a", "z"}[index%2], "-foreign/", index))
	}
	createStores(t, client, slices.Concat(expected, foreign))
	for _, path := range []string{apiwire.StoreListPath, apiwire.StoreChangesPath} {
		var actual []string
		for page, err := range client.ReadStorePages(t.Context(), path, apiwire.StoreQuery{Prefix: "own/", Limit: 6}, false) {
			require.NoError(t, err)
			reader, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(page.Cursor)))
			require.NoError(t, err)
			text, err := io.ReadAll(reader)
			require.NoError(t, err)
			assert.NotContains(t, string(text), "-foreign/")
			require.Less(t, len(page.Cursor), 2000)
			for _, store := range page.Stores {
				actual = append(actual, store.StoreID)
			}
		}
		if slices.Sort(actual); path == apiwire.StoreChangesPath {
			actual = slices.Compact(actual)
		}
		require.Equal(t, slices.Sorted(slices.Values(expected)), actual)
	}
}

func TestLeaderWithoutMajorityListsNoStores(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 3, PartitionCount: 1, IsInMemory: true})
	client, err := apiclient.New(apiclient.Config{URLs: c.URLs()})
	require.NoError(t, err)
	createStores(t, client, []string{"crew"})
	leaderIndex := c.FindLeader("crew")
	c.Isolate(leaderIndex)
	// For a moment the node still counts as the leader, and cannot know that its heads are current.
	isolated, err := apiclient.New(apiclient.Config{URLs: []string{c.URL(leaderIndex)}, RetryTimeout: time.Nanosecond})
	require.NoError(t, err)
	for _, err := range isolated.ReadStorePages(t.Context(), apiwire.StoreChangesPath, apiwire.StoreQuery{}, false) {
		require.True(t, apiwire.HasCode(err, wire.CodeUnavailable), "error is %v", err)
	}
}
