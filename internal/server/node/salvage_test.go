package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/datadir"
)

// buildRandomText returns at least size characters, which compression leaves as literals.
func buildRandomText(size int) string {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return text.String()
}

// flipPayloadBit damages the block of a stopped node that holds the middle of payload.
func flipPayloadBit(t *testing.T, directory, payload string) {
	paths, err := filepath.Glob(filepath.Join(directory, "db", "*.sst"))
	require.NoError(t, err)
	isFound := false
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for start := len(payload) / 2; start < len(payload)/2+256; start += 16 {
			if offset := bytes.Index(data, []byte(payload[start:start+16])); offset >= 0 {
				data[offset], isFound = data[offset]^1, true
				require.NoError(t, os.WriteFile(path, data, 0o600))
				break
			}
		}
	}
	require.True(t, isFound, "no table holds the payload")
}

func waitUntilStopped(c *testcluster.Cluster, index int) {
	c.WaitUntil(func(ctx context.Context) error {
		select {
		case <-c.Node(index).Done():
			return nil
		default:
			return errors.Join(fmt.Errorf("node %d still runs", index+1), c.Node(index).Maintenance.VerifyReplicas(ctx))
		}
	})
}

func TestRepairOfAFileKeepsTheReplicasThatAreDamagedOnAnotherNode(t *testing.T) {
	t.Parallel()
	const partitionCount, firstDamaged, secondDamaged = 8, 2, 5
	c := testcluster.Start(t, testcluster.Options{PartitionCount: partitionCount})
	storeIDs, payloads := map[uint64]string{}, map[uint64]string{}
	for index := 0; len(storeIDs) < partitionCount; index++ {
		storeID := fmt.Sprint("store-", index)
		storeIDs[c.Node(0).Cluster.DescribeStore(t.Context(), storeID).Partition] = storeID
	}
	for partition, storeID := range storeIDs {
		payloads[partition] = buildRandomText(100 << 10)
		record := eventlog.NewRecord(&eventlog.Event{ClientID: "writer", ID: "first", Type: "note", Data: []byte(`"` + payloads[partition] + `"`)})
		c.WaitUntil(func(ctx context.Context) error {
			result, err := c.Node(0).Backend.StartAppend(ctx, storeID, sequencer.AppendRequest{Records: record.Bytes})()
			if err == nil && result.Status != sequencer.AppendCommitted && result.Status != sequencer.AppendDuplicate {
				return fmt.Errorf("append has status %d: %s", result.Status, result.Message)
			}
			return err
		})
		readAgreedLog(t, c, storeID, 0, 1, 2)
	}
	// A restart writes the events to tables.
	for _, index := range []int{1, 2} {
		c.Restart(index)
		c.WaitUntilReady()
	}
	c.Stop(1)
	c.Stop(2)
	flipPayloadBit(t, c.DataDirectory(1), payloads[firstDamaged])
	flipPayloadBit(t, c.DataDirectory(2), payloads[secondDamaged])
	c.Restart(1)
	c.Restart(2)
	require.ErrorIs(t, c.Node(1).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
	waitUntilStopped(c, 1)
	require.ErrorIs(t, c.TryStop(1), datadir.ErrRestartNeeded)

	// No peer can refill node 2, so it has only what the repair has kept.
	c.Cut(0, 1)
	c.Cut(2, 1)
	c.Restart(1)
	require.DirExists(t, filepath.Join(c.DataDirectory(1), "db.damaged"))
	kept, err := c.Node(1).Status.DescribeReplica(t.Context(), storeIDs[secondDamaged])
	require.NoError(t, err)
	require.EqualValues(t, 1, kept.HeadSeq)
	// A snapshot may have replaced a damaged replica before the stop.
	for _, storeID := range storeIDs {
		if replica, err := c.Node(1).Status.DescribeReplica(t.Context(), storeID); !errors.Is(err, backend.ErrNoReplica) {
			require.NoError(t, err)
			require.EqualValues(t, 1, replica.HeadSeq, "an empty replica would not count as lost")
		}
	}

	c.Heal()
	waitUntilStopped(c, 2)
	require.ErrorIs(t, c.TryStop(2), datadir.ErrRestartNeeded)
	c.Restart(2)
	c.WaitUntilReady()
	for _, storeID := range storeIDs {
		require.Equal(t, []string{"first"}, readAgreedLog(t, c, storeID, 0, 1, 2))
	}
}

func TestNodeAnswersProbesWhileItCopiesItsReplicas(t *testing.T) {
	t.Parallel()
	var c *testcluster.Cluster
	statuses := map[string]int{}
	sendProbes := sync.OnceFunc(func() {
		client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
		for _, path := range []string{"/healthz", "/readyz", "/v1/stores/crew/head"} {
			if response, err := client.Get(c.URL(1) + path); err == nil {
				statuses[path] = response.StatusCode
				response.Body.Close()
			} else if errors.Is(err, io.EOF) {
				statuses[path] = 0
			}
		}
	})
	c, writes := startWrittenCluster(t, testcluster.Options{Configure: func(config *node.Config) {
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "db.salvage") {
				sendProbes()
			}
			return nil
		}))
	}})
	c.Stop(1)
	require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(1), "DAMAGED"), []byte("the repair keeps the intact replicas"), 0o600))
	c.Restart(1)
	require.Equal(t, map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable, "/v1/stores/crew/head": http.StatusServiceUnavailable}, statuses)
	c.WaitUntilReady()
	writes.verify(t, c, 1, 0, 2)
}

func TestFullDiskErrorNamesTheDamagedCopy(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"db.damaged", "db.damaged.1"} {
		var isFull atomic.Bool
		c := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
			config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
					return syscall.ENOSPC
				}
				return nil
			}))
		}})
		require.NoError(t, os.Mkdir(filepath.Join(c.DataDirectory(0), name), 0o700))
		isFull.Store(true)
		record := eventlog.NewRecord(&eventlog.Event{ClientID: "writer", ID: "first", Type: "note", Data: []byte("1")})
		_, err := c.Node(0).Backend.StartAppend(t.Context(), "crew", sequencer.AppendRequest{Records: record.Bytes})()
		require.Error(t, err)
		<-c.Node(0).Done()
		require.ErrorContains(t, c.TryStop(0), name+" ")
	}
}

func TestInterruptedRepairKeepsTheIntactReplicas(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{
		"db.salvage": errorfs.OpRename, "db": errorfs.OpRename, "DAMAGED": errorfs.OpRemoveAll, "db.repaired": errorfs.OpRename,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasFailed atomic.Bool
			errKilled := errors.New("the process is killed")
			c, writes := startWrittenCluster(t, testcluster.Options{Configure: func(config *node.Config) {
				config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == kind && filepath.Base(operation.Path) == name && !hasFailed.Swap(true) {
						return errKilled
					}
					return nil
				}))
			}})
			eventCount := len(readAgreedLog(t, c, "store-0", 0, 1, 2))
			require.Positive(t, eventCount)
			c.Stop(1)
			require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(1), "DAMAGED"), []byte("the repair keeps the intact replicas"), 0o600))
			require.ErrorIs(t, c.TryRestart(1), errKilled)

			// No peer can refill node 2, so it has only what the repair has kept.
			c.Cut(0, 1)
			c.Cut(2, 1)
			c.Restart(1)
			kept, err := c.Node(1).Status.DescribeReplica(t.Context(), "store-0")
			require.NoError(t, err)
			require.GreaterOrEqual(t, kept.HeadSeq, uint64(eventCount))
			require.DirExists(t, filepath.Join(c.DataDirectory(1), "db.damaged"))
			c.Heal()
			c.WaitUntilReady()
			writes.verify(t, c, 1, 0, 2)
		})
	}
}
