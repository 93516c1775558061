package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/examples/internal/exampletest"
)

func TestRebaseSettlesTheClaim(t *testing.T) {
	ctx, server := exampletest.StartCluster(t)
	var output strings.Builder
	require.NoError(t, run(ctx, server, "demo", &output))
	require.Equal(t, `1. Two devices have opened store demo.
   tablet  live     job 42: unclaimed  confirmed: 0  pending: 0
   phone   live     job 42: unclaimed  confirmed: 0  pending: 0

2. The phone goes offline. Bob claims job 42 on it, and the claim is saved as pending.
   tablet  live     job 42: unclaimed  confirmed: 0  pending: 0
   phone   offline  job 42: Bob        confirmed: 0  pending: 1

3. Alice claims job 42 on the tablet. Her claim is confirmed as event 1.
   tablet  live     job 42: Alice      confirmed: 1  pending: 0
   phone   offline  job 42: Bob        confirmed: 0  pending: 1

4. The phone reconnects and replays Bob's claim after Alice's. It is dropped: job 42 is already claimed by Alice.
   tablet  live     job 42: Alice      confirmed: 1  pending: 0
   phone   live     job 42: Alice      confirmed: 1  pending: 0

`, output.String())
}
