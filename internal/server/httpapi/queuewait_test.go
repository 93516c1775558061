package httpapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/node"
)

const independentPush = `{"client_id":"sensor","base_seq":0,"events":[{"id":"s","type":"t","data":0,"conflict_keys":[]}]}`

func TestIndependentPushOutwaitsALongTurn(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	events := generateEvents(2)
	events[0].ConflictKeys, events[1].ConflictKeys = nil, nil
	acquireTurn := func(index int) string {
		_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "holder", WaitForTurn: true, Events: events[index : index+1]})
		rejection, isRejection := errors.AsType[*apiwire.Error](err)
		require.True(t, isRejection, err)
		require.NotEmpty(t, rejection.Turn)
		return rejection.Turn
	}
	// The next turn has twice this time, which exceeds the 5 s of a wait for a leader.
	turn := acquireTurn(0)
	time.Sleep(3 * time.Second)
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "holder", BaseSeq: 1, Turn: turn, Events: events[:1]})
	require.NoError(t, err)
	acquireTurn(1)
	pushed := f.send(http.MethodPost, eventsPath, independentPush)
	require.Equal(t, http.StatusOK, pushed.status, pushed.body)
}

func TestIndependentPushDoesNotOutwaitALostMajority(t *testing.T) {
	f := startFixture(t, 3, nil)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	f.Isolate(0)
	startTime := time.Now()
	f.requireError(f.send(http.MethodPost, eventsPath, independentPush), http.StatusServiceUnavailable, wire.CodeUnavailable)
	require.Less(t, time.Since(startTime), apiwire.MaxTurnWait/4)
}

func startRateLimitedFixture(t *testing.T) *fixture {
	return startSerialFixture(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) { config.Gateway.StoreEventRate = 1 }})
}

func TestTurnHolderPassesTheRateLimitOfItsStore(t *testing.T) {
	f := startRateLimitedFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	events := generateEvents(8)
	events[0].ConflictKeys = nil
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "holder", WaitForTurn: true, Events: events})
	rejection, isRejection := errors.AsType[*apiwire.Error](err)
	require.True(t, isRejection, err)
	body := `{"client_id":"holder","base_seq":1,"turn":"` + rejection.Turn + `","events":[{"id":"h","type":"t","data":0}]}`
	pushed := f.send(http.MethodPost, eventsPath, body)
	require.Equal(t, http.StatusOK, pushed.status, pushed.body)
}

func TestInvalidTokenDoesNotPassTheRateLimitOfItsStore(t *testing.T) {
	f := startRateLimitedFixture(t)
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "first", Events: generateEvents(7)})
	require.NoError(t, err)
	body := `{"client_id":"job","base_seq":7,"turn":"1.1","events":[{"id":"j","type":"t","data":0}]}`
	f.requireError(f.send(http.MethodPost, eventsPath, body), http.StatusTooManyRequests, wire.CodeRateLimited)
}

// startLimitedTurn returns the token of a turn for the key "a", in a store that is about debtS seconds ahead of its rate.
func startLimitedTurn(t *testing.T, debtS int) (f *fixture, token string) {
	f = startRateLimitedFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	events := generateEvents(debtS - 1)
	for index := range events {
		events[index].ConflictKeys = []string{"a"}
	}
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "holder", WaitForTurn: true, Events: events})
	rejection, isRejection := errors.AsType[*apiwire.Error](err)
	require.True(t, isRejection, err)
	require.NotEmpty(t, rejection.Turn)
	return f, rejection.Turn
}

func formatTurnPush(token, key string, baseSeq, dataSize int) string {
	return fmt.Sprintf(`{"client_id":"holder","base_seq":%d,"turn":%q,"events":[{"id":"h","type":"t","data":%q,"conflict_keys":[%q]}]}`,
		baseSeq, token, strings.Repeat("x", dataSize), key)
}

func TestTurnHolderIsChargedBeyondTheRateLimit(t *testing.T) {
	f, token := startLimitedTurn(t, 8)
	pushed := f.send(http.MethodPost, eventsPath, formatTurnPush(token, "a", 1, 100*admission.BytesPerEvent))
	require.Equal(t, http.StatusOK, pushed.status, pushed.body)
	retryAfterS, err := strconv.Atoi(f.send(http.MethodPost, eventsPath, independentPush).header.Get("Retry-After"))
	require.NoError(t, err)
	require.Greater(t, retryAfterS, 60)
}

func TestTurnHolderFarBeyondTheRateLimitIsRefused(t *testing.T) {
	f, token := startLimitedTurn(t, 20)
	f.requireError(f.send(http.MethodPost, eventsPath, formatTurnPush(token, "a", 1, 1)), http.StatusTooManyRequests, wire.CodeRateLimited)
}

func TestTurnHolderWithOtherKeysGetsANewTurnAtTheRateLimit(t *testing.T) {
	f, token := startLimitedTurn(t, 8)
	f.requireError(f.send(http.MethodPost, eventsPath+"?wait_for_turn=true", formatTurnPush(token, "b", 0, 1)), http.StatusConflict, wire.CodeServerAhead)
}
