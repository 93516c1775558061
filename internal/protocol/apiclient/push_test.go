package apiclient

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func holdRequest(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
	<-request.Context().Done()
}

var confirmPush = respondWith(http.StatusOK, `{"results":[{"id":"a","seq":1}]}`)

func pushWithTurn(t *testing.T, handlers ...http.HandlerFunc) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := newTestClient(t, Config{SilenceTimeout: 3 * time.Second, RetryTimeout: time.Second}, handlers...)
	_, err := client.Push(ctx, "s", apiwire.Push{WaitForTurn: true, Events: []eventlog.Event{{ID: "a", Data: []byte("1")}}})
	return err
}

func TestWaitingPushLeavesSilentNodes(t *testing.T) {
	t.Parallel()
	require.NoError(t, pushWithTurn(t, holdRequest, holdRequest, confirmPush))
}

func TestWaitingPushFailsIfAllNodesAreSilent(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, pushWithTurn(t, holdRequest), "no progress after 1 attempts")
}

func TestWaitingPushContinuesWhileTheQueueMoves(t *testing.T) {
	t.Parallel()
	var headSeq atomic.Uint64
	require.NoError(t, pushWithTurn(t, func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodGet:
			_ = json.NewEncoder(response).Encode(apiwire.Position{Cursor: eventlog.Cursor{Seq: headSeq.Add(1)}})
		case headSeq.Load() < 2:
			holdRequest(response, request)
		default:
			confirmPush(response, request)
		}
	}))
}
