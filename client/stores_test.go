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
