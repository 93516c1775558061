package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartupLastsWhileAReplicaCatchesUp(t *testing.T) {
	require.False(t, isStartupOver(time.Hour, ReplicaCounts{Total: 8, Recovering: 1, returning: 1}))
	require.False(t, isStartupOver(startupPeriod/2, ReplicaCounts{Total: 8, Leaderless: 1}))
	require.True(t, isStartupOver(startupPeriod, ReplicaCounts{Total: 8, Leaderless: 1, Recovering: 1}))
}
