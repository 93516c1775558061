package main

import (
	"bufio"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/examples/internal/exampletest"
)

func TestFeedShowsOldAndLiveClaimsOnce(t *testing.T) {
	ctx, server := exampletest.StartCluster(t)
	device := exampletest.OpenDevice(t, server, "tablet")
	exampletest.ClaimJobs(ctx, t, device, 7)
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(run(ctx, server, "", output)) }()
	lines := bufio.NewScanner(input)
	require.True(t, lines.Scan(), lines.Err())
	require.Equal(t, "\"jobs\" 1: `{\"job\":7,\"technician\":\"Alice\"}`", lines.Text())
	exampletest.ClaimJobs(ctx, t, device, 8)
	require.True(t, lines.Scan(), lines.Err())
	require.Contains(t, lines.Text(), `"jobs" 2: `)
}
