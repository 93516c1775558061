package main

import (
	"bufio"
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

// startNginx runs deploy/nginx.conf with only its addresses changed, and returns its URL.
func startNginx(f *clientFixture, nodes []devNode) string {
	template, err := os.ReadFile("../../deploy/nginx.conf")
	require.NoError(f.t, err)
	addresses, err := ports.ReserveAddresses(1)
	require.NoError(f.t, err)
	site := strings.Replace(string(template), "listen 80;", "listen "+addresses[0]+";", 1)
	for index, node := range nodes {
		site = strings.Replace(site, fmt.Sprintf("n%d.internal:7400", index+1), strings.TrimPrefix(node.URL, "http://"), 1)
	}
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		site += kind + "_temp_path temporary;\n"
	}
	defaultSite := "server { listen " + addresses[0] + " default_server; server_name _; return 404; }\n"
	f.writeFile("nginx.conf", "daemon off; master_process off; pid nginx.pid; events {} http { access_log access.log;\n"+defaultSite+site+"}")
	startProcess(f, "nginx", "-p", f.directory, "-c", "nginx.conf", "-e", "nginx.log")
	waitUntilReady(f.t, "http://"+addresses[0])
	return "http://" + addresses[0]
}

func startProcess(f *clientFixture, arguments ...string) {
	command := exec.CommandContext(f.t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = f.directory, f.newCommand().Env
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
}

func waitUntilReady(t *testing.T, url string) {
	waitUntil(t, func(t *assert.CollectT) {
		response, err := http.Get(url + "/readyz")
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, http.StatusOK, response.StatusCode)
	})
}

func skipWithoutNginx(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil && os.Getenv("CI") == "" {
		t.Skip("nginx is not installed")
	}
}

func TestNginxCarriesTheLargestRedirect(t *testing.T) {
	skipWithoutNginx(t)
	// Location escapes each of these bytes as three.
	token := strings.Repeat("/", 16<<10)
	f := startClientFixture(t, nil)
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	url := startNginx(f, slices.Repeat([]devNode{{URL: cluster.URL(0)}}, 3))
	f.mustRun(formatLines(1, 30_000), "import", "crew", "--url", url)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/stores/crew/next-block?access_token="+token, nil)
	require.NoError(t, err)
	var status int
	var location string
	waitUntil(t, func(t *assert.CollectT) {
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		response.Body.Close()
		status, location = response.StatusCode, response.Header.Get("Location")
		assert.NotEqual(t, http.StatusOK, status, "the first block is not sealed")
	})
	require.Equal(t, http.StatusTemporaryRedirect, status)
	require.Greater(t, len(location), 3*len(token))
}

func TestNginxLogsNoToken(t *testing.T) {
	skipWithoutNginx(t)
	f := startClientFixture(t, nil)
	unusedAddresses, err := ports.ReserveAddresses(1)
	require.NoError(t, err)
	url := startNginx(f, []devNode{{URL: f.URL(0)}, {URL: unusedAddresses[0]}, {URL: unusedAddresses[0]}})
	for _, query := range []string{"access_token=secret-token", "local=false"} {
		// One of three requests tries a stopped node first.
		for range 3 {
			f.getJSON(url+"/v1/stores/crew/head?"+query, new(any))
		}
	}
	waitUntil(t, func(t *assert.CollectT) {
		for _, name := range []string{"access.log", "nginx.log"} {
			assert.Contains(t, f.readFile(name), "local=false", name)
		}
	})
	assert.NotContains(t, f.readFile("access.log")+f.readFile("nginx.log"), "secret-token")
}

func TestNginxCarriesImportsStreamsAndARollingRestart(t *testing.T) {
	skipWithoutNginx(t)
	f := startClientFixture(t, nil)
	nodes, _ := startDev(f, reserveDevPort(t))
	url := startNginx(f, nodes)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Timeout)
	defer cancel()

	// Compressed, these exceed nginx's default limit of 1 MiB.
	const importedCount = 20_000
	var lines strings.Builder
	for index := range importedCount {
		fmt.Fprintf(&lines, `{"client_id":"c","id":"e%d","type":"t","data":"%x"}`+"\n", index, sha512.Sum512(fmt.Append(nil, index)))
	}
	f.writeFile("events.jsonl", lines.String())
	f.mustRun("", "import", "depot", "events.jsonl", "--url", url)

	f.mustRun(formatLines(1, 2), "push", "../../../../x", "--url", url)
	f.mustRun("", "status", "../../../../x", "--url", url)
	require.Equal(t, listPayloads(formatLines(1, 2)), listPayloads(f.mustRun("", "export", "../../../../x", "--url", url)))

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/stores/depot/stream?after_seq=%d", url, importedCount-1), nil)
	require.NoError(t, err)
	request.Header.Set("Origin", url)
	stream, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	for scanner := bufio.NewScanner(stream.Body); !strings.Contains(scanner.Text(), fmt.Sprintf(`"seq":%d`, importedCount)); {
		require.True(t, scanner.Scan(), "the stream ended with status %s: %v", stream.Status, scanner.Err())
	}
	stream.Body.Close()

	// Over HTTP/1.0, nginx could not report the cut of a range.
	for resource, expectedStatus := range map[string]int{
		"stream?after_seq=0&until_seq=1": http.StatusHTTPVersionNotSupported, "blocks": http.StatusHTTPVersionNotSupported,
		"next-block?after_seq=0": http.StatusHTTPVersionNotSupported, "stream?type=none": http.StatusOK,
		"events?until=head&type=" + strings.Repeat("t", 200) + strings.Repeat("&type="+strings.Repeat("t", 200), 63): http.StatusOK,
	} {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		fmt.Fprintf(conn, "GET /v1/stores/depot/%s HTTP/1.0\r\nHost: localhost\r\n\r\n", resource)
		statusLine, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, errors.Join(err, conn.Close()))
		assert.Contains(t, statusLine, fmt.Sprint(expectedStatus), "%.40s", resource)
	}

	store, err := client.Open(client.Options{
		StoreID: "crew", Storage: client.InMemory(), Server: client.Server{URLs: []string{url}},
		Reduce: func(client.Transaction, *client.Event) error { return nil },
	})
	require.NoError(t, err)
	defer store.Close()
	commitEvent := func() {
		_, err := store.Commit(client.Event{Type: "t", Data: []byte("1")})
		require.NoError(t, err)
		require.NoError(t, store.WaitUntilSynced(ctx))
	}
	for _, node := range nodes {
		commitEvent()
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGTERM))
		waitUntil(t, func(t *assert.CollectT) { assert.Error(t, syscall.Kill(node.PID, 0)) })
		commitEvent()
		for range nodes {
			waitUntilReady(t, url)
		}
		startProcess(f, node.Command...)
		waitUntilReady(t, node.URL)
	}
	require.EqualValues(t, 2*len(nodes), store.Status().Cursor.Seq)
	log, err := os.ReadFile(filepath.Join(f.directory, "nginx.log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "no live upstreams")
}
