package httpapi_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func decodeBlock(t *testing.T, response reply) eventlog.Block {
	t.Helper()
	require.Equal(t, http.StatusOK, response.status, response.body)
	block, err := apiwire.ReadBlock(bufio.NewReader(strings.NewReader(response.body)), eventlog.MaxPlainSize)
	require.NoError(t, err)
	return block
}

func TestCompressedTailHasNoPermanentURL(t *testing.T) {
	f := startFixture(t, 1, func(config *node.Config) { config.Storage.CheckpointInterval = 100 * time.Millisecond })
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", Events: generateEvents(100)})
	require.NoError(t, err)
	var tail eventlog.Block
	f.WaitUntil(func(context.Context) error {
		if tail = decodeBlock(t, f.send(http.MethodGet, "/v1/stores/crew/next-block?local=true", "")); !tail.IsCompressed {
			return fmt.Errorf("the tail of %d bytes is not compressed", tail.PlainSize)
		}
		return nil
	})
	assert.Equal(t, tail.End, decodeBlock(t, f.send(http.MethodGet, "/v1/stores/crew/next-block", "")).End)
	f.requireError(f.send(http.MethodGet, "/v1/stores/crew/blocks/"+tail.End.String(), ""), http.StatusNotFound, apiwire.CodeNotFound)
}

func TestEveryNodeServesABlockThatOneReplicaHasSealed(t *testing.T) {
	f := startFaultFreeFixture(t, 5, func(config *node.Config) {
		config.ReplicaCount = 5
		config.Storage.CheckpointInterval, config.Storage.ActivePeriod = 100*time.Millisecond, 100*time.Millisecond
		if config.NodeID == 1 {
			// This replica does not seal during the test.
			config.Storage.BlockSize = 16 * eventlog.TargetBlockSize
		}
	})
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", Events: generateEvents(1000)})
	require.NoError(t, err)
	var location string
	f.WaitUntil(func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.URL(1)+"/v1/stores/crew/next-block", nil)
		require.NoError(t, err)
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		if location = response.Header.Get("Location"); location == "" {
			return fmt.Errorf("status is %d, expected a redirect", response.StatusCode)
		}
		return nil
	})
	assert.Equal(t, 1000, decodeBlock(t, f.send(http.MethodGet, "/v1/stores/crew/"+location, "")).EventCount())
}

// A crash of all replicas can undo the sealing of a block whose URL a client already has.
func TestCompleteBlockHasItsPermanentURLBeforeAnyReplicaSealsIt(t *testing.T) {
	f := startFaultFreeFixture(t, 2, func(config *node.Config) {
		config.ReplicaCount = 1
		config.Storage.CheckpointInterval, config.Storage.ActivePeriod = 1000*time.Hour, time.Hour
	})
	_, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: "c", Events: generateEvents(1000)})
	require.NoError(t, err)
	head, err := f.client.ReadHead(f.ctx, storeID)
	require.NoError(t, err)
	for nodeIndex := range 2 {
		request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, f.URL(nodeIndex)+"/v1/stores/crew/blocks/"+head.String(), nil)
		require.NoError(t, err)
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusOK, response.StatusCode, "node index %d", nodeIndex)
	}
}

func TestRedirectKeepsTheStoreAndTheToken(t *testing.T) {
	f := startAuthenticatedFixture(t)
	f.fillStore(1200)
	token := mintToken(t, authConfig, auth.MaxURLTokenLifetime, auth.Permissions{Rules: []auth.Rule{{Right: auth.Read, Store: storeID}}})
	redirect := f.send(http.MethodGet, "/v1/stores/-/next-block?after_seq=3&store_id=crew&access_token="+token, "")
	require.Equal(t, http.StatusTemporaryRedirect, redirect.status)
	assert.Zero(t, decodeBlock(t, f.send(http.MethodGet, "/v1/stores/-/"+redirect.header.Get("Location"), "")).Start.Seq)
}

func TestEveryReadOfADeletedStoreFails(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.Equal(t, http.StatusOK, f.push("c", 0, "a").status)
	head, err := f.client.ReadHead(f.ctx, storeID)
	require.NoError(t, err)
	require.NoError(t, f.Node(0).Backend.DeleteStore(f.ctx, storeID))
	for _, resource := range []string{"events", "head", "stream", "blocks", "next-block", "blocks/" + head.String(), "snapshots/1", "marks"} {
		f.requireError(f.send(http.MethodGet, "/v1/stores/crew/"+resource, ""), http.StatusGone, wire.CodeStoreDeleted)
	}
}
