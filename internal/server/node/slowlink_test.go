package node_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
)

// The push takes 4.7 s to the leader, and then a similar time to the only follower.
func TestLargePushOverASlowLinkIsAcknowledged(t *testing.T) {
	t.Parallel()
	const randomSize, eventCount, rate = 600 << 10, 4, 680 << 10
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	c.Stop(2)
	appendEvent(c, 0, "small")
	follower := 1 - c.FindLeader(testStoreID)
	c.LimitRate(0, 1, rate)
	c.LimitRate(1, 0, rate)
	events := ""
	for index := range eventCount {
		data := make([]byte, randomSize)
		_, _ = rand.Read(data)
		events += fmt.Sprintf(`,{"id":"large-%d","type":"photo","data":%q,"conflict_keys":["photo"]}`, index, base64.StdEncoding.EncodeToString(data))
	}
	body := `{"client_id":"camera","base_seq":1,"events":[` + events[1:] + `]}`
	// A stall of the machine may cause an election. Every attempt has to cross the link again.
	var code int
	for attempt := 0; attempt < 3 && code != http.StatusOK; attempt++ {
		response, err := http.Post(c.URL(follower)+"/v1/stores/"+testStoreID+"/events", "application/json", strings.NewReader(body)) //nolint:noctx // The node bounds the wait.
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		code = response.StatusCode
	}
	require.Equal(t, http.StatusOK, code)
	require.Len(t, readAgreedLog(t, c, testStoreID, 0, 1), 1+eventCount)
}
