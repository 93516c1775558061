package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func importPadded(t *testing.T, api *apiclient.Client, storeID string, eventCount, size int) {
	importer, err := api.NewImporter(t.Context(), storeID, 0)
	require.NoError(t, err)
	for index := range eventCount {
		require.NoError(t, importer.Add(&eventlog.Event{ClientID: "c", ID: fmt.Sprint("e.", index), Type: "t", Data: fmt.Appendf(nil, `"%s%d"`, strings.Repeat("x", size), index)}))
	}
	_, err = importer.Close()
	require.NoError(t, err)
}

func TestExportResumesExactlyAfterEachBatch(t *testing.T) {
	t.Parallel()
	nodes := testcluster.Start(t, testcluster.Options{NodeCount: 4, PartitionCount: 8, IsInMemory: true})
	api, err := apiclient.New(apiclient.Config{URLs: nodes.URLs()})
	require.NoError(t, err)
	// The first two stores need several pages, and a single event can exceed a node's part of one.
	expectedCounts := map[string]int{"a/long": 12_000, "a/large": 6}
	importPadded(t, api, "a/long", 12_000, 400)
	importPadded(t, api, "a/large", 6, eventlog.MaxDataSize-3)
	for index := range 30 {
		expectedCounts[fmt.Sprint("a/", index)] = 1 + index
		importPadded(t, api, fmt.Sprint("a/", index), 1+index, 1)
	}
	importPadded(t, api, "b", 1, 1)
	cluster, err := client.NewCluster(client.Server{URLs: nodes.URLs()[:1]})
	require.NoError(t, err)
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 4*testcluster.Timeout)
	defer cancel()

	counts, cursors := map[string]int{}, map[string]string{}
	var options client.ExportOptions
	for shardIndex := range uint32(2) {
		options = client.ExportOptions{StoreListOptions: client.StoreListOptions{Prefix: "a/", Shard: client.Shard{Index: shardIndex, Count: 2}}, StoreCursors: cursors}
		isComplete := func() bool {
			for storeID, expected := range expectedCounts {
				if options.Shard.Contains(storeID) && counts[storeID] < expected {
					return false
				}
			}
			return true
		}
		for !isComplete() {
			for batch, err := range cluster.Export(ctx, options) {
				require.NoError(t, err)
				for _, store := range batch.Stores {
					require.True(t, options.Shard.Contains(store.StoreID), store.StoreID)
					for _, event := range store.Events {
						require.True(t, strings.HasSuffix(string(event.Data), fmt.Sprintf(`x%d"`, counts[store.StoreID])), store.StoreID)
						require.WithinDuration(t, time.Now(), event.CommittedAt, time.Hour)
						counts[store.StoreID]++
					}
					cursors[store.StoreID] = store.Cursor
				}
				options.After = batch.Cursor
				break
			}
		}
	}
	assert.Equal(t, expectedCounts, counts)

	readError := func(options client.ExportOptions) error {
		for _, err := range cluster.Export(ctx, options) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	for page, err := range cluster.WatchStores(ctx, options.StoreListOptions) {
		require.NoError(t, err)
		options.After, options.Shard.Count = page.Cursor, 3
		break
	}
	assert.ErrorContains(t, readError(options), "cursor is for shard 1/2, not 1/3")
	for _, foreignID := range []string{"a/1", "a/20"} {
		var failure *client.ExportError
		require.ErrorAs(t, readError(client.ExportOptions{StoreCursors: map[string]string{"a/5": cursors[foreignID]}}), &failure)
		assert.Equal(t, "a/5", failure.StoreID)
		assert.ErrorContains(t, failure, "history_mismatch")
	}
}

func TestBatchReadOverHTTP(t *testing.T) {
	t.Parallel()
	authConfig := auth.Config{Secret: []byte(strings.Repeat("s", 32))}
	nodes := testcluster.Start(t, testcluster.Options{NodeCount: 3, IsInMemory: true, Configure: func(config *node.Config) { config.Auth = authConfig }})
	permissions := auth.Permissions{Rules: []auth.Rule{{Right: auth.Write, StorePrefix: new("a")}}, ClientIDs: []string{"c"}}
	token, err := auth.Mint(authConfig, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	post := func(nodeIndex int, path, body string) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, nodes.URL(nodeIndex)+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(text)
	}
	// Without until_seq, a read includes every acknowledged event, also on a follower.
	for seq := 1; seq <= 30; seq++ {
		post(0, "/v1/stores/a/events", fmt.Sprintf(`{"client_id":"c","base_seq":%d,"events":[{"id":"%d","type":"t","data":[ "<"]}]}`, seq-1, seq))
		require.Contains(t, post(seq%3, apiwire.BatchReadPath, `{"stores":[{"store_id":"a"}]}`), fmt.Sprintf(`{"seq":%d,"client_id":"c","id":"%d","type":"t","data":[ "<"]`, seq, seq))
	}
	for body, expected := range map[string]string{
		`{"stores":[]}`: `^\{"stores":\[\]\}`,
		`{"stores":[{"store_id":"a-empty","cursor":null}]}`:                                      `^\{"stores":\[\{"store_id":"a-empty","events":\[\],"cursor":"[^"]+","has_more":false\}\]\}`,
		`{"stores":[{"store_id":"a","until_seq":1}]}`:                                            `"events":\[\{"seq":1,[^{]*\],"cursor":"[^"]+","has_more":false`,
		`{"stores":[{"store_id":"a","until_seq":99}]}`:                                           `"seq":30,[^{]*"has_more":false`,
		`{"stores":[{"store_id":"a"},{"store_id":"b"}]}`:                                         `^\{"error":\{"code":"forbidden"`,
		`{"stores":[{"store_id":"a"},{"store_id":"a"}]}`:                                         "twice",
		`{"stores":[{"store_id":"a","after_seq":1}]}`:                                            "unknown field",
		`{"stores":[{"store_id":"a","cursor":"no cursor"}]}`:                                     "invalid_request",
		`{"stores":[` + strings.Repeat(`{"store_id":"a"},`, apiwire.MaxBatchStoreCount) + `{}]}`: "too_large",
		`{}`: "stores is missing",
	} {
		assert.Regexp(t, expected, post(1, apiwire.BatchReadPath, body))
	}
}

func TestBatchReadFillsItsPageBeyondTheShareOfANode(t *testing.T) {
	t.Parallel()
	nodes := testcluster.Start(t, testcluster.Options{NodeCount: 3, PartitionCount: 12, IsInMemory: true})
	api, err := apiclient.New(apiclient.Config{URLs: nodes.URLs()[:1]})
	require.NoError(t, err)
	var ranges []apiwire.StoreRange
	largeIDs := map[int]string{} // by leader
	for index := range 30 {
		storeID, size := fmt.Sprint("crew-", index), 1
		if leaderIndex := nodes.FindLeader(storeID); largeIDs[leaderIndex] == "" {
			largeIDs[leaderIndex], size = storeID, 900_000
		}
		importPadded(t, api, storeID, 1, size)
		ranges = append(ranges, apiwire.StoreRange{StoreID: storeID})
	}
	// A slow round or a change of leaders may omit stores, but not from every response.
	nodes.WaitUntil(func(ctx context.Context) error {
		answers, err := api.ReadBatch(ctx, ranges)
		if err == nil && len(answers) != len(ranges) {
			err = fmt.Errorf("the response has %d stores, expected %d", len(answers), len(ranges))
		}
		return err
	})
}
