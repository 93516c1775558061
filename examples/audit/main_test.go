package main

import (
	"bufio"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/internal/exampletest"
)

func TestFeedShowsOldAndLiveClaims(t *testing.T) {
	ctx, server := exampletest.StartCluster(t)
	device := exampletest.OpenDevice(t, server, "tablet")
	_, err := device.Commit(client.Event{Type: "location_reported", Data: []byte("{}")})
	require.NoError(t, err)
	exampletest.ClaimJobs(ctx, t, device, 7)

	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(run(ctx, server, exampletest.StoreID, "", output)) }()
	lines := bufio.NewScanner(input)
	readLine := func() string {
		require.True(t, lines.Scan(), lines.Err())
		return lines.Text()
	}
	require.Equal(t, "2 job_claimed by tablet: `{\"job\":7,\"technician\":\"Alice\"}`", readLine())
	require.Equal(t, "-- up to date at cursor "+device.Status().Cursor.String(), readLine())
	exampletest.ClaimJobs(ctx, t, device, 8)
	require.Contains(t, readLine(), "3 job_claimed")
}
