package inspection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
)

func TestStartupLastsWhileAReplicaCatchesUp(t *testing.T) {
	require.False(t, isStartupOver(time.Hour, ReplicaCounts{Total: 8, Recovering: 1, returning: 1}))
	require.False(t, isStartupOver(startupPeriod/2, ReplicaCounts{Total: 8, Leaderless: 1}))
	require.True(t, isStartupOver(startupPeriod, ReplicaCounts{Total: 8, Leaderless: 1, Recovering: 1}))
}

func TestCatchUpOutlastsAFailoverButNotALostPartition(t *testing.T) {
	require.True(t, isCatchingUpWithLeader(replication.GroupStatus{State: replication.StateCatchingUp, LeaderSilence: 6 * time.Second}))
	require.False(t, isCatchingUpWithLeader(replication.GroupStatus{State: replication.StateCatchingUp, LeaderSilence: startupPeriod}))
	require.False(t, isCatchingUpWithLeader(replication.GroupStatus{State: replication.StateFollower, Leader: 1}))
}
