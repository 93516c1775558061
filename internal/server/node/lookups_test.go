package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
)

const coldEventCount = 30_000

func appendClaim(records []byte, eventID string, jobNumber int) []byte {
	return eventlog.AppendRecord(records, &eventlog.Event{
		ClientID: "device", ID: eventID, Type: "claimed", ConflictKeys: eventlog.Scope{fmt.Sprint("job/", jobNumber)},
		Data: fmt.Appendf(nil, "%300q", rand.Text()),
	})
}

// startColdCluster returns a restarted cluster whose tables hold a store. Its event N claims job N.
func startColdCluster(t *testing.T, fileSystem vfs.FS) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.MemoryBudget, config.FileSystem = node.MinMemoryBudget, fileSystem
	}})
	var records []byte
	for seq := 1; seq <= coldEventCount; seq++ {
		if records = appendClaim(records, fmt.Sprint("claim-", seq), seq); seq%1000 == 0 {
			submitAppend(c, sequencer.AppendRequest{Records: records, BaseSeq: uint64(seq - 1000)})
			records = nil
		}
	}
	for index := range 3 {
		c.Stop(index)
		c.Restart(index)
	}
	c.WaitUntilReady()
	return c
}

// submitAppend retries until request has a result other than AppendUnavailable.
func submitAppend(c *testcluster.Cluster, request sequencer.AppendRequest) (result sequencer.AppendResult) {
	c.WaitUntil(func(ctx context.Context) (err error) {
		if result, err = c.Node(0).Backend.StartAppend(ctx, testStoreID, request)(); result.Status == sequencer.AppendUnavailable {
			err = fmt.Errorf("append is unavailable: %s", result.Message)
		}
		return err
	})
	return result
}

func TestOldBaseConflictsOnlyByItsKeys(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t, vfs.Default)
	for index, claim := range []struct {
		jobNumber   int
		baseSeq     uint64
		hasConflict bool
	}{{0, 0, false}, {7, 6, true}, {7, 7, false}, {coldEventCount, 0, true}} {
		result := submitAppend(c, sequencer.AppendRequest{Records: appendClaim(nil, fmt.Sprint("late-", index), claim.jobNumber), BaseSeq: claim.baseSeq})
		require.Equal(t, claim.hasConflict, result.Status == sequencer.AppendServerAhead, "%+v", claim)
	}
}

// All stores share one partition, and the stall is longer than an election timeout.
func TestStalledReadDelaysNoOtherStore(t *testing.T) {
	t.Parallel()
	const stallDuration = 2 * time.Second
	var isArmed atomic.Bool
	started, resumed := make(chan struct{}), make(chan struct{})
	resumeRead := sync.OnceFunc(func() { close(resumed) })
	defer resumeRead()
	c := startColdCluster(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed.Load() && isFileRead(operation) && bytes.Contains(debug.Stack(), []byte("RunLookup")) && isArmed.Swap(false) {
			close(started)
			<-resumed
		}
		return nil
	})))
	counter := 0
	writeNeighbor := func(ctx context.Context) error {
		counter++
		_, _, err := tryAppend(ctx, c.Node(0), "neighbor", fmt.Sprint("p.", counter))
		return err
	}
	c.WaitUntil(writeNeighbor)
	isArmed.Store(true)
	wait := c.Node(0).Backend.StartAppend(t.Context(), testStoreID, sequencer.AppendRequest{Records: appendClaim(nil, "claim-5", 5)})
	select {
	case <-started:
	case <-time.After(testcluster.Timeout):
		t.Fatal("the lookup has read no file")
	}
	for start := time.Now(); time.Since(start) < stallDuration; {
		require.NoError(t, writeNeighbor(t.Context()))
	}
	resumeRead()
	result, err := wait()
	require.NoError(t, err, "the leader changed")
	require.Equal(t, []sequencer.Duplicate{{Outcome: eventlog.Outcome{Seq: 5}}}, result.Duplicates)
}
