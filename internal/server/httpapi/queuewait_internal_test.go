package httpapi

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestQueueWaitNamesItsTimeout(t *testing.T) {
	server := &Server{config: Config{BackendTimeout: time.Hour}}
	ctx, cancel := server.limitQueueWait(t.Context(), "store", time.Millisecond)
	defer cancel()
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), backend.ErrUnavailable)
}

func TestOnlyIndependentPushesLiftTheTimeoutOfTheBackend(t *testing.T) {
	for _, scope := range []eventlog.Scope{nil, {}, {"job/1"}} {
		pending, _ := newPendingPush("store", &apiwire.Push{Events: []eventlog.Event{{ConflictKeys: eventlog.Scope{}}, {ConflictKeys: scope}}})
		require.Equal(t, scope.IsEmpty(), pending.request.WaitForTurn, "scope=%#v", scope)
	}
}
