package archive

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// retryingClient repeats a refused push with a backoff of up to 5 s, as the SDKs do.
type retryingClient struct {
	store                   *pacedStore
	eventSize               int
	period                  time.Duration
	backoff, maxPause       time.Duration
	pushTime, admissionTime time.Time
	admittedSize            int
}

// runClients returns the greatest lag. The results omit warmupDuration, in which the bandwidth is unknown.
func (n *pacedNode) runClients(clients []*retryingClient, warmupDuration, duration time.Duration) (maxLag time.Duration) {
	const stepDuration, lagStepCount = 50 * time.Millisecond, 40
	startTime := time.Now().Add(warmupDuration)
	for _, client := range clients {
		client.pushTime, client.admissionTime = time.Now().Add(time.Duration(n.random.Uint64()%uint64(client.period))), startTime
	}
	for step := 0; time.Since(startTime) < duration; step++ {
		time.Sleep(stepDuration)
		now := time.Now()
		for index, client := range clients {
			if client.maxPause = max(client.maxPause, now.Sub(client.admissionTime)); now.Before(client.pushTime) {
				continue
			}
			if !n.pushClientEvent(client.store, fmt.Sprint(index), client.eventSize) {
				client.backoff = min(max(2*client.backoff, 500*time.Millisecond), 5*time.Second)
				client.pushTime = now.Add(client.backoff)
			} else if client.backoff, client.pushTime = 0, now.Add(client.period); now.After(startTime) {
				client.admissionTime, client.admittedSize = now, client.admittedSize+client.eventSize
			}
		}
		if step%lagStepCount == 0 && now.After(startTime) {
			maxLag = max(maxLag, n.measureLag())
		}
	}
	return maxLag
}

func TestPacedUploadsOfManyPartitionsKeepTheLossBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, eventSize, partitionCount = time.Minute, 400, 96
		n := startPacedNodeWithMemory(t, partitionCount, 100, 128<<20)
		n.link.timeout.Store(int64(16 * time.Second))
		var clients []*retryingClient
		for index, store := range n.stores {
			if index < 12 {
				// The packs of these partitions are larger than the others.
				store.partition %= 2
			}
			clients = append(clients, &retryingClient{store: store, eventSize: eventSize, period: time.Second})
		}
		assert.Less(t, n.runClients(clients, 45*time.Second, duration), 30*time.Second)
		for _, client := range clients {
			assert.Greater(t, client.admittedSize, linkRate*int(duration.Seconds())/len(clients)/3, "store %s", client.store.id)
		}
	})
}

func TestPacedStoresAndTheirClientsGetEqualShares(t *testing.T) {
	for _, partitionCount := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			const duration, sharingClientCount, eventSize = time.Minute, 30, 300
			n := startPacedNode(t, partitionCount, 1)
			clients := []*retryingClient{{store: n.stores[0], eventSize: 8 * eventSize, period: 100 * time.Millisecond}}
			for range sharingClientCount {
				clients = append(clients, &retryingClient{store: n.stores[1], eventSize: eventSize, period: 100 * time.Millisecond})
			}
			assert.Less(t, n.runClients(clients, 30*time.Second, duration), 30*time.Second)
			storeShare := linkRate * int(duration.Seconds()) / 2
			assert.Greater(t, clients[0].admittedSize, storeShare/2)
			for index, client := range clients[1:] {
				assert.Less(t, client.maxPause, 15*time.Second, "client %d", index)
				assert.Greater(t, client.admittedSize, storeShare/sharingClientCount/2, "client %d", index)
			}
		})
	}
}

func TestSuddenLoadOfManyPartitionsShowsASlowBucketInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		assert.Less(t, startPacedNode(t, 16, 16).offerLoad(20*linkRate, 45*time.Second).maxLag, 30*time.Second)
	})
}

func TestBacklogOfManyPartitionsReachesASlowBucket(t *testing.T) {
	for _, wasFast := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const partitionCount, eventCount, eventSize = 32, 2, 4 << 10
			n := startPacedNode(t, partitionCount, partitionCount-1)
			pushBacklog := func() {
				for index := range eventCount * partitionCount {
					require.True(t, n.pushEvent(n.stores[index%partitionCount], eventSize))
				}
			}
			if n.link.timeout.Store(int64(16 * time.Second)); wasFast {
				n.link.byteRate.Store(100 * linkRate)
				pushBacklog()
				time.Sleep(time.Minute)
			}
			n.link.byteRate.Store(linkRate / 4)
			pushBacklog()
			time.Sleep(3 * time.Minute)
			assert.Zero(t, n.measureLag(), "wasFast is %v", wasFast)
		})
	}
}
