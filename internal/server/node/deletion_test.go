package node_test

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/adminapi"
)

// The test is not parallel, because its compression would starve the others under the race detector.
func TestDeletionEndsADownloadOfCachedBlocks(t *testing.T) {
	// The log fits the cache, but not the socket buffers.
	const eventCount, randomSize = 48, 256 << 10
	c := testcluster.Start(t, testcluster.Options{NodeCount: 2, PartitionCount: 1, IsInMemory: true, Configure: func(config *node.Config) { config.MemoryBudget = 2 << 30 }})
	client, err := apiclient.New(apiclient.Config{URLs: c.URLs()[:1]})
	require.NoError(t, err)
	importer, err := client.NewImporter(t.Context(), testStoreID, 0)
	require.NoError(t, err)
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, randomSize)
	for counter := range eventCount {
		_, _ = random.Read(data) // It never fails.
		require.NoError(t, importer.Add(&eventlog.Event{ClientID: "device", ID: fmt.Sprint(counter), Type: "noted", Data: []byte(`"` + hex.EncodeToString(data) + `"`)}))
	}
	_, err = importer.Close()
	require.NoError(t, err)

	smallBufferClient := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(128 << 10)
	}}}
	downloadLog := func(afterFirstBlock func()) (endSeq uint64) {
		response, err := smallBufferClient.Get(c.URL(1) + apiclient.FormatStorePath(testStoreID, "blocks"))
		require.NoError(t, err)
		defer response.Body.Close()
		for source := bufio.NewReader(response.Body); ; {
			block, err := apiwire.ReadBlock(source, eventlog.MaxPlainSize)
			if err != nil {
				return endSeq
			}
			if endSeq = block.End.Seq; block.Start.Seq == 0 {
				afterFirstBlock()
			}
		}
	}
	require.EqualValues(t, eventCount, downloadLog(func() {}))
	endSeq := downloadLog(func() {
		require.NoError(t, client.CallJSON(t.Context(), http.MethodPost, apiwire.AdminPrefix+"delete-store", adminapi.StoreDeletion{StoreID: testStoreID}, nil))
		c.WaitUntil(func(ctx context.Context) error {
			if _, err := c.Node(1).Backend.ReadLocalHistory(ctx, testStoreID); err == nil {
				return errors.New("node 2 has not applied the deletion")
			}
			return nil
		})
	})
	require.Less(t, endSeq, uint64(eventCount))
}

// The stopped replica would otherwise keep the entries in the Raft logs of the others.
func TestDeletedStoreLeavesTheFilesWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	c, payload := testcluster.Start(t, testcluster.Options{PartitionCount: 1}), buildRandomText(26)
	c.Stop(2)
	c.WaitUntil(func(ctx context.Context) error {
		if response := pushOverHTTP(ctx, c, "deleted", "first", payload); !strings.HasPrefix(response, "200 ") {
			return errors.New(response)
		}
		return nil
	})
	findPayload := func(context.Context) error {
		for index := range 2 {
			paths, _ := filepath.Glob(filepath.Join(c.DataDirectory(index), "db", "*"))
			for _, path := range paths {
				if content, _ := os.ReadFile(path); strings.Contains(string(content), payload) {
					return fmt.Errorf("%s has the payload", path)
				}
			}
		}
		return nil
	}
	require.Error(t, findPayload(t.Context()))
	c.WaitUntil(func(ctx context.Context) error { return c.Node(0).Backend.DeleteStore(ctx, "deleted") })
	require.Eventually(t, func() bool { return findPayload(t.Context()) == nil }, 2*time.Minute, 250*time.Millisecond)
}
