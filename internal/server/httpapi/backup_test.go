package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/gateway"
)

func TestRestoreWaitsForReleaseOfStores(t *testing.T) {
	server := New(Config{BackendTimeout: time.Second, Gateway: gateway.New(nil, gateway.Config{})})
	behindCount := 0
	handler := server.NewRestoreHandler(RestoreTarget{IsReleaseBehind: func() bool { behindCount--; return behindCount >= 0 }})
	sendPage := func() *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, backupwire.RestorePath, nil))
		return response
	}

	behindCount = 2
	require.Equal(t, http.StatusOK, sendPage().Code)
	require.Negative(t, behindCount)

	behindCount = 1 << 30
	response := sendPage()
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "memory budget")
}
