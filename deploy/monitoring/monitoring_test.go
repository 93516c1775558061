package monitoring_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/objectstore"
)

var authConfig = auth.Config{Secret: []byte(strings.Repeat("s", 32))}

func requireProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed", name)
	}
}

func TestAlertRules(t *testing.T) {
	requireProgram(t, "promtool")
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func mintToken(t *testing.T, permissions auth.Permissions) string {
	token, err := auth.Mint(authConfig, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	return token
}

// startCluster has every feature that the dashboard shows, and a device that keeps committing.
func startCluster(t *testing.T) *testcluster.Cluster {
	authority := certificatetest.NewAuthority(t)
	files := authority.Issue(certificates.PeerName)
	peerTLS, err := certificates.NewPeerConfig(files.Certificate, files.Key, authority.Certificate, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	bucket, err := objectstore.Open("file://" + t.TempDir())
	require.NoError(t, err)
	cluster := testcluster.Start(t, testcluster.Options{IsFaultFree: true, Configure: func(config *node.Config) {
		config.Auth, config.PeerTLS, config.Archive.Bucket = authConfig, peerTLS, bucket
	}})
	for _, right := range []auth.Right{auth.Write, auth.Read} {
		token := mintToken(t, auth.Permissions{Rules: []auth.Rule{{Right: right, Store: "crew"}}, ClientIDPrefixes: []string{""}})
		server := client.Server{URLs: cluster.URLs(), Token: func(context.Context) (string, error) { return token, nil }}
		device, err := client.Open(client.Options{StoreID: "crew", Storage: client.InMemory(), Server: server})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		go func() {
			for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
				_, err = device.Commit(client.Event{Type: "noted", Data: json.RawMessage("1")})
			}
		}()
	}
	return cluster
}

// startPrometheus returns a function that counts the samples of a query that are numbers.
func startPrometheus(t *testing.T, cluster *testcluster.Cluster) func(query string) (int, error) {
	addresses, err := ports.ReserveAddresses(1)
	require.NoError(t, err)
	directory, targets := t.TempDir(), strings.ReplaceAll(strings.Join(cluster.URLs(), ", "), "http://", "")
	config := fmt.Sprintf("scrape_configs: [{job_name: lineal, scrape_interval: 1s, authorization: {credentials: %s}, static_configs: [{targets: ['%s']}]}]",
		mintToken(t, auth.Permissions{CanReadMetrics: true}), strings.ReplaceAll(targets, ", ", "', '"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yaml"), []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address="+addresses[0])
	server.Dir, server.Stderr = directory, t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context has killed it.
	return func(query string) (sampleCount int, _ error) {
		response, err := http.PostForm("http://"+addresses[0]+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		var answer struct {
			Error string
			Data  struct{ Result []struct{ Value [2]any } }
		}
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || answer.Error != "" {
			return 0, fmt.Errorf("%s: %w", answer.Error, err)
		}
		for _, sample := range answer.Data.Result {
			if sample.Value[1] != "NaN" {
				sampleCount++
			}
		}
		return sampleCount, nil
	}
}

func TestDashboardAndAlertsFindTheirMetrics(t *testing.T) {
	requireProgram(t, "prometheus")
	countSamples := startPrometheus(t, startCluster(t))
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &dashboard))
	rules, err := os.ReadFile("alerts.yaml")
	require.NoError(t, err)
	queries := regexp.MustCompile(`lineal_\w+(\{[^}]*\})?`).FindAllString(string(rules), -1)
	require.NotEmpty(t, queries)
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "lineal", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		for _, query := range queries {
			sampleCount, err := countSamples(query)
			require.NoError(collector, err, query)
			assert.Positive(collector, sampleCount, query)
		}
	}, 2*testcluster.Timeout, time.Second)
}
