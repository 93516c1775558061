package client_test

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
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

func TestListStoresYieldsEachStoreWithThePrefixOnceAndEnds(t *testing.T) {
	urls := startCluster(t).URLs()
	for _, storeID := range []string{"crew/1", "crew/2", "depot"} {
		confirm(t, openStore(t, urls, client.Options{StoreID: storeID}), newNotes(1)...)
	}
	cluster, err := client.NewCluster(client.Server{URLs: urls})
	require.NoError(t, err)
	defer cluster.Close()
	var storeIDs []string
	for page, err := range cluster.ListStores(newContext(t), client.StoreListOptions{Prefix: "crew/"}) {
		require.NoError(t, err)
		for _, store := range page.Stores {
			storeIDs = append(storeIDs, store.StoreID)
		}
	}
	require.ElementsMatch(t, []string{"crew/1", "crew/2"}, storeIDs)
}

// startRejectingProxy returns a server with one event. It rejects the token of each request that isRejected selects.
func startRejectingProxy(t *testing.T, isRejected func(*http.Request) bool) client.Server {
	urls := startCluster(t).URLs()
	confirm(t, openStore(t, urls, client.Options{StoreID: "crew"}), newNotes(1)...)
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	address := startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isRejected(request) {
			response.Header().Set(apiwire.NodeHeader, "1")
			http.Error(response, `{"error":{"code":"unauthenticated","message":"the token has expired"}}`, http.StatusUnauthorized)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
		}
	}))
	return client.Server{URLs: []string{address}, Token: func(context.Context) (string, error) { return "fixed", nil }}
}

func TestExportEndsOnlyIfItsTokensStayRejected(t *testing.T) {
	for _, path := range []string{apiwire.StoreChangesPath, apiwire.BatchReadPath} {
		t.Run(path, func(t *testing.T) {
			var isLasting atomic.Bool
			var requestCount atomic.Int64
			cluster, err := client.NewCluster(startRejectingProxy(t, func(request *http.Request) bool {
				return request.URL.Path == path && (requestCount.Add(1) == 1 || isLasting.Load())
			}))
			require.NoError(t, err)
			defer cluster.Close()
			readFirstError := func() (err error) {
				for _, err = range cluster.Export(newContext(t), client.ExportOptions{}) {
					break
				}
				return err
			}
			require.NoError(t, readFirstError())
			isLasting.Store(true)
			var failure *client.ServerError
			require.ErrorAs(t, readFirstError(), &failure)
			require.Equal(t, wire.CodeUnauthenticated, failure.Code)
		})
	}
}
