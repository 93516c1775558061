package runner

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/apiclient"
)

// topology is the part of a cluster's layout that does not change during a run.
type topology struct {
	PartitionCount int `json:"partition_count"`
	// NodeIDs holds the node behind each URL, or 0 if it did not answer.
	NodeIDs []uint64
}

func (e *endpoint) readTopology(ctx context.Context, nodeIndex int) (result topology, err error) {
	if err := e.anyNodes[nodeIndex%len(e.anyNodes)].CallJSON(ctx, http.MethodGet, clusterStatusPath, nil, &result); err != nil {
		return result, fmt.Errorf("read the cluster's partition count: %w", err)
	}
	for _, status := range probeNodes[nodeStatus](ctx, e, nodeStatusPath, topologyTimeout, nil) {
		result.NodeIDs = append(result.NodeIDs, status.NodeID)
	}
	return result, nil
}

// findPartition is placement.Map.FindPartition.
func findPartition(storeID string, partitionCount int) int {
	return int(xxh3.HashString(storeID) % uint64(partitionCount))
}

// location holds the indexes of the URLs of a store's replicas, the leader's first. It is never empty.
type location []int

// locator finds the nodes of stores, with one request for each partition. So a generator
// sends its requests and devices straight to those nodes. It is safe for concurrent use.
type locator struct {
	topology
	endpoint *endpoint
	// nodeIndex is the node that is asked, and the location of a store whose replicas have no URL.
	nodeIndex int

	mutex sync.Mutex
	// lookups is keyed by partition.
	lookups map[int]func() (location, error)
}

// forgetLocations must precede a phase that needs the current leaders.
func (l *locator) forgetLocations() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lookups = map[int]func() (location, error){}
}

func (l *locator) locateStore(ctx context.Context, storeID string) (location, error) {
	partition := findPartition(storeID, l.PartitionCount)
	l.mutex.Lock()
	lookup := l.lookups[partition]
	if lookup == nil {
		lookup = sync.OnceValues(func() (location, error) { return l.requestLocation(ctx, storeID) })
		l.lookups[partition] = lookup
	}
	l.mutex.Unlock()
	return lookup()
}

func (l *locator) requestLocation(ctx context.Context, storeID string) (result location, err error) {
	var status storeStatus
	if err := l.endpoint.anyNodes[l.nodeIndex].CallJSON(ctx, http.MethodGet, formatStoreStatusPath(storeID), nil, &status); err != nil {
		return nil, fmt.Errorf("find the replicas of store %q: %w", storeID, err)
	}
	for _, nodeID := range slices.Concat([]uint64{status.Leader}, status.Replicas) {
		if index := l.findNodeIndex(nodeID); index >= 0 && !slices.Contains(result, index) {
			result = append(result, index)
		}
	}
	if len(result) == 0 {
		return location{l.nodeIndex}, nil
	}
	return result, nil
}

// findNodeIndex returns -1 if no URL is known to lead to the node.
func (t *topology) findNodeIndex(nodeID uint64) int {
	if nodeID == 0 {
		return -1
	}
	return slices.Index(t.NodeIDs, nodeID)
}

// getAPI returns a client that starts at the leader and fails over to all nodes.
func (s *storeRun) getAPI() *apiclient.Client { return s.endpoint.anyNodes[s.location[0]] }

// maxSteeredDeviceCount is the number of connected devices up to which the nodes gather a store's on its leader.
const maxSteeredDeviceCount = 64

// getLastURL returns the node that the device remembers from before the run, which is where steering would have put it.
func (d *device) getLastURL() string {
	s := d.store
	if s.onlineCount <= maxSteeredDeviceCount && !d.StartsOffline {
		return s.endpoint.URLs[s.location[0]]
	}
	return s.endpoint.URLs[s.location[d.Index%len(s.location)]]
}

// listReaderURLs returns the nodes for a reader with its own link. No node steers it.
func (s *storeRun) listReaderURLs() (urls []string) {
	if s.config.Layout == "" {
		return s.endpoint.URLs
	}
	for _, index := range s.location {
		urls = append(urls, s.endpoint.URLs[index])
	}
	return urls
}
