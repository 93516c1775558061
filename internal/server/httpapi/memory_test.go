package httpapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node"
)

const (
	responseSizeMetric     = `lineal_memory_reserved_bytes{use="response_bodies"}`
	responseRefusalsMetric = `lineal_memory_refusals_total{use="response_bodies"}`
	connectionsMetric      = "lineal_gateway_connections"
)

func startSmallFixture(t *testing.T) *fixture {
	return startFixture(t, 1, func(config *node.Config) { config.MemoryBudget = node.MinMemoryBudget })
}

// sumMetrics adds the samples that start with one of prefixes.
func (f *fixture) sumMetrics(prefixes ...string) (sum int) {
	for line := range strings.Lines(f.send(http.MethodGet, "/metrics", "").body) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(line, prefix) }) {
			value, err := strconv.ParseFloat(strings.Fields(line)[1], 64)
			require.NoError(f.t, err)
			sum += int(value)
		}
	}
	return sum
}

func (f *fixture) waitForMetric(name string, isExpected func(int) bool) {
	f.t.Helper()
	f.WaitUntil(func(context.Context) error {
		if value := f.sumMetrics(name); !isExpected(value) {
			return fmt.Errorf("%s is %d", name, value)
		}
		return nil
	})
}

// openStalledRequests sends requestCount requests and reads no response.
func (f *fixture) openStalledRequests(requestCount int, formatRequest func(index int) string) (closeAll func()) {
	ctx, closeAll := context.WithCancel(f.ctx)
	for index := range requestCount {
		conn := f.dial()
		context.AfterFunc(ctx, func() { conn.Close() })
		go fmt.Fprint(conn, formatRequest(index))
	}
	return closeAll
}

func formatRead(resource string) string {
	return "GET /v1/stores/crew/" + resource + " HTTP/1.1\r\nHost: localhost\r\n\r\n"
}

// requireOtherStoreWorks transfers a large event in both directions, without retries.
func (f *fixture) requireOtherStoreWorks(otherID string) {
	push := apiwire.Push{ClientID: "c", Events: generateLargeEvents(1)}
	pushed := f.send(http.MethodPost, "/v1/stores/"+otherID+"/events", string(push.EncodeBody()))
	require.Equal(f.t, http.StatusOK, pushed.status, pushed.body)
	for _, resource := range []string{"blocks", "events", "stream?until=head"} {
		read := f.send(http.MethodGet, "/v1/stores/"+otherID+"/"+resource, "")
		require.Equal(f.t, http.StatusOK, read.status, resource)
		require.Greater(f.t, len(read.body), eventlog.MaxDataSize/2, resource)
	}
}

func TestStalledReadersKeepToTheirStoresShare(t *testing.T) {
	const eventCount = 28
	f := startSmallFixture(t)
	require.NoError(t, f.importEvents(0, generateLargeEvents(eventCount)))
	for index, resource := range []string{"blocks?", "blocks?local=true&", "stream?", "events?", "events?direction=backward&"} {
		refusalCount := f.sumMetrics(responseRefusalsMetric)
		closeAll := f.openStalledRequests(eventCount, func(index int) string { return formatRead(fmt.Sprint(resource, "after_seq=", index)) })
		f.waitForMetric(responseRefusalsMetric, func(count int) bool { return count > refusalCount })
		// The share is a third of the shared memory. The last grant may cross it by two thirds of a page's 3 MiB.
		require.LessOrEqual(t, f.sumMetrics(responseSizeMetric), node.MinMemoryBudget/32*15/3+2*eventlog.MaxDataSize)
		require.Equal(t, node.MinMemoryBudget, f.sumMetrics("lineal_memory_reserved_bytes", "lineal_memory_free_bytes"))
		f.requireOtherStoreWorks(fmt.Sprint("other-", index))
		closeAll()
		f.waitForMetric(connectionsMetric, func(count int) bool { return count == 0 })
		f.waitForMetric(responseSizeMetric, func(size int) bool { return size == 0 })
	}
}

func TestUnfinishedPushesKeepToTheirStoresShare(t *testing.T) {
	f := startSmallFixture(t)
	request := "POST " + eventsPath + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2000000\r\n\r\n" + strings.Repeat(" ", 1_000_000)
	f.openStalledRequests(60, func(int) string { return request })
	f.waitForMetric(`lineal_memory_refusals_total{use="request_bodies"}`, func(count int) bool { return count >= 35 })
	f.requireOtherStoreWorks("other")
	require.Equal(t, http.StatusOK, f.push("c", 0, "small").status)
}

func TestReadersShareOneCopyOfAnEvent(t *testing.T) {
	const readerCount = 50
	f := startSmallFixture(t)
	require.NoError(t, f.pushEvents(generateLargeEvents(1)))
	for _, resource := range []string{"stream", "blocks"} {
		for range readerCount {
			response := f.open(http.MethodGet, "/v1/stores/crew/"+resource, "")
			defer response.Body.Close()
			_, err := response.Body.Read(make([]byte, 1))
			require.NoError(t, err)
		}
	}
	require.Less(t, f.sumMetrics(responseSizeMetric), 3*eventlog.MaxDataSize)
}

func TestSmallestBudgetServesTheLargestPush(t *testing.T) {
	f := startSmallFixture(t)
	push := apiwire.Push{ClientID: "c", Events: generateLargeEvents(4)}
	body := string(push.EncodeBody())
	pushed := f.send(http.MethodPost, eventsPath, body+strings.Repeat(" ", apiwire.MaxPushBodySize-len(body)))
	require.Equal(t, http.StatusOK, pushed.status, pushed.body)
	require.Len(t, f.readPages(apiwire.Query{}), 4)
	require.Len(t, f.readStream(apiwire.Query{}), 4)
}

func TestSmallestBudgetServesTheRetryOfTheLargestPush(t *testing.T) {
	f := startSmallFixture(t)
	push := apiwire.Push{ClientID: "c", Events: generateLargeEvents(4)}
	body := string(push.EncodeBody())
	for _, isDuplicate := range []bool{false, true} {
		pushed := f.send(http.MethodPost, eventsPath, body+strings.Repeat(" ", apiwire.MaxPushBodySize-len(body)))
		require.Equal(t, http.StatusOK, pushed.status, pushed.body)
		require.Equal(t, 4, strings.Count(pushed.body, fmt.Sprintf(`"duplicate":%t`, isDuplicate)))
	}
}

func TestReadersCountAsConnections(t *testing.T) {
	f := startFixture(t, 1, func(config *node.Config) { config.Gateway.MaxConnectionCount = 2 })
	closeAll := f.openStalledRequests(2, func(index int) string { return formatRead([]string{"stream", "events?wait_ms=60000&type=x"}[index]) })
	f.waitForMetric(connectionsMetric, func(count int) bool { return count == 2 })
	for _, resource := range []string{"stream", "blocks", "events", "next-block"} {
		f.requireError(f.send(http.MethodGet, "/v1/stores/crew/"+resource, ""), http.StatusServiceUnavailable, wire.CodeOverloaded)
	}
	upgrade := f.send(http.MethodGet, wire.Path, "", "Upgrade", "websocket", "Sec-WebSocket-Protocol", wire.Subprotocol)
	f.requireError(upgrade, http.StatusServiceUnavailable, wire.CodeOverloaded)
	require.Equal(t, http.StatusOK, f.push("c", 0, "a").status)
	closeAll()
	f.waitForMetric(connectionsMetric, func(count int) bool { return count == 0 })
}

func TestSmallImportsReserveOnlyTheirSize(t *testing.T) {
	const importCount = 100
	f := startSmallFixture(t)
	body := apiwire.AppendBlock(nil, eventlog.NewBlock(eventlog.Cursor{}, make([]byte, 1000), 1))
	f.openStalledRequests(importCount, func(index int) string {
		return fmt.Sprintf("POST /v1/stores/store-%d/import HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", index, len(body), body[:500])
	})
	f.waitForMetric(`lineal_memory_reserved_bytes{use="http_requests"}`, func(size int) bool { return size == importCount*gateway.RequestSize })
	f.requireOtherStoreWorks("other")
	require.Zero(t, f.sumMetrics(`lineal_memory_refusals_total{use="request_bodies"}`))
}

func TestLiveStreamSkipsNothingWhileItWaitsForMemory(t *testing.T) {
	const largeEventCount, batchSize = 28, 40
	f := startSmallFixture(t)
	require.NoError(t, f.importEvents(0, generateLargeEvents(largeEventCount)))
	stream := f.open(http.MethodGet, fmt.Sprint("/v1/stores/crew/stream?signals=true&after_seq=", largeEventCount), "")
	defer stream.Body.Close()
	closeAll := f.openStalledRequests(4*largeEventCount, func(int) string { return formatRead("events") })
	f.waitForMetric(responseRefusalsMetric, func(count int) bool { return count >= 2*largeEventCount })

	// Each batch is small enough for the shared text, and too large for the unreserved buffer.
	for events := range slices.Chunk(generateEvents(largeEventCount + 3*batchSize)[largeEventCount:], batchSize) {
		_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", BaseSeq: events[0].Seq - 1, Events: events})
		require.NoError(t, err)
	}
	closeAll()
	require.Equal(t, http.StatusOK, f.push("c", largeEventCount+3*batchSize, "last").status)
	reader := apiwire.NewStreamReader(stream.Body)
	for expectedSeq := uint64(largeEventCount + 1); expectedSeq <= largeEventCount+3*batchSize+1; {
		message, err := reader.ReadMessage()
		require.NoError(t, err)
		if message.Kind == apiwire.KindEvent {
			require.Equal(t, expectedSeq, message.Event.Seq)
			expectedSeq++
		}
	}
}

func TestOneTokensReadersLeaveRoomForOtherTenants(t *testing.T) {
	const requestCount = 450
	for name, pathFormat := range map[string]string{
		"feed":   "/v1/store-changes?wait_ms=60000&limit=1&prefix=tenant/%d",
		"stores": "/v1/stores/tenant%%2F%d/events?wait_ms=60000",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, func(config *node.Config) {
				config.Auth, config.MemoryBudget, config.HasPublicMetrics = authConfig, node.MinMemoryBudget, true
			})
			// Another use holds most of the memory, so that few readers reach their share.
			account := f.Node(0).Memory()
			freeSize, _ := account.GetStats()
			account.AddFixedUse("test", freeSize-24<<20)
			token := mintToken(t, authConfig, time.Hour, auth.Permissions{Rules: []auth.Rule{{Right: auth.Read, StorePrefix: new("tenant/")}}})
			paths := make([]string, requestCount)
			for index := range paths {
				// Without a cursor, the feed answers at once and holds no memory.
				if paths[index] = fmt.Sprintf(pathFormat, index); name == "feed" {
					var page struct{ Cursor string }
					response := f.send(http.MethodGet, fmt.Sprint("/v1/store-changes?prefix=tenant/", index), "", "Authorization", "Bearer "+token)
					require.Equal(t, http.StatusOK, response.status, response.body)
					require.NoError(t, json.Unmarshal([]byte(response.body), &page))
					paths[index] += "&cursor=" + url.QueryEscape(page.Cursor)
				}
			}
			formatRequest := func(index int) string {
				return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n", paths[index%requestCount], token)
			}
			f.openStalledRequests(requestCount, formatRequest)
			nextIndex := requestCount
			f.waitForMetric(`lineal_memory_refusals_total{use="connections"}`, func(count int) bool {
				if count == 0 { // A busy node closes some sockets before it has read their requests.
					f.openStalledRequests(1, func(int) string { return formatRequest(nextIndex) })
					nextIndex++
				}
				return count > 0
			})
			// Sockets hold memory too until their requests have been read.
			f.waitForMetric(`lineal_memory_reserved_bytes{use="idle_sockets"}`, func(size int) bool { return size < 64<<10 })

			otherToken := mintToken(t, authConfig, time.Hour, auth.Permissions{Rules: []auth.Rule{{Right: auth.Read, StorePrefix: new("cr")}}})
			for range 3 {
				stream := f.open(http.MethodGet, "/v1/stores/crew/stream", "", "Authorization", "Bearer "+otherToken)
				defer stream.Body.Close()
				require.Equal(t, http.StatusOK, stream.StatusCode)
			}
			require.Empty(t, f.useWebSocket(otherToken, eventlog.StartCursor(storeID), ""))
		})
	}
}

func TestJSONBodyIsBoundedBeforeItIsDecoded(t *testing.T) {
	f := startFixture(t, 1, nil)
	// The decoder would report the type of the first element.
	for path, format := range map[string]string{"outcomes?cursor=" + eventlog.StartCursor(storeID).String(): `{"client_id":"c","ids":[%s0]}`, "snapshots/1": `{"parts":[%s0]}`} {
		refusal := f.requireError(f.send(http.MethodPost, "/v1/stores/crew/"+path, fmt.Sprintf(format, strings.Repeat("0,", 100_000))), http.StatusRequestEntityTooLarge, wire.CodeTooLarge)
		require.Contains(t, refusal.Message, "elements and members")
	}
	ids := `"` + strings.Repeat(`a,\",`, 20) + `"`
	body := `{"client_id":"c","ids":[` + strings.Repeat(ids+",", eventlog.MaxPushEventCount-1) + ids + `]}`
	accepted := f.send(http.MethodPost, "/v1/stores/crew/outcomes?cursor="+eventlog.StartCursor(storeID).String(), body)
	require.Equal(t, http.StatusOK, accepted.status, accepted.body)
}

func TestPushesThatWaitForATurnLeaveRoomForItsHolder(t *testing.T) {
	const maxWaiterCount = 1000
	f := startSmallFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	formatBody := func(clientID string, baseSeq int, turn string) string {
		// The padding takes memory, but keeps the events out of the window for large pushes.
		return fmt.Sprintf(`{"client_id":%q,"base_seq":%d,"turn":%q,"events":[{"id":"a","type":"t","data":1}]}`, clientID, baseSeq, turn) + strings.Repeat(" ", 100_000)
	}
	// Each waiter in turn holds the store for a second without pushing.
	for index := 0; f.sumMetrics("lineal_memory_refusals_total") == 0; index++ {
		require.Less(t, index, maxWaiterCount)
		body, conn := formatBody(fmt.Sprint("waiter-", index), 0, ""), f.dial()
		fmt.Fprintf(conn, "POST %s?wait_for_turn=true HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", eventsPath, len(body), body)
	}
	// With a token that is not valid, an admitted push gets the leader's rejection.
	f.requireError(f.send(http.MethodPost, eventsPath, formatBody("holder", 0, "1.1")), http.StatusConflict, wire.CodeServerAhead)
}

func TestIndependentPushesWaitAmongTheTurnWaiters(t *testing.T) {
	f := startSmallFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	// Each attempt has a turn that stays unused for up to a second, and a push that may arrive behind it.
	for index := 0; f.sumMetrics(`lineal_memory_reserved_bytes{use="turn_waiters"}`) < 1_000_000; index++ {
		require.Less(t, index, 10)
		body := fmt.Sprintf(`{"client_id":"holder-%d","base_seq":0,"events":[{"id":"a","type":"t","data":1}]}`, index)
		f.requireError(f.send(http.MethodPost, eventsPath+"?wait_for_turn=true", body), http.StatusConflict, wire.CodeServerAhead)
		body = strings.Replace(independentPush, "sensor", fmt.Sprint("camera-", index), 1) + strings.Repeat(" ", 300_000)
		fmt.Fprintf(f.dial(), "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", eventsPath, len(body), body)
		time.Sleep(200 * time.Millisecond)
	}
}
