package node_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

func waitForDevicesOnLeader(c *testcluster.Cluster, devices ...*client.Store) (leaderIndex int) {
	c.WaitUntil(func(context.Context) error {
		leaderIndex = c.FindLeader(testStoreID)
		for index, device := range devices {
			if url := device.Status().URL; url != c.URL(leaderIndex) {
				return fmt.Errorf("device %d is on %q, expected %q", index, url, c.URL(leaderIndex))
			}
		}
		return nil
	})
	return leaderIndex
}

// dialLog records the addresses that a device dials.
type dialLog struct {
	mutex sync.Mutex
	urls  []string
}

func (l *dialLog) dial(ctx context.Context, network, address string) (net.Conn, error) {
	l.mutex.Lock()
	l.urls = append(l.urls, "http://"+address)
	l.mutex.Unlock()
	return new(net.Dialer).DialContext(ctx, network, address)
}

func (l *dialLog) listURLs() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.urls)
}

func TestDevicesFollowTheirLeaderThroughItsFailure(t *testing.T) {
	t.Parallel()
	for _, isAdvertised := range []bool{false, true} {
		t.Run(fmt.Sprint("isAdvertised=", isAdvertised), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.SteersDevices = isAdvertised }})
			var devices []*client.Store
			for index, url := range c.URLs() {
				urls := c.URLs()
				if isAdvertised {
					urls = []string{url, c.URL((index + 1) % len(c.URLs()))}
				}
				devices = append(devices, openDevice(t, testStoreID, urls...))
			}
			c.Stop(waitForDevicesOnLeader(c, devices...))
			for _, device := range devices {
				_, err := commitEvent(t.Context(), device)
				require.NoError(t, err)
			}
			waitForDevicesOnLeader(c, devices...)
		})
	}
}

func TestDeviceIsSentOnlyToAllowedURLs(t *testing.T) {
	t.Parallel()
	for _, isAdvertised := range []bool{false, true} {
		t.Run(fmt.Sprint("isAdvertised=", isAdvertised), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.SteersDevices = isAdvertised }})
			var log dialLog
			allowedURLs := slices.Delete(c.URLs(), c.FindLeader(testStoreID), c.FindLeader(testStoreID)+1)[:2]
			for range 4 {
				device, err := client.Open(client.Options{
					StoreID: testStoreID, Storage: client.InMemory(), Server: client.Server{URLs: allowedURLs, RestrictToURLs: isAdvertised, Dial: log.dial},
				})
				require.NoError(t, err)
				defer device.Close()
				_, err = commitEvent(t.Context(), device)
				require.NoError(t, err)
			}
			// Once these have moved, the others would have too.
			var unrestricted []*client.Store
			for range 12 {
				unrestricted = append(unrestricted, openDevice(t, testStoreID, c.URLs()...))
			}
			waitForDevicesOnLeader(c, unrestricted...)
			require.Subset(t, allowedURLs, log.listURLs())
		})
	}
}

func TestRestartedDeviceDialsItsLeaderFirst(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{IsFaultFree: true})
	path, expectedURL := filepath.Join(t.TempDir(), "device.db"), ""
	for range 6 {
		var log dialLog
		device, err := client.Open(client.Options{StoreID: testStoreID, Storage: client.SQLite(path), Server: client.Server{URLs: c.URLs(), Dial: log.dial}})
		require.NoError(t, err)
		leaderURL := c.URL(waitForDevicesOnLeader(c, device))
		_, err = commitEvent(t.Context(), device)
		require.NoError(t, err)
		require.NoError(t, device.Close())
		if expectedURL != "" {
			require.Equal(t, expectedURL, log.listURLs()[0])
		}
		expectedURL = leaderURL
	}
}

func TestDevicesOfALostNodeAreServedByAnotherSetIfTheirOwnIsFull(t *testing.T) {
	t.Parallel()
	const limit = 16
	c := testcluster.Start(t, testcluster.Options{NodeCount: 6, Configure: func(config *node.Config) { config.Gateway.MaxConnectionCount = limit }})
	// The rest of the store's set has room for fewer.
	var devices []*client.Store
	for range 3 * limit {
		device := openDevice(t, testStoreID, c.URLs()...)
		require.NoError(t, device.WaitUntilSynced(t.Context()))
		devices = append(devices, device)
	}
	c.Stop(c.FindLeader(testStoreID))
	for _, device := range devices {
		require.NoError(t, device.WaitUntilSynced(t.Context()))
	}
}
