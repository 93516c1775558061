package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbandonedAdminRequestIsNotExecuted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := refuseFields(func(*http.Request) (any, error) {
		t.Error("the request was executed")
		return struct{}{}, nil
	})(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
	require.ErrorIs(t, err, context.Canceled)
}
