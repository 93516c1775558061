package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

func mintToken(t *testing.T, secret []byte, permissions auth.Permissions, lifetime time.Duration) string {
	token, err := auth.Mint(auth.Config{Secret: secret}, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(lifetime)})
	require.NoError(t, err)
	return token
}

func TestOperatorEndpointsNeedTheClusterAdminRight(t *testing.T) {
	t.Parallel()
	secret := bytes.Repeat([]byte("s"), 32)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
		config.Auth.Secret, config.Logger = secret, slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}})
	adminToken := mintToken(t, secret, auth.AllPermissions(), time.Hour)
	expectedCodes := map[string]int{
		"":          http.StatusUnauthorized,
		"malformed": http.StatusUnauthorized,
		mintToken(t, secret, auth.AllPermissions(), -time.Hour):                                                          http.StatusUnauthorized,
		mintToken(t, bytes.Repeat([]byte("f"), 32), auth.AllPermissions(), time.Hour):                                    http.StatusUnauthorized,
		mintToken(t, secret, auth.Permissions{Rules: []auth.Rule{{Right: auth.Write, StorePrefix: new("")}}}, time.Hour): http.StatusForbidden,
		mintToken(t, secret, auth.Permissions{Rules: []auth.Rule{{Right: auth.Admin, Store: testStoreID}}}, time.Hour):   http.StatusForbidden,
		adminToken: http.StatusOK,
	}
	for path, method := range map[string]string{
		"/v1/admin/node": http.MethodGet, "/v1/admin/cluster": http.MethodGet, "/v1/admin/stores/" + testStoreID: http.MethodGet,
		"/v1/admin/placement": http.MethodGet, "/v1/admin/nodes/1/activate": http.MethodPost,
		"/v1/admin/nodes/1/assert-disk-current": http.MethodPost,
		"/v1/admin/assert-disk-current":         http.MethodPost,
		"/v1/admin/accept-data-loss":            http.MethodPost,
		"/metrics":                              http.MethodGet, "/debug/pprof/": http.MethodGet, "/debug/pprof/heap": http.MethodGet,
	} {
		for token, expectedCode := range expectedCodes {
			if token == adminToken && method == http.MethodPost && path != "/v1/admin/accept-data-loss" {
				expectedCode = http.StatusBadRequest // The request lacks its condition.
			}
			code, body := sendRequest(t, method, c.URL(0)+path, token)
			require.Equal(t, expectedCode, code, "%s with token %q: %.200s", path, token, body)
		}
	}
	for path, expectedCode := range map[string]int{
		"/healthz": http.StatusOK, "/readyz": http.StatusOK,
		"/v1/admin/unknown": http.StatusUnauthorized, "/v1/stores/depot/events": http.StatusUnauthorized,
	} {
		code, _ := sendRequest(t, http.MethodGet, c.URL(0)+path, "")
		require.Equal(t, expectedCode, code, path)
	}
	code, _ := sendRequest(t, http.MethodGet, c.URL(0)+"/debug/pprof/cmdline", adminToken)
	require.Equal(t, http.StatusNotFound, code)

	appendEvent(c, 0, "confidential")
	c.Stop(0)
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.NotEmpty(t, log)
	require.NotRegexp(t, "eyJ|confidential", string(log), "the log must hold no token and no payload")
}

func TestClusterWithPeerCertificatesServesStoresThatANodeDoesNotHold(t *testing.T) {
	t.Parallel()
	authority := certificatetest.NewAuthority(t)
	c := testcluster.Start(t, testcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		files := authority.Issue(certificates.PeerName)
		var err error
		config.PeerTLS, err = certificates.NewPeerConfig(files.Certificate, files.Key, authority.Certificate, config.Logger)
		require.NoError(t, err)
	}})
	store := c.Node(0).Cluster.DescribeStore(t.Context(), testStoreID)
	require.Len(t, store.Replicas, 3)
	outsider := 0
	for slices.Contains(store.Replicas, uint64(outsider+1)) {
		outsider++
	}
	appendEvent(c, outsider, "first")
	c.Stop(c.FindLeader(testStoreID))
	appendEvent(c, outsider, "second")

	history, err := c.Node(outsider).Backend.ReadHistory(t.Context(), testStoreID)
	require.NoError(t, err)
	eventIDs, err := readEventIDs(t.Context(), c.Node(outsider).Backend.ReadBlocks, testStoreID, history)
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second"}, eventIDs)
	_, err = c.Node(outsider).Backend.ReadLocalHistory(t.Context(), testStoreID)
	require.ErrorIs(t, err, backend.ErrNoReplica)
}

func TestStatusAndMetricsShowActivityAndAStoppedNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	leader := c.FindLeader(testStoreID)
	appendEvent(c, 0, "event")
	_, metrics := sendRequest(t, http.MethodGet, c.URL(leader)+"/metrics", "")
	require.Contains(t, metrics, "\nlineal_events_confirmed_total 1\n")
	require.Contains(t, metrics, "\nlineal_commit_latency_seconds_count 1\n")

	stopped := (leader + 1) % 3
	c.Stop(stopped)
	var status inspection.ClusterStatus
	c.WaitUntil(func(context.Context) error {
		_, body := sendRequest(t, http.MethodGet, c.URL(leader)+"/v1/admin/cluster", "")
		status = inspection.ClusterStatus{}
		require.NoError(t, json.Unmarshal([]byte(body), &status))
		if len(status.PartitionsAtRisk) != status.PartitionCount {
			return fmt.Errorf("partitions at risk are %v", status.PartitionsAtRisk)
		}
		return nil
	})
	require.Nil(t, status.Nodes[stopped].Status)
	require.Contains(t, status.Problems[0], fmt.Sprintf("Node %d does not answer", stopped+1))
	require.Equal(t, testStoreID, status.BusiestStores[0].StoreID)
}
