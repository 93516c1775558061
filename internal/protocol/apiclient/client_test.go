package apiclient

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func newTestClient(t *testing.T, config Config, handlers ...http.HandlerFunc) *Client {
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL+"/")
	}
	client, err := New(config)
	require.NoError(t, err)
	return client
}

func respondWith(status int, body string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set(apiwire.NodeHeader, "1")
		response.WriteHeader(status)
		fmt.Fprint(response, body)
	}
}

func TestRetryMovesPastFailedNodes(t *testing.T) {
	var causes []string
	client := newTestClient(t, Config{SilenceTimeout: time.Second, OnRetry: func(err error) { causes = append(causes, err.Error()) }},
		func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		respondWith(http.StatusBadGateway, "<html>"),
		respondWith(http.StatusOK, "7"))
	var result int
	require.NoError(t, client.CallJSON(t.Context(), http.MethodGet, "/", nil, &result))
	assert.Equal(t, 7, result)
	assert.Contains(t, causes[0], "silent for 1s")
	assert.Contains(t, causes[1], "502 Bad Gateway")
}

func TestRetryEnds(t *testing.T) {
	unavailable := newTestClient(t, Config{RetryTimeout: 100 * time.Millisecond}, respondWith(http.StatusServiceUnavailable, `{"error":{"code":"unavailable"}}`))
	_, err := unavailable.ReadHead(t.Context(), "s")
	assert.ErrorContains(t, err, "no progress")
	assert.True(t, apiwire.HasCode(err, "unavailable"))

	config := Config{OnRetry: func(err error) { t.Errorf("retried after %v", err) }}
	_, err = newTestClient(t, config, respondWith(http.StatusConflict, `{"error":{"code":"history_mismatch"}}`)).ReadHead(t.Context(), "s")
	assert.ErrorIs(t, err, eventlog.ErrHistoryMismatch)
}

func TestRefusedTokenIsRetriedOnlyIfItChanges(t *testing.T) {
	for secondToken, expectedCount := range map[string]int64{"old": 1, "new": 2} {
		var tokenCount, requestCount atomic.Int64
		getToken := func(context.Context) (string, error) {
			if tokenCount.Add(1) == 1 {
				return "old", nil
			}
			return secondToken, nil
		}
		client := newTestClient(t, Config{GetToken: getToken}, func(response http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1); request.Header.Get("Authorization") != "Bearer new" {
				respondWith(http.StatusUnauthorized, `{"error":{"code":"unauthenticated"}}`)(response, request)
			} else {
				fmt.Fprint(response, "{}")
			}
		})
		err := client.CallJSON(t.Context(), http.MethodGet, "/", nil, nil)
		assert.Equal(t, secondToken == "new", err == nil, "%v", err)
		assert.Equal(t, expectedCount, requestCount.Load())
	}
}

func TestReadBlocksResumesAfterDamage(t *testing.T) {
	var blocks []eventlog.Block
	var expected []byte
	for index, cursor := 0, eventlog.StartCursor("s"); index < 4; index++ {
		record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: fmt.Sprint(index), Type: "t", Data: []byte(`"payload"`)})
		blocks, expected = append(blocks, eventlog.NewBlock(cursor, record, 1)), append(expected, record...)
		cursor = blocks[index].End
	}
	// Each node sends one good block, and then a second one that damage has changed.
	serve := func(damage func([]byte) []byte) http.HandlerFunc {
		return func(response http.ResponseWriter, request *http.Request) {
			query, err := apiwire.ParseQuery(request.URL.RawQuery, apiwire.StreamParameters)
			assert.NoError(t, err)
			rest := blocks
			if query.Cursor != nil {
				rest = blocks[query.Cursor.Seq:]
			}
			response.Header().Set(apiwire.StartCursorHeader, rest[0].Start.String())
			response.Header().Set(apiwire.HeadSeqHeader, "4")
			_, _ = response.Write(append(apiwire.AppendBlock(nil, rest[0]), damage(apiwire.AppendBlock(nil, rest[1]))...))
		}
	}
	client := newTestClient(t, Config{},
		serve(func(data []byte) []byte { return data[:len(data)-1] }),
		serve(func(data []byte) []byte { return bytes.Replace(data, []byte("payload"), []byte("changed"), 1) }),
		serve(func(data []byte) []byte { return data }))
	var actual []byte
	for block, err := range client.ReadBlocks(t.Context(), "s", apiwire.Query{}) {
		require.NoError(t, err)
		actual = append(actual, block.Data...)
	}
	assert.Equal(t, expected, actual)
}

func TestOnlyCompleteResultsConfirmWrites(t *testing.T) {
	push := apiwire.Push{ClientID: "c", Events: []eventlog.Event{{ClientID: "c", ID: "a", Type: "t", Data: []byte("1")}}}
	const complete = `{"results":[{"id":"a","seq":7}]}`
	client := newTestClient(t, Config{}, respondWith(http.StatusOK, ""), respondWith(http.StatusOK, complete[:20]), respondWith(http.StatusOK, complete))
	results, err := client.Push(t.Context(), "s", push)
	require.NoError(t, err)
	assert.Equal(t, []apiwire.PushResult{{ID: "a", Seq: 7}}, results)

	client = newTestClient(t, Config{RetryTimeout: time.Millisecond}, respondWith(http.StatusOK, fmt.Sprintf(`{"cursor":%q,"head_seq":0}`, eventlog.StartCursor("s"))))
	_, err = client.Push(t.Context(), "s", push)
	require.ErrorContains(t, err, "do not confirm")
	importer, err := client.NewImporter(t.Context(), "s", 0)
	require.NoError(t, err)
	require.NoError(t, importer.Add(&push.Events[0]))
	_, err = importer.Close()
	require.ErrorContains(t, err, "confirms only head_seq 0")
	assert.Zero(t, importer.ConfirmedSeq())
}

func TestMessageWithoutFramingIsRefused(t *testing.T) {
	client := newTestClient(t, Config{}, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "test/message")
		response.Header().Set("Transfer-Encoding", "identity")
	})
	require.ErrorContains(t, client.CallMessage(t.Context(), "/", "test/message", &wire.Block{}, &wire.Block{}), "may be truncated")
}

func TestCallRetriesBodiesOfOtherServers(t *testing.T) {
	client := newTestClient(t, Config{}, respondWith(http.StatusNotFound, "404 page not found"), respondWith(http.StatusOK, "<html>"),
		respondWith(http.StatusOK, `{"message":"ok"}`), respondWith(http.StatusOK, "null"), respondWith(http.StatusOK, `{"Count":7}`))
	var result struct{ Count, AddedLater int }
	require.NoError(t, client.CallJSON(t.Context(), http.MethodPost, "/", nil, &result))
	assert.Equal(t, 7, result.Count)
}
