package download

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestRunReadsEveryEvent(t *testing.T) {
	const eventCount, connectionCount = 30_000, 12
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
	client, err := apiclient.New(apiclient.Config{URLs: cluster.URLs()})
	require.NoError(t, err)
	importer, err := client.NewImporter(t.Context(), "full", 0)
	require.NoError(t, err)
	for index := range eventCount {
		require.NoError(t, importer.Add(&eventlog.Event{ClientID: "writer", ID: fmt.Sprint("e.", index), Type: "note", Data: fmt.Appendf(nil, `"%050d"`, index)}))
	}
	_, err = importer.Close()
	require.NoError(t, err)

	result, err := Run(t.Context(), Config{URLs: cluster.URLs(), Stores: []string{"full", "empty"}, ConnectionCount: connectionCount})
	require.NoError(t, err)
	require.EqualValues(t, eventCount*connectionCount/2, result.EventCount.Load())
}
