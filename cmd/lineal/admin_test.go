package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

func startAdminFixture(t *testing.T, nodeCount int) *clientFixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, PartitionCount: 1})
	return &clientFixture{Cluster: cluster, t: t, directory: t.TempDir()}
}

// recordAdminRequest runs an admin command through a proxy, which withholds its POST requests unless isForwarded.
// deliverRequest sends a copy of the last of them on an open connection, and returns the final HTTP status.
func (f *clientFixture) recordAdminRequest(isForwarded bool, arguments ...string) (deliverRequest func() int) {
	type recordedRequest struct {
		path string
		body []byte
	}
	target, err := url.Parse(f.URL(0))
	require.NoError(f.t, err)
	var recorded atomic.Pointer[recordedRequest]
	upstream := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, err := io.ReadAll(request.Body)
			if err != nil {
				return
			}
			recorded.Store(&recordedRequest{request.URL.Path, body})
			if request.Body = io.NopCloser(bytes.NewReader(body)); !isForwarded {
				// Without the header, the command would retry until its timeout.
				response.Header().Set(apiwire.NodeHeader, "1")
				http.Error(response, `{"error":{"code":"internal","message":"withheld"}}`, http.StatusBadRequest)
				return
			}
		}
		upstream.ServeHTTP(response, request)
	}))
	defer proxy.Close()
	_, err = f.run("", append([]string{"admin", "--url", proxy.URL, "--retry-timeout=1m"}, arguments...)...)
	require.Equal(f.t, isForwarded, err == nil, "error: %v", err)
	return func() (status int) {
		f.WaitUntil(func(context.Context) error {
			response := httptest.NewRecorder()
			upstream.ServeHTTP(response, httptest.NewRequest(http.MethodPost, f.URL(0)+recorded.Load().path, bytes.NewReader(recorded.Load().body)))
			if status = response.Code; status >= http.StatusInternalServerError {
				return errors.New(response.Body.String())
			}
			return nil
		})
		return status
	}
}

func (f *clientFixture) listPlacedNodes() []placement.NodeStatus {
	var status placement.ClusterStatus
	flags := clientFlags{URL: f.URLs(), RetryTimeout: testcluster.Timeout}
	require.NoError(f.t, flags.callAdmin(f.t.Context(), http.MethodGet, "placement", nil, &status))
	return status.Nodes
}

func TestLateNodeChangeReversesNoLaterCommand(t *testing.T) {
	f := startAdminFixture(t, 4)
	for _, testCase := range []struct {
		isForwarded        bool
		action, nextAction string
		expected           placement.NodeState
	}{
		{true, "drain", "activate", placement.NodeActive},
		{false, "drain", "activate", placement.NodeActive},
		{true, "activate", "drain", placement.NodeDraining},
		{false, "activate", "drain", placement.NodeDraining},
	} {
		deliverRequest := f.recordAdminRequest(testCase.isForwarded, testCase.action, "4")
		f.mustRun("", "admin", testCase.nextAction, "4", "--retry-timeout=1m")
		assert.Equal(t, http.StatusConflict, deliverRequest(), testCase)
		assert.Equal(t, testCase.expected, f.listPlacedNodes()[3].State, testCase)
	}
	assert.Equal(t, http.StatusOK, f.recordAdminRequest(true, "activate", "4")(), "a repetition succeeds")
}

func TestLateAdditionOrRemovalReversesNoLaterCommand(t *testing.T) {
	f := startAdminFixture(t, 3)
	deliverAddition := f.recordAdminRequest(true, "add", "127.0.0.1:1")
	deliverRemoval := f.recordAdminRequest(false, "remove", "4")
	f.mustRun("", "admin", "activate", "4", "--retry-timeout=1m")
	assert.Equal(t, http.StatusConflict, deliverRemoval())
	assert.Len(t, f.listPlacedNodes(), 4)
	f.mustRun("", "admin", "remove", "4", "--retry-timeout=1m")
	assert.Equal(t, http.StatusConflict, deliverAddition())
	assert.Len(t, f.listPlacedNodes(), 3)
}

func TestLateLossAcceptanceAcceptsNoLaterLoss(t *testing.T) {
	f := startAdminFixture(t, 3)
	deliverRequest := f.recordAdminRequest(true, "accept-data-loss", "--yes")
	f.wipeMajority()
	require.Equal(t, http.StatusConflict, deliverRequest())
	f.WaitUntil(f.checkLossIsReported)
}

func (f *clientFixture) wipeMajority() {
	for _, index := range []int{1, 2} {
		f.Stop(index)
		require.NoError(f.t, os.RemoveAll(f.DataDirectory(index)))
	}
	f.Restart(1)
	f.Restart(2)
	f.WaitUntil(f.checkLossIsReported)
}

func (f *clientFixture) checkLossIsReported(ctx context.Context) error {
	if len(f.Node(0).Cluster.DescribeCluster(ctx).Losses) == 0 {
		return errors.New("no loss is reported")
	}
	return nil
}

func TestLossAcceptanceReportsTheLossAfterALostResponse(t *testing.T) {
	f := startAdminFixture(t, 3)
	f.wipeMajority()
	target, err := url.Parse(f.URL(0))
	require.NoError(t, err)
	var isResponseLost atomic.Bool
	balancer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // Only a cancelled request fails here.
		request.Body = io.NopCloser(bytes.NewReader(body))
		upstream := httputil.NewSingleHostReverseProxy(target)
		upstream.ModifyResponse = func(received *http.Response) error {
			if bytes.Contains(body, []byte("is_confirmed")) && received.StatusCode == http.StatusOK && !isResponseLost.Swap(true) {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		upstream.ServeHTTP(response, request)
	}))
	defer balancer.Close()
	output := f.mustRun("", "admin", "--url", balancer.URL, "--retry-timeout=1m", "accept-data-loss", "--yes")
	assert.True(t, isResponseLost.Load())
	assert.Contains(t, output, "have lost their data")
	assert.NotContains(t, output, "No partition has stopped")
	assert.Contains(t, f.mustRun("", "admin", "accept-data-loss", "--retry-timeout=1m", "--yes"), "An earlier command has accepted a loss")
}

func TestLateAssertionCoversNoLaterStart(t *testing.T) {
	f := startAdminFixture(t, 3)
	deliverNodeAssertion := f.recordAdminRequest(true, "assert-disk-current", "2")
	f.Isolate(1)
	f.Isolate(2)
	for index := range 3 {
		f.Stop(index)
	}
	f.Heal()
	f.Restart(0)
	f.Restart(1)
	deliverClusterAssertion := f.recordAdminRequest(false, "assert-disk-current")
	f.Restart(1)
	assert.Equal(t, http.StatusConflict, deliverNodeAssertion())
	assert.Equal(t, http.StatusConflict, deliverClusterAssertion())
	assert.Contains(t, f.mustRun("", "admin", "assert-disk-current", "--retry-timeout=1m"), "All partitions are available")
}

func TestRecoveryCommandsPassASilentNodeBehindALoadBalancer(t *testing.T) {
	for _, arguments := range [][]string{{"accept-data-loss", "--yes"}, {"assert-disk-current", "1"}} {
		t.Run(arguments[0], func(t *testing.T) {
			f := startAdminFixture(t, 1)
			target, err := url.Parse(f.URL(0))
			require.NoError(t, err)
			var changeCount atomic.Int64
			balancer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body) // Only a cancelled request fails here.
				if bytes.Contains(body, []byte("start_ids")) && changeCount.Add(1) == 1 {
					assert.Never(t, func() bool { return changeCount.Load() > 1 }, time.Second, 10*time.Millisecond, "concurrent copies")
					<-request.Context().Done()
					return
				}
				request.Body = io.NopCloser(bytes.NewReader(body))
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
			}))
			defer balancer.Close()
			f.mustRun("", append([]string{"admin", "--url", balancer.URL}, arguments...)...)
			assert.Greater(t, changeCount.Load(), int64(1))
		})
	}
}
