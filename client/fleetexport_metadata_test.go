package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// exportImportedEvents imports eventCount events into a new cluster, and returns the first result of its export.
func exportImportedEvents(t *testing.T, eventCount int, topic string, commitTimeMs int64, options client.ExportOptions) (client.ExportBatch, error) {
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs()
	importer, err := newAPIClient(t, urls).NewImporter(newContext(t), "orders", 0)
	require.NoError(t, err)
	for index := range eventCount {
		require.NoError(t, importer.AddWithTime(&eventlog.Event{
			Seq: uint64(index + 1), ClientID: "backend", ID: fmt.Sprint("e.", index), Type: "note", Data: []byte("1"),
			ConflictKeys: eventlog.Scope{}, Topics: []string{topic},
		}, commitTimeMs))
	}
	_, err = importer.Close()
	require.NoError(t, err)

	cluster, err := client.NewCluster(client.Server{URLs: urls})
	require.NoError(t, err)
	defer cluster.Close()
	var batch client.ExportBatch
	for batch, err = range cluster.Export(newContext(t), options) {
		if err != nil || len(batch.Stores) > 0 {
			break
		}
	}
	return batch, err
}

func TestKnownBugExportMissesEqualRecordsWithOtherMetadata(t *testing.T) {
	for name, test := range map[string]struct {
		topic        string
		commitTimeMs int64
	}{"commit time": {"ann", 2000}, "topic": {"bob", 1000}} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "K590", "the export continued after the former event")
			batch, err := exportImportedEvents(t, 1, "ann", 1000, client.ExportOptions{})
			require.NoError(t, err)
			options := client.ExportOptions{StoreCursors: map[string]string{"orders": batch.Stores[0].Cursor}}
			batch, err = exportImportedEvents(t, 2, test.topic, test.commitTimeMs, options)
			if err == nil {
				require.Len(t, batch.Stores[0].Events, 2, "the export continued after the former event")
			} else {
				require.ErrorAs(t, err, new(*client.ExportError))
			}
		})
	}
}
