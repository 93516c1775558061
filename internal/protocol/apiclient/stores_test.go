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

// pausedNodeBalancer answers the first of each period requests.
type pausedNodeBalancer struct {
	period                  int64
	requestCount, pollCount atomic.Int64
}

func (b *pausedNodeBalancer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Has("wait_ms") {
		b.pollCount.Add(1)
	}
	if b.requestCount.Add(1)%b.period != 1 {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	body := fmt.Sprintf(`{"cursor": "%sx"}`, request.URL.Query().Get("cursor"))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestChangeFeedContinuesBehindABalancerWithAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		balancer := &pausedNodeBalancer{period: 4}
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

func TestFollowerEndsOnlyAfterALongSeriesOfSilentRequests(t *testing.T) {
	for silentCount, isExpectedToEnd := range map[int64]bool{extendedCopyCount - 1: false, 2 * extendedCopyCount: true} {
		synctest.Test(t, func(t *testing.T) {
			transport := &pausedNodeBalancer{period: silentCount + 1}
			client, err := New(Config{URLs: []string{"http://balancer.test"}, HTTPClient: &http.Client{Transport: transport}, HedgePolicy: HedgeExtended})
			require.NoError(t, err)
			var page apiwire.StorePage
			for page, err = range client.ReadStorePages(t.Context(), apiwire.StoreChangesPath, apiwire.StoreQuery{}, true) {
				if page.Cursor == "xxx" {
					break
				}
			}
			require.Equal(t, isExpectedToEnd, err != nil, "%d silent requests: %v", silentCount, err)
		})
	}
}
