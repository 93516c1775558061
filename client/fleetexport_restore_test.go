package client_test

import (
	"context"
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
