package backup_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiclient"
)

// slowReader yields at most 100 KB/s.
type slowReader struct{ source io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(40 * time.Millisecond)
	return r.source.Read(buffer[:min(len(buffer), 4000)])
}

// blockedReader returns no data until its channel is closed.
type blockedReader <-chan struct{}

func (r blockedReader) Read([]byte) (int, error) {
	<-r
	return 0, io.ErrUnexpectedEOF
}

// connectThroughTunnel gives f a client whose proxy accepts each body at once, and slowly forwards up to maxForwardedSize bytes of it.
// It never answers the first silentPollCount progress polls, like a load balancer that chooses a paused node.
func (f *fixture) connectThroughTunnel(maxForwardedSize int, silentPollCount int64) {
	target, err := url.Parse(f.URL(0))
	require.NoError(f.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var pollCount atomic.Int64
	tunnel := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" && pollCount.Add(1) <= silentPollCount {
			<-request.Context().Done()
			return
		}
		body, _ := io.ReadAll(request.Body)
		var source io.Reader = bytes.NewReader(body)
		if len(body) > maxForwardedSize {
			source = io.MultiReader(bytes.NewReader(body[:maxForwardedSize]), blockedReader(request.Context().Done()))
		}
		request.Body = io.NopCloser(slowReader{source})
		proxy.ServeHTTP(response, request)
	}))
	f.t.Cleanup(tunnel.Close)
	f.client, err = apiclient.New(apiclient.Config{URLs: []string{tunnel.URL}, SilenceTimeout: 3 * time.Second, RetryTimeout: 3 * time.Second})
	require.NoError(f.t, err)
}

func TestRestorePassesASlowBufferingTunnel(t *testing.T) {
	t.Parallel()
	restoreThroughTunnel(t, 0)
}

func TestUnansweredPollsDoNotEndAnUpload(t *testing.T) {
	t.Parallel()
	restoreThroughTunnel(t, 2)
}

func restoreThroughTunnel(t *testing.T, silentPollCount int64) {
	source, target := startFixture(t, 1, 1), startFixture(t, 1, 1)
	source.appendEvents("crew", newEvent("large", 800<<10))
	directory, manifest := source.createBackup()
	target.connectThroughTunnel(1<<20, silentPollCount)
	require.Zero(t, target.restoreBackup(directory, manifest).ConflictCount)
	require.Equal(t, source.readHead("crew"), target.readHead("crew"))
}

func TestUploadThatStallsInATunnelTimesOut(t *testing.T) {
	t.Parallel()
	target := startFixture(t, 1, 1)
	target.connectThroughTunnel(64<<10, 0)
	err := target.client.CallJSON(t.Context(), http.MethodPost, apiclient.FormatStorePath("crew", "events"), make([]byte, 128<<10), nil)
	require.ErrorContains(t, err, "node was silent for 3s")
}
