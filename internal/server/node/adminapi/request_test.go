package adminapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbandonedAdminRequestIsNotExecuted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := acceptChange(func(*http.Request, NodeChange) (any, error) {
		t.Error("the request was executed")
		return struct{}{}, nil
	})(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
	require.ErrorIs(t, err, context.Canceled)
}

func TestAbandonedNodeAdditionIsNotExecuted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	body := strings.NewReader(`{"peer_address":"127.0.0.1:1"}`)
	// Membership is nil, so a submission would panic.
	_, err := acceptChange(new(Server).serveNodeAddition)(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body))
	require.ErrorIs(t, err, context.Canceled)
}
