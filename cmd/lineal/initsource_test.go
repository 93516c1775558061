package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func startBackupFixture(t *testing.T) *clientFixture {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 5), "import", "crew")
	f.mustRun("", "backup", "other")
	f.mustRun(formatLines(1, 5), "import", "former")
	f.mustRun("", "backup", "nightly")
	return f
}

func TestInitFromABackupServesNoClientBeforeItsEnd(t *testing.T) {
	f, port := startBackupFixture(t), reserveDevPort(t)
	var urls []string
	startNodes := func() (stop func()) {
		var stops []func()
		for index := range 3 {
			command := f.newCommand("serve", "--partition-count=4", "--peers", formatDevPeers(port, 3),
				fmt.Sprint("--node-id=", index+1), fmt.Sprint("--data-dir=node", index+1), "--listen", formatDevAddress(port+index))
			require.NoError(t, command.Start())
			stops = append(stops, func() { _, _ = command.Process.Kill(), command.Wait() })
			t.Cleanup(stops[index])
			urls = append(urls[:index], "http://"+formatDevAddress(port+index))
		}
		return func() {
			for _, stop := range stops {
				stop()
			}
		}
	}
	stopNodes := startNodes()
	connect := func(arguments ...string) []string { return append(arguments, "--url", urls[1], "--retry-timeout=1m") }
	f.requireFailure("not a complete backup", "", connect("init", "--from=missing")...)
	f.requireFailure("not a complete backup", "", connect("init", "--from=")...)
	f.requireFailure("needs --from", "", connect("init", "--deleted-stores=deleted.txt")...)

	// The command is killed while it sends its first stores.
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	isRestoring := make(chan struct{}, 16)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/admin/restore" {
			isRestoring <- struct{}{}
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	interrupted := f.newCommand("init", "--from=nightly", "--url", proxy.URL, "--retry-timeout=1m")
	require.NoError(t, interrupted.Start())
	<-isRestoring
	_, _ = interrupted.Process.Kill(), interrupted.Wait()
	stopNodes()
	startNodes()

	device, err := client.Open(client.Options{
		StoreID: "crew", Storage: client.InMemory(), Server: client.Server{URLs: urls}, Reduce: func(client.Transaction, *client.Event) error { return nil },
	})
	require.NoError(t, err)
	defer device.Close()
	_, err = device.Commit(client.Event{Type: "t", Data: []byte("1"), ConflictKeys: []string{}})
	require.NoError(t, err)
	for _, nodeURL := range urls {
		for _, arguments := range [][]string{{"push", "crew"}, {"export", "crew"}, {"stores"}} {
			waitUntil(t, func(t *assert.CollectT) {
				_, err := f.run(testEventLine, append(arguments, "--url", nodeURL, "--retry-timeout=1ms")...)
				assert.ErrorContains(t, err, "until lineal init --from has restored")
			})
		}
		response, err := http.Get(nodeURL + "/readyz")
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
	output, _ := f.run("", connect("status")...)
	assert.Contains(t, output, "run it again")
	f.requireFailure("is incomplete", "", connect("backup", "partial")...)
	f.requireFailure("already_initialized", "", connect("init")...)
	f.requireFailure("already_initialized", "", connect("init", "--from=other")...)

	f.writeFile("deleted.txt", "former\n")
	assert.Contains(t, f.mustRun("", connect("init", "--from=nightly", "--deleted-stores=deleted.txt")...), "Restored 1 of 2 stores")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(t, device.WaitUntilSynced(ctx))
	for _, nodeURL := range urls {
		log := f.mustRun("", "export", "crew", "--url", nodeURL)
		assert.True(t, strings.HasPrefix(log, f.mustRun("", "export", "crew")), log)
		assert.Equal(t, 6, strings.Count(log, "\n"))
	}
	f.requireFailure("store_deleted", "", connect("export", "former")...)
	f.requireFailure("nothing was changed", "", connect("init", "--from=nightly")...)
}

func TestDevStartsFromABackupOnce(t *testing.T) {
	for _, nodeCount := range []string{"1", "3"} {
		t.Run(nodeCount, func(t *testing.T) {
			f, port := startBackupFixture(t), reserveDevPort(t)
			dev := []string{"dev", "--nodes", nodeCount, "--data-dir=dev", "--port", strconv.Itoa(port)}
			nodeURL := "--url=http://" + formatDevAddress(port)
			for index, flags := range [][]string{{"--from=nightly"}, {"--from=nightly"}, nil} {
				command := f.newCommand(append(append(dev, flags...), "--", "--partition-count=4")...)
				command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(syscall.SIGTERM) }
				require.NoError(t, command.Start())
				waitUntil(t, func(t *assert.CollectT) { assert.FileExists(t, filepath.Join(f.directory, "dev", "cluster.json")) })
				assert.Contains(t, f.mustRun("", "push", "crew", "--type=t", "--data=1", nodeURL), fmt.Sprintf(`"seq":%d`, 6+index))
				require.NoError(t, command.Cancel())
				require.NoError(t, command.Wait())
			}
			f.requireFailure("not created from this backup", "", append(dev, "--from=other", "--", "--partition-count=4")...)
		})
	}
}
