package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAssertionReportsItsReplicasAfterALostResponse(t *testing.T) {
	f := startAdminFixture(t, 3)
	f.Isolate(1)
	f.Isolate(2)
	for index := range 3 {
		f.Stop(index)
	}
	f.Heal()
	f.Restart(0)
	f.Restart(1)
	target, err := url.Parse(f.URL(0))
	require.NoError(t, err)
	var isResponseLost atomic.Bool
	upstream := httputil.NewSingleHostReverseProxy(target)
	upstream.ModifyResponse = func(received *http.Response) error {
		if received.Request.Method == http.MethodPost && received.StatusCode == http.StatusOK && !isResponseLost.Swap(true) {
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	balancer := httptest.NewServer(upstream)
	defer balancer.Close()
	output := f.mustRun("", "admin", "--url", balancer.URL, "--retry-timeout=1m", "assert-disk-current", "1")
	assert.True(t, isResponseLost.Load())
	assert.Regexp(t, "^[12] replicas on node 1 ", output)
}
