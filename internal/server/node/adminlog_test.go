package node_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func TestEachAdminRequestIsLoggedWithItsSubject(t *testing.T) {
	t.Parallel()
	authConfig, logPath := auth.Config{Secret: []byte(strings.Repeat("s", 32))}, filepath.Join(t.TempDir(), "log")
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, logFile.Close()) })
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true, Configure: func(config *node.Config) {
		config.Auth, config.Logger = authConfig, slog.New(slog.NewTextHandler(logFile, nil))
	}})
	lifetime, origin := time.Minute, ""
	mint := func(subject string, permissions auth.Permissions) string {
		token, err := auth.Mint(authConfig, auth.Grant{Permissions: permissions, Subject: subject, ExpiresAt: time.Now().Add(lifetime)})
		require.NoError(t, err)
		return token
	}
	send := func(method, path, token, body string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, cluster.URL(0)+path, strings.NewReader(body))
		require.NoError(t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		if origin != "" {
			request.Header.Set("Origin", origin)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	operator, scraper := mint("ann", auth.AllPermissions()), mint("scraper", auth.Permissions{CanReadMetrics: true})
	const deletionPath, deletion = "/v1/admin/delete-store", `{"store_id":"crew"}`
	assert.Equal(t, http.StatusOK, send(http.MethodGet, "/metrics", scraper, ""))
	assert.Equal(t, http.StatusForbidden, send(http.MethodGet, "/v1/stores/crew/events", scraper, ""))
	assert.Equal(t, http.StatusForbidden, send(http.MethodPost, deletionPath, scraper, deletion))
	assert.Equal(t, http.StatusUnauthorized, send(http.MethodPost, deletionPath, "invalid", deletion))
	assert.Equal(t, http.StatusOK, send(http.MethodPost, deletionPath, operator, deletion))
	assert.Equal(t, http.StatusOK, send(http.MethodGet, "/v1/admin/node?access_token="+operator, "", ""))
	lifetime = -time.Hour
	assert.Equal(t, http.StatusUnauthorized, send(http.MethodPost, deletionPath, mint("expired", auth.AllPermissions()), deletion))
	assert.Equal(t, http.StatusUnauthorized, send(http.MethodPost, deletionPath, mint("forged", auth.AllPermissions())+"AAAA", deletion))
	origin = "https://foreign.example"
	assert.Equal(t, http.StatusForbidden, send(http.MethodPost, deletionPath, operator, deletion))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		text, err := os.ReadFile(logPath)
		require.NoError(t, err)
		assert.Equal(t, 7, strings.Count(string(text), `msg="admin request"`))
		for _, pattern := range []string{`delete-store status=403 .* subject=scraper\n`, `delete-store status=401 `, `delete-store status=200 .* subject=ann body=.*crew`, `admin/node status=200 .* subject=ann`} {
			assert.Regexp(t, pattern, string(text))
		}
		assert.Regexp(t, `status=401 .* subject=expired\n`, string(text))
		assert.Regexp(t, `status=403 .* subject=ann\n`, string(text))
		assert.NotContains(t, string(text), "forged")
		assert.NotContains(t, string(text), operator)
	}, testcluster.Timeout, 10*time.Millisecond)
}
