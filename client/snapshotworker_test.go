package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wistera/lineal/client"
)

func TestSnapshotWorkerReportsAFeedThatMakesNoProgress(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusRequestURITooLong)
	}))
	t.Cleanup(proxy.Close)
	failures := make(chan error, 100)
	startWorker(t, client.Server{URLs: []string{proxy.URL}}, client.SnapshotWorkerOptions{Reduce: reduceSlots, OnError: func(storeID string, err error) {
		assert.Empty(t, storeID)
		failures <- err
	}})
	assert.ErrorContains(t, receiveValue(t, failures), "414")
}

func TestSnapshotWorkerPublishesAgainForAnotherHistoryOfEqualLength(t *testing.T) {
	t.Parallel()
	server, replaceCluster := startReplacedCluster(t, newNotes(minTestBacklog), newNotes(minTestBacklog))
	published := make(chan client.PublishedSnapshot, 2)
	startWorker(t, server, client.SnapshotWorkerOptions{Reduce: reduce, OnPublished: func(snapshot client.PublishedSnapshot) { published <- snapshot }})
	former := receiveValue(t, published)
	replaceCluster()
	assert.NotEqual(t, former.Cursor, receiveValue(t, published).Cursor)
}
