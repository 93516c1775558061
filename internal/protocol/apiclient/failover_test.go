package apiclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestUntrustedCertificateIsFinalOnlyOnEveryAddress(t *testing.T) {
	untrusted := httptest.NewTLSServer(respondWith(http.StatusOK, "{}"))
	defer untrusted.Close()
	client := newTestClient(t, Config{URLs: []string{untrusted.URL}}, respondWith(http.StatusOK, "{}"))
	require.NoError(t, client.CallJSON(t.Context(), http.MethodGet, "/", nil, nil))

	client = newTestClient(t, Config{URLs: []string{untrusted.URL, untrusted.URL}, RetryTimeout: -1})
	require.ErrorContains(t, client.CallJSON(t.Context(), http.MethodGet, "/", nil, nil), "certificate")
}

func TestRefusedTokenIsTriedOnAnotherNode(t *testing.T) {
	refuse := respondWith(http.StatusUnauthorized, `{"error":{"code":"unauthenticated"}}`)
	require.NoError(t, newTestClient(t, Config{}, refuse, respondWith(http.StatusOK, "{}")).CallJSON(t.Context(), http.MethodGet, "/", nil, nil))

	for _, other := range []http.HandlerFunc{refuse, respondWith(http.StatusBadGateway, "")} {
		err := newTestClient(t, Config{RetryTimeout: -1}, refuse, other).CallJSON(t.Context(), http.MethodGet, "/", nil, nil)
		assert.True(t, apiwire.HasCode(err, wire.CodeUnauthenticated), "error is %v", err)
	}
}

func TestRedirectNeverLeavesTLS(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		t.Error("a request arrived without TLS")
		fmt.Fprint(response, "{}")
	}))
	defer plain.Close()
	secure := httptest.NewTLSServer(http.RedirectHandler(plain.URL, http.StatusTemporaryRedirect))
	defer secure.Close()
	client := newTestClient(t, Config{URLs: []string{secure.URL}, HTTPClient: secure.Client(), RetryTimeout: time.Nanosecond})
	require.ErrorContains(t, client.CallJSON(t.Context(), http.MethodGet, "/", nil, nil), "refused a redirect from https")
}

func TestReadPassesASilentNodeBehindALoadBalancer(t *testing.T) {
	var requestCount atomic.Int64
	client := newTestClient(t, Config{SilenceTimeout: time.Hour}, func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); requestCount.Add(1) <= 2 {
			<-request.Context().Done()
		}
		response.Header().Set("Content-Type", "test/message")
	})
	require.NoError(t, client.ReadMessage(t.Context(), "/", "test/message", &wire.Block{}, &wire.Block{}))
}

func TestAnyRequestIsHedgedAfterASilentAttemptOnOneAddress(t *testing.T) {
	var requestCount atomic.Int64
	client := newTestClient(t, Config{SilenceTimeout: 2 * time.Second, RetryTimeout: 4 * time.Second}, func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); requestCount.Add(1) <= 2 {
			<-request.Context().Done()
		}
		response.Header().Set("Content-Type", "test/message")
	})
	require.NoError(t, client.CallMessage(t.Context(), "/", "test/message", &wire.Block{}, &wire.Block{}))
}

func TestSlowResponseDoesNotReduceTheCopiesOfALaterRequest(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	config := Config{HedgePolicy: HedgeAlways, SilenceTimeout: 5 * minHedgeDelay, RetryTimeout: 6 * minHedgeDelay}
	client := newTestClient(t, config, func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= maxHedgeCount {
			holdRequest(response, request)
		}
		fmt.Fprint(response, "{}")
	})
	// With this delay, each attempt is silent before its second copy is due.
	client.responseDelay.addSample(2 * minHedgeDelay)
	require.NoError(t, client.CallJSON(t.Context(), http.MethodGet, "/", nil, nil))
}

func TestHedgeNeverSendsBoundedSequentialCopies(t *testing.T) {
	t.Parallel()
	var retryCount int
	var requestCount atomic.Int64
	config := Config{HedgePolicy: HedgeNever, SilenceTimeout: 2 * minHedgeDelay, RetryTimeout: time.Millisecond, OnRetry: func(error) { retryCount++ }}
	client := newTestClient(t, config, func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		holdRequest(response, request)
	})
	require.ErrorContains(t, client.CallJSON(t.Context(), http.MethodPost, "/", struct{}{}, nil), "silent")
	assert.Equal(t, maxHedgeCount, retryCount)
	assert.LessOrEqual(t, requestCount.Load(), int64(maxHedgeCount+1))
}

// callWithLargeBody returns the number of uploads, of which the first silentCount get no response.
func callWithLargeBody(t *testing.T, silentCount int64, serveProbe http.HandlerFunc) (int64, error) {
	var uploadCount, activeCount atomic.Int64
	const silenceTimeout = time.Second
	client := newTestClient(t, Config{SilenceTimeout: silenceTimeout, RetryTimeout: 2 * silenceTimeout}, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			serveProbe(response, request)
			return
		}
		// The handler of the previous attempt may not have noticed its end yet.
		assert.LessOrEqual(t, activeCount.Add(1), int64(2), "concurrent uploads")
		defer activeCount.Add(-1)
		if uploadCount.Add(1) <= silentCount {
			holdRequest(response, request)
		}
		fmt.Fprint(response, "{}")
	})
	err := client.CallJSON(t.Context(), http.MethodPost, "/", make([]byte, 64<<10), nil)
	return uploadCount.Load(), err
}

func TestLargeUploadPassesASilentNodeWithoutConcurrentCopies(t *testing.T) {
	t.Parallel()
	_, err := callWithLargeBody(t, 4, respondWith(http.StatusOK, "ok"))
	require.NoError(t, err)
}

func TestSilentUploadsAreBounded(t *testing.T) {
	t.Parallel()
	uploadCount, err := callWithLargeBody(t, 100, holdRequest)
	require.ErrorContains(t, err, "no progress after 2 attempts")
	assert.EqualValues(t, 1, uploadCount)

	_, err = callWithLargeBody(t, 100, respondWith(http.StatusOK, "ok"))
	require.ErrorContains(t, err, "no progress")
}

func TestRetryTimeoutStartsAtTheFirstFailedCopy(t *testing.T) {
	t.Parallel()
	// The third copy starts 3*minHedgeDelay after the first, so it fails after the retry timeout.
	config := Config{HedgePolicy: HedgeAlways, SilenceTimeout: time.Hour, RetryTimeout: minHedgeDelay}
	client := newTestClient(t, config, func(response http.ResponseWriter, _ *http.Request) {
		time.Sleep(5 * minHedgeDelay)
		response.WriteHeader(http.StatusServiceUnavailable)
	})
	require.ErrorContains(t, client.CallJSON(t.Context(), http.MethodGet, "/", nil, nil), "no progress after 1 attempts")
}
