package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node"
)

// The free sizes of a measuredFS, whose reserve is 1 GiB.
const ampleFreeSize, lowFreeSize, exhaustedFreeSize = 9 << 30, 900 << 20, 100 << 20

type measuredFS struct {
	vfs.FS
	freeSize *atomic.Uint64
}

func (f measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeSize.Load(), TotalBytes: 10 << 30}, nil
}

// startMeasuredCluster returns a cluster of one partition, and the free size of each node.
func startMeasuredCluster(t *testing.T, configure ...func(*node.Config)) (*testcluster.Cluster, *[3]atomic.Uint64) {
	var freeSizes [3]atomic.Uint64
	for index := range freeSizes {
		freeSizes[index].Store(ampleFreeSize)
	}
	return testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = measuredFS{vfs.Default, &freeSizes[config.NodeID-1]}
		for _, apply := range configure {
			apply(config)
		}
	}}), &freeSizes
}

// postJSON returns the status, the Retry-After header and the body of the response.
func postJSON(ctx context.Context, url, body string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d [%s] %s", response.StatusCode, response.Header.Get("Retry-After"), content)
}

func pushOverHTTP(ctx context.Context, c *testcluster.Cluster, storeID, eventID, data string) string {
	return postJSON(ctx, c.URL(0)+"/v1/stores/"+storeID+"/events",
		fmt.Sprintf(`{"client_id":"writer","base_seq":0,"events":[{"id":%q,"type":"noted","data":%q,"conflict_keys":[]}]}`, eventID, data))
}

var lastPushNumber atomic.Int64

// waitForPushResponse pushes new events until a response contains expected.
func waitForPushResponse(c *testcluster.Cluster, storeID, expected string) {
	c.WaitUntil(func(ctx context.Context) error {
		if response := pushOverHTTP(ctx, c, storeID, fmt.Sprint("push-", lastPushNumber.Add(1)), "data"); !strings.Contains(response, expected) {
			return fmt.Errorf("a push to store %q got %q, expected %q", storeID, response, expected)
		}
		return nil
	})
}

// commitRefusedEvent returns once the status of a new device has expectedCode.
func commitRefusedEvent(t *testing.T, c *testcluster.Cluster, storeID, expectedCode string) *client.Receipt {
	device := openDevice(t, storeID, c.URLs()...)
	receipt, err := device.Commit(client.Event{Type: "noted", Data: []byte(`{}`)})
	require.NoError(t, err)
	c.WaitUntil(func(context.Context) error {
		if status := device.Status(); !strings.Contains(fmt.Sprint(status.LastError), expectedCode) || status.PendingCount != 1 {
			return fmt.Errorf("the status is %+v, expected a pending event and the code %q", status, expectedCode)
		}
		return nil
	})
	return receipt
}

func requireConfirmed(t *testing.T, receipt *client.Receipt) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	outcome, err := receipt.Wait(ctx)
	require.NoError(t, err)
	require.Equal(t, client.Confirmed, outcome.Kind)
}

func TestFullFollowerRefusesPushesUntilSpaceIsFreed(t *testing.T) {
	t.Parallel()
	c, freeSizes := startMeasuredCluster(t)
	require.Contains(t, pushOverHTTP(t.Context(), c, "crew", "first", "data"), "200 ")
	appendToReplicas(t, c, "bulk", "first", 0, 1, 2)
	fullIndex := (c.FindLeader("crew") + 1) % 3
	freeSizes[fullIndex].Store(lowFreeSize)

	waitForPushResponse(c, "crew", fmt.Sprintf(`503 [3] {"error":{"code":"disk_full","message":"the disk of node %d`, fullIndex+1))
	require.Contains(t, pushOverHTTP(t.Context(), c, "crew", "first", "data"), `"duplicate":true`)
	receipt := commitRefusedEvent(t, c, "crew", "disk_full")
	waitForProblem(c, 0, "so its partitions refuse pushes")
	_, metrics := sendRequest(t, http.MethodGet, c.URL(fullIndex)+"/metrics", "")
	require.Contains(t, metrics, "lineal_disk_full 1")
	require.NoError(t, c.Node(0).Backend.DeleteStore(t.Context(), "bulk"))

	freeSizes[fullIndex].Store(ampleFreeSize)
	requireConfirmed(t, receipt)
}

func TestExhaustedNodeLagsWhileAMajorityHasSpace(t *testing.T) {
	t.Parallel()
	c, freeSizes := startMeasuredCluster(t)
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	freeSizes[2].Store(exhaustedFreeSize)
	waitForProblem(c, 0, "its replicas store no new events")
	// The replicas do not lag yet, but a restart of another node would stop the pushes.
	c.WaitUntil(func(ctx context.Context) error {
		if status := c.Node(0).Cluster.DescribeCluster(ctx); len(status.PartitionsAtRisk) != status.PartitionCount {
			return fmt.Errorf("partitions %v are at risk, expected all %d", status.PartitionsAtRisk, status.PartitionCount)
		}
		return nil
	})
	for index := range 8 {
		c.WaitUntil(func(ctx context.Context) error {
			if response := pushOverHTTP(ctx, c, "store", fmt.Sprint("large-", index), strings.Repeat("x", 1_000_000)); !strings.HasPrefix(response, "200 ") {
				return errors.New(response)
			}
			return nil
		})
	}
	require.Len(t, readAgreedLog(t, c, "store", 0, 1), 9)
	replica, err := c.Node(2).Status.DescribeReplica(t.Context(), "store")
	require.NoError(t, err)
	require.LessOrEqual(t, replica.HeadSeq, uint64(6))

	freeSizes[2].Store(ampleFreeSize)
	require.Len(t, readAgreedLog(t, c, "store", 0, 1, 2), 9)
}

func TestExhaustedClusterRestartsReadsAndDeletes(t *testing.T) {
	t.Parallel()
	c, freeSizes := startMeasuredCluster(t)
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	for index := range freeSizes {
		c.Stop(index)
		freeSizes[index].Store(exhaustedFreeSize)
	}
	for index := range freeSizes {
		c.Restart(index)
	}
	waitForPushResponse(c, "store", "disk_full")
	require.Equal(t, []string{"first"}, readAgreedLog(t, c, "store", 0, 1, 2))
	c.WaitUntil(func(ctx context.Context) error { return c.Node(0).Backend.DeleteStore(ctx, "store") })
}

func TestDeviceKeepsItsEventUntilTheQuotaIsRaised(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	setQuota := func(maxBytes int) {
		_, body := sendRequest(t, http.MethodGet, c.URL(0)+apiwire.AdminPrefix+"placement", "")
		var status placement.ClusterStatus
		require.NoError(t, json.Unmarshal([]byte(body), &status))
		body = fmt.Sprintf(`{"kind":"store","name":"crew","max_bytes":%d,"base_version":%d}`, maxBytes, status.MapVersion)
		require.Contains(t, postJSON(t.Context(), c.URL(0)+apiwire.AdminPrefix+"set-quota", body), "200 ")
	}
	setQuota(1)
	waitForPushResponse(c, "crew", `503 [3] {"error":{"code":"quota_exceeded"`)
	receipt := commitRefusedEvent(t, c, "crew", "quota_exceeded")
	_, metrics := sendRequest(t, http.MethodGet, c.URL(c.FindLeader("crew"))+"/metrics", "")
	require.Regexp(t, `lineal_quota_refusals_total [1-9]`, metrics)
	setQuota(1 << 20)
	requireConfirmed(t, receipt)
	_, metrics = sendRequest(t, http.MethodGet, c.URL(c.FindLeader("crew"))+"/metrics", "")
	require.Regexp(t, `lineal_stored_bytes [1-9]`, metrics)
}

func TestReplicaCatchesUpJustAboveItsReserve(t *testing.T) {
	t.Parallel()
	c, freeSizes := startMeasuredCluster(t)
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	c.Stop(2)
	freeSizes[2].Store(1<<30 + 30<<20)
	for index := range 6 {
		c.WaitUntil(func(ctx context.Context) error {
			if response := pushOverHTTP(ctx, c, "store", fmt.Sprint("large-", index), strings.Repeat("x", 1_000_000)); !strings.HasPrefix(response, "200 ") {
				return errors.New(response)
			}
			return nil
		})
	}
	c.Restart(2)
	require.Len(t, readAgreedLog(t, c, "store", 0, 1, 2), 7)
}
