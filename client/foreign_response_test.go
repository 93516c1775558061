package client_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestResponsesOfProxiesAreTemporaryFailures(t *testing.T) {
	urls := startCluster(t).URLs()
	expected := confirm(t, openStore(t, urls, client.Options{}), newEvent("note", 0))
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	for _, status := range []int{200, 204, 400, 401, 403, 404, 409, 410, 413} {
		for _, body := range []string{"<html>", "null", `{"status":"ok"}`, `{"error":{}}`, `{"error":{"code":"NotFound","message":"no route"}}`, `{"error":{"code":"no_route","message":"no route"}}`} {
			t.Run(fmt.Sprint(status, body), func(t *testing.T) {
				t.Parallel()
				var requestCount atomic.Int64
				server := client.Server{URLs: []string{startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if requestCount.Add(1)%2 == 0 {
						httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
						return
					}
					maps.Copy(response.Header(), nodeLikeHeader)
					response.WriteHeader(status)
					fmt.Fprint(response, body)
				}))}}
				require.Equal(t, []client.LogEvent{expected}, readLog(t, server))
				page, err := newReader(t, server).ReadPage(newContext(t), client.PageOptions{Before: client.Head})
				require.NoError(t, err)
				require.Len(t, page.Messages, 1)
				waitForSeq(t, openStore(t, server.URLs, client.Options{}), expected.Seq)
			})
		}
	}
}

// readPagesBehindGateway reads two pages. The request with the number failedRequest gets an error in a node's form.
func readPagesBehindGateway(t *testing.T, failedRequest int64) {
	target, err := url.Parse(startCluster(t).URLs()[0])
	require.NoError(t, err)
	var requestCount atomic.Int64
	reader := newReader(t, client.Server{URLs: []string{startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == failedRequest {
			maps.Copy(response.Header(), nodeLikeHeader)
			response.WriteHeader(http.StatusNotFound)
			_, _ = response.Write([]byte(`{"error":{"code":"not_found","message":"no route"}}`))
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
		}
	}))}})
	for range 2 {
		_, err := reader.ReadPage(newContext(t), client.PageOptions{})
		require.NoError(t, err)
	}
}

var nodeLikeHeader = http.Header{"Content-Type": {"application/json"}, "Cache-Control": {"no-store"}}

func TestGatewayErrorInANodesFormIsTemporary(t *testing.T) {
	t.Parallel()
	for _, failedRequest := range []int64{1, 2} {
		t.Run(fmt.Sprint(failedRequest), func(t *testing.T) { readPagesBehindGateway(t, failedRequest) })
	}
}
