package httpapi_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway"
)

func countRefusals(account *memory.Account, useName string) uint64 {
	_, uses := account.GetStats()
	return uses[slices.IndexFunc(uses, func(use memory.UseStats) bool { return use.Name == useName })].RefusalCount
}

func TestSmallIndependentPushesLeaveRoomForOtherRequests(t *testing.T) {
	f := startSmallFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	// Another use holds most of the memory, so that few pushes reach a share.
	account := f.Node(0).Memory()
	freeSize, _ := account.GetStats()
	account.AddFixedUse("test", freeSize-60*gateway.RequestSize)
	// Each holder leaves its turn unused for a second.
	for index := 0; countRefusals(account, "independent_pushes") == 0; index++ {
		require.Less(t, index, 1000)
		if index%50 == 0 {
			body := fmt.Sprintf(`{"client_id":"holder-%d","base_seq":0,"events":[{"id":"a","type":"t","data":1}]}`, index)
			f.requireError(f.send(http.MethodPost, eventsPath+"?wait_for_turn=true", body), http.StatusConflict, wire.CodeServerAhead)
		}
		body := strings.Replace(independentPush, "sensor", fmt.Sprint("sensor-", index), 1)
		fmt.Fprintf(f.dial(), "POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", eventsPath, len(body), body)
		// This read also paces the pushes.
		require.Equal(t, http.StatusOK, f.send(http.MethodGet, "/v1/stores/crew/head", "").status)
		require.Zero(t, countRefusals(account, "http_requests"))
	}
	// With a token that is not valid, an admitted push gets the leader's rejection.
	body := `{"client_id":"holder","base_seq":0,"turn":"1.1","events":[{"id":"a","type":"t","data":1}]}`
	f.requireError(f.send(http.MethodPost, eventsPath, body), http.StatusConflict, wire.CodeServerAhead)
}

func TestTurnWaitersDoNotCauseTheRefusalOfOneSmallIndependentPush(t *testing.T) {
	f := startSmallFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	turnWaiters := f.Node(0).Memory().AddUse("turn_waiters", 1)
	reservation := turnWaiters.NewReservation(storeID)
	reservation.Resize(turnWaiters.GetMaxSize())
	defer reservation.Release()
	pushed := f.send(http.MethodPost, eventsPath, independentPush)
	require.Equal(t, http.StatusOK, pushed.status, pushed.body)
}

func TestTurnWaitersDoNotCauseTheRefusalOfABurstOfSmallIndependentPushes(t *testing.T) {
	f := startSmallFixture(t)
	require.Equal(t, http.StatusOK, f.push("first", 0, "a").status)
	turnWaiters, requests := f.Node(0).Memory().AddUse("turn_waiters", 1), f.Node(0).Memory().AddUse("http_requests", 1)
	waiting, burst := turnWaiters.NewReservation(storeID), requests.NewReservation(storeID)
	waiting.Resize(turnWaiters.GetMaxSize())
	defer waiting.Release()
	burst.Resize(requests.GetMaxSize() / 4)
	defer burst.Release()
	pushed := f.send(http.MethodPost, eventsPath, independentPush)
	require.Equal(t, http.StatusOK, pushed.status, pushed.body)
}
