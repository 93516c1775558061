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
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A restore from before a store's first event leaves a cluster like this one.
func TestExportNamesAStoreThatTheClusterLacks(t *testing.T) {
	nodes := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	cluster, err := client.NewCluster(client.Server{URLs: nodes.URLs()})
	require.NoError(t, err)
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()

	for _, err = range cluster.Export(ctx, client.ExportOptions{StoreCursors: map[string]string{"lost": eventlog.Cursor{Seq: 1, Hash: 1}.String()}}) {
		if err != nil {
			break
		}
	}
	var failure *client.ExportError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, "lost", failure.StoreID)
}

// startReplacedCluster returns the address of a cluster. After replaceCluster, another one answers there, and no request fails.
func startReplacedCluster(t *testing.T, eventsBefore, eventsAfter []client.Event) (_ client.Server, replaceCluster func()) {
	var target atomic.Pointer[url.URL]
	startTarget := func(events []client.Event) *url.URL {
		urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs()
		if len(events) > 0 {
			confirm(t, openStore(t, urls, client.Options{StoreID: "orders"}), events...)
		}
		parsed, err := url.Parse(urls[0])
		require.NoError(t, err)
		return parsed
	}
	before, after := startTarget(eventsBefore), startTarget(eventsAfter)
	target.Store(before)
	address := startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		httputil.NewSingleHostReverseProxy(target.Load()).ServeHTTP(response, request)
	}))
	return client.Server{URLs: []string{address}}, func() {
		target.Store(after)
		// The change ends the request that waits at the former cluster.
		confirm(t, openStore(t, []string{before.String()}, client.Options{StoreID: "other"}), newNotes(1)...)
	}
}

func TestRunningExportNamesAStoreWithAnotherHistory(t *testing.T) {
	for name, eventsAfter := range map[string][]client.Event{"equal head": newNotes(2), "missing store": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, replaceCluster := startReplacedCluster(t, newNotes(2), eventsAfter)
			cluster, err := client.NewCluster(server)
			require.NoError(t, err)
			defer cluster.Close()
			var batch client.ExportBatch
			for batch, err = range cluster.Export(newContext(t), client.ExportOptions{}) {
				if err == nil && batch.Stores[0].StoreID == "orders" {
					replaceCluster()
				}
			}
			var failure *client.ExportError
			require.ErrorAs(t, err, &failure)
			require.Equal(t, "orders", failure.StoreID)
		})
	}
}
