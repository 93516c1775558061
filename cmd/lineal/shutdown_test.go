package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStoppingNodeServesUntilItsBalancerHasNoticed(t *testing.T) {
	f := startClientFixture(t, nil)
	nodes, _ := startDev(f, reserveDevPort(t))
	pushCount := 0
	pushEvent := func() (isClosed bool) {
		pushCount++
		body := fmt.Sprintf(`{"client_id":"c","base_seq":0,"events":[{"id":"e.%d","type":"t","data":1,"conflict_keys":[]}]}`, pushCount)
		response, err := http.Post(nodes[0].URL+"/v1/stores/crew/events", "application/json", strings.NewReader(body))
		require.NoError(t, err, "push %d", pushCount)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, "%s", text)
		return response.Close
	}
	require.False(t, pushEvent())
	// Requests are sparse: the last one precedes the signal by more than the quiet period, and the next one follows it late.
	time.Sleep(1600 * time.Millisecond)
	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGTERM))
	signalTime := time.Now()
	time.Sleep(500 * time.Millisecond)
	// The node waits for at most 5 s, in which a busy machine completes fewer pushes.
	for closedCount := 0; closedCount == 0 || closedCount < 50 && time.Since(signalTime) < 3*time.Second; {
		if pushEvent() {
			closedCount++
		}
	}
	waitUntil(t, func(t *assert.CollectT) { assert.Error(t, syscall.Kill(nodes[0].PID, 0)) })
}
