package httpapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node"
)

// push sends whole-store events whose content is determined by their IDs.
func (f *fixture) push(clientID string, baseSeq int, eventIDs ...string) reply {
	var events []string
	for _, eventID := range eventIDs {
		events = append(events, fmt.Sprintf(`{"id":%q,"type":"t","data":{}}`, eventID))
	}
	return f.send(http.MethodPost, eventsPath, fmt.Sprintf(`{"client_id":%q,"base_seq":%d,"events":[%s]}`, clientID, baseSeq, strings.Join(events, ",")))
}

func TestPushAndReadFormats(t *testing.T) {
	f := startFixture(t, 1, nil)
	start := f.readSignedHead()
	assert.JSONEq(t, fmt.Sprintf(`{"events":[],"cursor":%q,"head_seq":0,"has_more":false}`, start), f.send(http.MethodGet, eventsPath, "").body)

	const event = `"id":"a1","type":"job_claimed","data":{"job": 42},"conflict_keys":["job/42"]`
	pushed := f.send(http.MethodPost, eventsPath, fmt.Sprintf("\uFEFF{\"client_id\":\"tablet-7\",\r\n\"base_cursor\":%q,\"events\":[{%s}]}\r\n", start, event))
	assert.JSONEq(t, `{"results":[{"id":"a1","seq":1,"duplicate":false}]}`, pushed.body)
	head := f.readSignedHead()
	expected := fmt.Sprintf(`{"events":[{"seq":1,"client_id":"tablet-7",%s}],"cursor":%q,"head_seq":1,"has_more":false}`+"\n", event, head)
	assert.Equal(t, expected, removeCommitTimes(f.send(http.MethodGet, eventsPath+"?after_seq=0&limit=5", "").body))

	assert.Equal(t, new(uint64(1)), f.requireError(f.push("other", 0, "b1"), http.StatusConflict, wire.CodeServerAhead).HeadSeq)
	independent := f.send(http.MethodPost, eventsPath, `{"client_id":"other","base_seq":0,"events":[{"id":"b1","type":"t","data":null,"conflict_keys":["job/7"]}]}`)
	assert.JSONEq(t, `{"results":[{"id":"b1","seq":2,"duplicate":false}]}`, independent.body)
}

func TestPushDuplicates(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	require.Equal(t, http.StatusOK, f.push("c", 0, "a", "b").status)
	assert.JSONEq(t, `{"results":[{"id":"a","seq":1,"duplicate":true},{"id":"b","seq":2,"duplicate":true}]}`, f.push("c", 0, "a", "b").body)

	// The author of x did not replay it on both a and b, in that order.
	for _, eventIDs := range [][]string{{"a", "x"}, {"b", "x"}, {"b", "a", "x"}, {"a", "x", "b"}} {
		f.requireError(f.push("c", 0, eventIDs...), http.StatusConflict, wire.CodeServerAhead)
	}
	assert.JSONEq(t, `{"results":[{"id":"a","seq":1,"duplicate":true},{"id":"b","seq":2,"duplicate":true},{"id":"c","seq":3,"duplicate":false}]}`,
		f.push("c", 0, "a", "b", "c").body)

	// A foreign event lies between the base and the duplicate.
	require.Equal(t, http.StatusOK, f.push("other", 3, "a").status)
	require.Equal(t, http.StatusOK, f.push("c", 4, "d").status)
	f.requireError(f.push("c", 3, "d", "x"), http.StatusConflict, wire.CodeServerAhead)

	for _, content := range []string{`"type":"t","data":{ }`, `"type":"u","data":{}`, `"type":"t","data":{},"conflict_keys":[]`} {
		changed := f.send(http.MethodPost, eventsPath, `{"client_id":"c","base_seq":5,"events":[{"id":"x","type":"t","data":1},{"id":"b",`+content+`}]}`)
		assert.EqualValues(t, 2, f.requireError(changed, http.StatusConflict, wire.CodeEventIDConflict).Seq)
	}
	assert.Len(t, f.readPages(apiwire.Query{}), 5, "a refused push commits nothing")
}

func TestPushOfDroppedEvent(t *testing.T) {
	f := startFixture(t, 1, nil)
	store, err := client.Open(client.Options{
		StoreID: storeID, ClientID: "c", Storage: client.InMemory(), Server: client.Server{URLs: f.URLs()}, StartOffline: true,
		Rebase: func(client.View, *client.Event) client.Decision { return client.Drop("obsolete") },
	})
	require.NoError(t, err)
	defer store.Close()
	receipt, err := store.Commit(client.Event{Type: "t", Data: []byte("{}")})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, f.push("other", 0, "a").status)
	store.GoOnline()
	outcome, err := receipt.Wait(f.ctx)
	require.NoError(t, err)
	require.Equal(t, client.Dropped, outcome.Kind)
	assert.Equal(t, receipt.ID, f.requireError(f.push("c", 1, receipt.ID), http.StatusConflict, wire.CodeEventDropped).ID)
}

func TestPushWithTurnsStarvesNoWriter(t *testing.T) {
	const writerCount, pushCount = 8, 5
	f := startFaultFreeFixture(t, 3, nil)
	var writers errgroup.Group
	for writerIndex := range writerCount {
		writers.Go(func() error {
			push := apiwire.Push{ClientID: fmt.Sprint(writerIndex), WaitForTurn: true}
			for index := 0; index < pushCount; {
				push.Events = []eventlog.Event{{ID: fmt.Sprint(index), Type: "t", Data: fmt.Append(nil, push.BaseSeq)}}
				results, err := f.client.Push(f.ctx, storeID, push)
				rejection, _ := errors.AsType[*apiwire.Error](err)
				switch {
				case err == nil:
					push.BaseSeq, push.Turn, index = results[0].Seq, "", index+1
				case apiwire.HasCode(err, wire.CodeServerAhead) && rejection.Turn != "":
					push.BaseSeq, push.Turn = *rejection.HeadSeq, rejection.Turn
				default:
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	events := f.readPages(apiwire.Query{})
	require.Len(t, events, writerCount*pushCount)
	for _, event := range events {
		assert.Equal(t, fmt.Sprint(event.Seq-1), string(event.Data), "each event directly follows its base")
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	f := startFixture(t, 1, nil)
	withData := func(data ...string) string {
		var events []string
		for index, payload := range data {
			events = append(events, fmt.Sprintf(`{"id":"%d","type":"t","data":%s}`, index, payload))
		}
		return `{"client_id":"c","base_seq":0,"events":[` + strings.Join(events, ",") + `]}`
	}
	largest := `"` + strings.Repeat("x", eventlog.MaxDataSize-2) + `"`
	for _, body := range []string{
		withData("1", `"x`+largest[1:]),
		withData(strings.Repeat("[", eventlog.MaxDataDepth+1) + strings.Repeat("]", eventlog.MaxDataDepth+1)),
		withData(largest, largest, largest, largest),
		withData(strings.Split(strings.Repeat("1", eventlog.MaxPushEventCount+1), "")...),
	} {
		f.requireError(f.send(http.MethodPost, eventsPath, body), http.StatusRequestEntityTooLarge, wire.CodeTooLarge)
	}
	f.requireError(f.send(http.MethodPost, eventsPath, withData("1", "{")), http.StatusBadRequest, wire.CodeInvalidRequest)
	f.requireError(f.send(http.MethodPost, eventsPath+"?wait_for_turn=yes", withData("1")), http.StatusBadRequest, wire.CodeInvalidRequest)
	f.requireError(f.send(http.MethodGet, "/v1/stores/a%0Ab/events", ""), http.StatusBadRequest, wire.CodeInvalidRequest)
	f.requireError(f.send(http.MethodGet, "/v1/stores/a/b/events", ""), http.StatusNotFound, apiwire.CodeNotFound)
	f.requireError(f.send(http.MethodGet, "/a/events", ""), http.StatusNotFound, apiwire.CodeNotFound)
	f.requireError(f.send(http.MethodPut, eventsPath, ""), http.StatusMethodNotAllowed, apiwire.CodeMethodNotAllowed)
	f.requireError(f.push("c", 1, "a"), http.StatusConflict, wire.CodeHistoryMismatch)
	assert.Empty(t, f.readPages(apiwire.Query{}))
}

func TestPushRateLimit(t *testing.T) {
	f := startFixture(t, 1, func(config *node.Config) { config.Gateway.ClientEventRate = 0.01 })
	require.Equal(t, http.StatusOK, f.push("c", 0, "a").status)
	limited := f.push("c", 1, "b")
	f.requireError(limited, http.StatusTooManyRequests, wire.CodeRateLimited)
	assert.NotEmpty(t, limited.header.Get("Retry-After"))
	assert.Equal(t, http.StatusOK, f.push("other", 1, "b").status)
}

func TestIsolatedNodeRefusesPushesAndReads(t *testing.T) {
	f := startFixture(t, 3, nil)
	require.Equal(t, http.StatusOK, f.push("c", 0, "a").status)
	f.Isolate(0)
	for _, refused := range []reply{f.send(http.MethodGet, eventsPath, ""), f.push("c", 1, "b")} {
		f.requireError(refused, http.StatusServiceUnavailable, wire.CodeUnavailable)
		assert.NotEmpty(t, refused.header.Get("Retry-After"))
	}
	f.Heal()
	results, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", BaseSeq: 1, Events: []eventlog.Event{{ID: "b", Type: "t", Data: []byte("{}")}}})
	require.NoError(t, err)
	assert.EqualValues(t, 2, results[0].Seq)
}
