package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/examples/internal/exampletest"
)

func TestTimelineFollowsUndoAndRebase(t *testing.T) {
	ctx, server := exampletest.StartCluster(t)
	tablet, phone := exampletest.OpenDevice(t, server, "tablet"), exampletest.OpenDevice(t, server, "phone")
	exampletest.ClaimJobs(ctx, t, phone, 1)
	phone.GoOffline()
	exampletest.ClaimJobs(ctx, t, tablet, 2)

	var output strings.Builder
	require.NoError(t, run(ctx, phone, "Bob", strings.NewReader("claim 2\nclaim 3\nundo 3\nonline\nsync\n"), &output))
	screens := strings.Split(strings.ReplaceAll(output.String(), "`", ""), "> ")
	require.Equal(t, `  1 confirmed job_claimed  {"job":1,"technician":"Alice"}
  2 pending   job_claimed  {"job":2,"technician":"Bob"}
  3 pending   job_claimed  {"job":3,"technician":"Bob"}
  4 pending   job_released {"job":3,"technician":"Bob"}
`, screens[3])
	require.Contains(t, output.String(), `dropped: "job 2 is already claimed by Alice"`)
	require.Contains(t, screens[5], `  1 confirmed job_claimed  {"job":1,"technician":"Alice"}
  2 confirmed job_claimed  {"job":2,"technician":"Alice"}
  3 confirmed job_claimed  {"job":3,"technician":"Bob"}
  4 confirmed job_released {"job":3,"technician":"Bob"}
`)
}
