package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
)

func TestLaggingReplicaOmitsNoMark(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.Replication.RetainedLogSize, config.Replication.TruncationEntryCount, config.Replication.CacheSize = 1, 1, 1
	}})
	appendEvent(c, 0, "small")
	leader := c.FindLeader(testStoreID)
	lagging := (leader + 1) % 3
	c.Stop(lagging)
	// A list of these marks takes about 2 s on the limited link.
	var seqs []uint64
	for range 5 {
		var records []byte
		for range 1000 {
			seqs = append(seqs, 1e18+uint64(len(seqs)))
			records = eventlog.AppendTombstone(records, eventlog.NewMarkKey(seqs[len(seqs)-1]))
		}
		c.WaitUntil(func(ctx context.Context) error {
			result, err := c.Node(leader).Backend.StartAppend(ctx, testStoreID, sequencer.AppendRequest{Records: records})()
			if result.Status == sequencer.AppendUnavailable {
				return fmt.Errorf("append is unavailable: %s", result.Message)
			}
			return err
		})
	}
	// The node needs a Raft snapshot, which does not delay its requests to the leader.
	for index := range 20 {
		appendEvent(c, leader, fmt.Sprint("later-", index))
	}
	c.LimitRate(leader, lagging, 50<<10)
	c.Cut((leader+2)%3, lagging)
	c.Restart(lagging)
	c.WaitUntil(func(context.Context) error {
		status, body := sendRequest(t, http.MethodGet, c.URL(lagging)+"/v1/stores/"+testStoreID+"/marks", "")
		if status != http.StatusOK {
			return fmt.Errorf("GET marks has status %d: %s", status, body)
		}
		var marks apiwire.Marks
		require.NoError(t, json.Unmarshal([]byte(body), &marks))
		require.True(t, slices.Equal(seqs, marks.Seqs), "the response has %d marks, expected %d", len(marks.Seqs), len(seqs))
		return nil
	})
}

func TestIsolatedNodeReportsThatItMayOmitMarks(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	appendEvent(c, 0, "small")
	submitAppend(c, sequencer.AppendRequest{Records: eventlog.AppendTombstone(nil, eventlog.NewMarkKey(1))})
	leader := c.FindLeader(testStoreID)
	waitForMarks := func(mayOmitMarks bool) {
		c.WaitUntil(func(ctx context.Context) error {
			if details := c.Node(leader).Cluster.InspectStore(ctx, testStoreID); len(details.MarkedSeqs) != 1 || details.MayOmitMarks != mayOmitMarks {
				return fmt.Errorf("MarkedSeqs=%v and MayOmitMarks=%t, expected [1] and %t", details.MarkedSeqs, details.MayOmitMarks, mayOmitMarks)
			}
			return nil
		})
	}
	waitForMarks(false)
	c.Isolate(leader)
	waitForMarks(true)
}
