package apiclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// pausedNodeBalancer answers only every fourth request.
type pausedNodeBalancer struct{ requestCount, pollCount atomic.Int64 }

func (b *pausedNodeBalancer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Has("wait_ms") {
		b.pollCount.Add(1)
	}
	if b.requestCount.Add(1)%4 != 1 {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	body := fmt.Sprintf(`{"cursor": "%sx"}`, request.URL.Query().Get("cursor"))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestChangeFeedContinuesBehindABalancerWithAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		balancer := &pausedNodeBalancer{}
		client, err := New(Config{URLs: []string{"http://balancer.test"}, HTTPClient: &http.Client{Transport: balancer}, RetryTimeout: 30 * time.Second})
		require.NoError(t, err)
		pageCount := 0
		for page, err := range client.ReadStorePages(t.Context(), apiwire.StoreChangesPath, apiwire.StoreQuery{}, true) {
			require.NoError(t, err)
			pageCount++
			require.Equal(t, strings.Repeat("x", pageCount), page.Cursor)
			if pageCount == 5 {
				break
			}
		}
		require.EqualValues(t, 4, balancer.pollCount.Load())
	})
}
