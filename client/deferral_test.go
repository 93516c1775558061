package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

func TestStatusReportsDeferredEventsUntilTheyCommit(t *testing.T) {
	t.Parallel()
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(c *node.Config) { c.Gateway.ClientEventRate = 100 }}).URLs()
	store, commitCount := openStore(t, urls, client.Options{}), 0
	var status client.Status
	for ; !status.IsDeferred; commitCount += 250 {
		commit(t, store, newNotes(250)...)
		status = waitForStatus(t, store, func(status client.Status) bool { return status.IsDeferred || status.PendingCount == 0 })
	}
	require.ErrorContains(t, status.LastError, "defers")
	status = waitForStatus(t, store, func(status client.Status) bool { return status.PendingCount == 0 && status.LastError == nil })
	require.False(t, status.IsDeferred)
	require.EqualValues(t, commitCount, status.Cursor.Seq)
}
