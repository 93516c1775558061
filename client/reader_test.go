package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestBoundedStreamKeepsItsEndAfterAnOutage(t *testing.T) {
	for _, types := range [][]string{nil, {"note"}} {
		t.Run(fmt.Sprint(types), func(t *testing.T) {
			urls := startCluster(t).URLs()
			writer := openStore(t, urls, client.Options{})
			confirm(t, writer, newNotes(3)...)
			target, err := url.Parse(urls[0])
			require.NoError(t, err)
			// The first read of events loses its body. A Retry-After beyond the timeout of one read ends its attempts.
			var readCount atomic.Int64
			proxy := httputil.NewSingleHostReverseProxy(target)
			proxy.ModifyResponse = func(response *http.Response) error {
				if path.Base(response.Request.URL.Path) == "head" {
					return nil
				}
				count := readCount.Add(1)
				if count == 1 {
					confirm(t, writer, newNotes(2)...)
				} else if count > 2 {
					return nil
				} else {
					response.StatusCode = http.StatusServiceUnavailable
					response.Header.Set("Retry-After", "6")
				}
				defer response.Body.Close()
				response.Body, response.ContentLength = http.NoBody, 0
				response.Header.Del("Content-Length")
				return nil
			}
			var log timeline
			reader := newReader(t, client.Server{URLs: []string{startServer(t, proxy)}})
			for message, err := range reader.Stream(newContext(t), client.StreamOptions{Filter: client.Filter{Types: types}}) {
				require.NoError(t, err)
				require.NoError(t, log.apply(message))
			}
			require.Len(t, log.confirmed, 3)
		})
	}
}

func TestStreamThatNeedsTheServerEndsAfterAReducerError(t *testing.T) {
	urls := startCluster(t).URLs()
	confirm(t, openStore(t, urls, client.Options{}), newEvent("note", 0), newEvent("malformed", 0))
	device := openStore(t, urls, client.Options{RetainedSize: -1, Reduce: func(_ client.Transaction, event *client.Event) error {
		if event.Type == "malformed" {
			return errors.New("malformed")
		}
		return nil
	}})
	waitForStatus(t, device, func(status client.Status) bool { return status.State == client.StateStopped })
	for _, isLive := range []bool{false, true} {
		for _, err := range device.Stream(newContext(t), client.StreamOptions{IsLive: isLive}) {
			require.ErrorAs(t, err, new(*client.ReducerError))
		}
	}
}
