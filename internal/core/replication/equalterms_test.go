package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

func TestKnownBugLeaderOfAnotherHistoryWithEqualTermsAcknowledgesAPush(t *testing.T) {
	knownbug.ExpectFailure(t, "K541", "the leader has applied an event that its followers have skipped")
	c, returning := startTwoHistories(t, 1, 1, true)
	if leader := c.FindLeader(0); leader != returning && !returning.Host.IsDiverged(0) {
		require.NoError(t, leader.Host.TransferLeadership(0, returning.ID))
		leader.Wake()
		c.Run(3 * time.Second)
	}
	first, second := findFollowers(c, returning)
	initialSeq := returning.ReadHead(0).Seq
	returning.Write(0)
	c.Run(2 * time.Second)
	// A leader acknowledges what it applies.
	if head := returning.ReadHead(0); head.Seq > initialSeq {
		require.True(t, head == first.ReadHead(0) || head == second.ReadHead(0), "the leader has applied an event that its followers have skipped")
	}
}
