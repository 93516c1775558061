package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/peer"
)

func TestExhaustedQuotaAdmitsOnlyPingsAndSnapshots(t *testing.T) {
	var gate replicationGate
	require.True(t, gate.admitEnvelope(peer.ClassLive, 1<<20))
	gate.hasQuota.Store(true)
	gate.remainingQuota.Store(1)
	require.True(t, gate.admitEnvelope(peer.ClassLive, 1<<20), "an envelope above the quota must not starve")
	require.False(t, gate.admitEnvelope(peer.ClassLive, 1<<20))
	require.True(t, gate.admitEnvelope(peer.ClassLive, 100))
	require.True(t, gate.admitEnvelope(peer.ClassBulk, 1<<20))
}
