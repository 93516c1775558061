package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowFollowsTheResponseDelay(t *testing.T) {
	var delay time.Duration
	window := newRequestWindow(16, func() time.Duration { return delay })
	runRequests := func(count int) {
		for range count {
			window.endRequest(window.beginRequest())
		}
	}
	// Responses from a node's own replicas say nothing about a request that is still on a slow link.
	runRequests(1)
	slowRound := window.beginRequest()
	runRequests(100)
	require.Equal(t, 4, window.size)

	delay = 2 * maxResponseDelay
	window.endRequest(slowRound)
	require.Equal(t, 2, window.size)
	runRequests(5)
	require.Equal(t, 1, window.size)

	delay = 0
	runRequests(5)
	require.Equal(t, 16, window.size)
}
