package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestOnlyIndependentPushesLiftTheTimeoutOfTheBackend(t *testing.T) {
	for _, scope := range []eventlog.Scope{nil, {}, {"job/1"}} {
		pending, _ := newPendingPush("store", &apiwire.Push{Events: []eventlog.Event{{ConflictKeys: eventlog.Scope{}}, {ConflictKeys: scope}}})
		require.Equal(t, scope.IsEmpty(), pending.request.WaitForTurn, "scope=%#v", scope)
	}
}
