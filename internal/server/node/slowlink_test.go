package node_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

// buildLargePush returns the body of a push with eventCount events of 800 KiB that do not compress below 600 KiB.
func buildLargePush(eventCount int) string {
	events := ""
	for index := range eventCount {
		data := make([]byte, 600<<10)
		_, _ = rand.Read(data)
		events += fmt.Sprintf(`,{"id":"large-%d","type":"photo","data":%q,"conflict_keys":["photo"]}`, index, base64.StdEncoding.EncodeToString(data))
	}
	return `{"client_id":"camera","base_seq":1,"events":[` + events[1:] + `]}`
}

// requireLargePush is for serial tests. Parallel ones would take the processor time that the link's rate needs.
func requireLargePush(t *testing.T, c *testcluster.Cluster, index, eventCount int) {
	body := buildLargePush(eventCount)
	// A stall of the machine may cause an election. Every attempt has to cross the link again.
	var code int
	for attempt := 0; attempt < 3 && code != http.StatusOK; attempt++ {
		response, err := http.Post(c.URL(index)+"/v1/stores/"+testStoreID+"/events", "application/json", strings.NewReader(body)) //nolint:noctx // The node bounds the wait.
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		code = response.StatusCode
	}
	require.Equal(t, http.StatusOK, code)
}

// The push takes 4.7 s to the leader, and then a similar time to the only follower.
func TestLargePushOverASlowLinkIsAcknowledged(t *testing.T) {
	const eventCount, rate = 4, 680 << 10
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	c.Stop(2)
	appendEvent(c, 0, "small")
	follower := 1 - c.FindLeader(testStoreID)
	c.LimitRate(0, 1, rate)
	c.LimitRate(1, 0, rate)
	requireLargePush(t, c, follower, eventCount)
	require.Len(t, readAgreedLog(t, c, testStoreID, 0, 1), 1+eventCount)
}

// The push takes 1.7 s on each link of the detour, and its events as long on the way back.
func TestLargePushOverASlowDetourIsAcknowledged(t *testing.T) {
	const eventCount, rate = 2, 940 << 10
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	appendEvent(c, 0, "small")
	leader := c.FindLeader(testStoreID)
	follower, forwarder := (leader+1)%3, (leader+2)%3
	c.Cut(leader, follower)
	c.Cut(follower, leader)
	waitForStatus(c, follower, func(status inspection.Status) bool { return len(status.Health.Detours) > 0 })
	appendEvent(c, follower, "small")
	for _, end := range []int{leader, follower} {
		c.LimitRate(end, forwarder, rate)
		c.LimitRate(forwarder, end, rate)
	}
	requireLargePush(t, c, follower, eventCount)
}

// The entry would take over 30 s to either follower.
func TestFollowersReplaceASlowLeaderBehindALargeEntry(t *testing.T) {
	t.Parallel()
	const eventCount, rate = 5, 96 << 10
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	appendEvent(c, 0, "small")
	leader := c.FindLeader(testStoreID)
	c.LimitRate(leader, (leader+1)%3, rate)
	c.LimitRate(leader, (leader+2)%3, rate)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL(leader)+"/v1/stores/"+testStoreID+"/events", strings.NewReader(buildLargePush(eventCount)))
	require.NoError(t, err)
	startTime := time.Now()
	go func() {
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	c.WaitUntil(func(context.Context) error {
		if c.FindLeader(testStoreID) == leader {
			return fmt.Errorf("node %d still leads", leader+1)
		}
		return nil
	})
	require.Less(t, time.Since(startTime), 25*time.Second)
	appendEvent(c, (leader+1)%3, "later")
}
