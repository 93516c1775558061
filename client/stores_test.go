package client_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestFeedOutlastsANodeWithoutItsPath(t *testing.T) {
	urls := startCluster(t).URLs()
	confirm(t, openStore(t, urls, client.Options{}), newNotes(1)...)
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	var requestCount atomic.Int64
	cluster, err := client.NewCluster(client.Server{URLs: []string{startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= 2 {
			response.Header().Set("Cache-Control", "no-store")
			http.Error(response, `{"error":{"code":"not_found","message":"no endpoint has the path"}}`, http.StatusNotFound)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
		}
	}))}})
	require.NoError(t, err)
	defer cluster.Close()
	for page, err := range cluster.WatchStores(newContext(t), client.StoreListOptions{}) {
		require.NoError(t, err)
		if len(page.Stores) > 0 {
			break
		}
	}
}
