package runner

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// minReplicaTimeout is the least time that replicas get to reach the head after the
// drain. One that was rebuilt late in the run may still be copying. Tests lower it.
var minReplicaTimeout = time.Minute

// replicaReader reads the final logs from the nodes' own replicas.
type replicaReader struct {
	endpoint *endpoint
	deadline time.Time

	mutex       sync.Mutex
	nodeClients map[uint64]*apiclient.Client
	probeTime   time.Time
}

func newReplicaReader(l *locator, deadline time.Time) *replicaReader {
	r := &replicaReader{endpoint: l.endpoint, deadline: deadline, nodeClients: map[uint64]*apiclient.Client{}}
	for index, nodeID := range l.NodeIDs {
		r.nodeClients[nodeID] = l.endpoint.nodes[index]
	}
	return r
}

// findNode returns nil if no URL leads to the node at the moment.
func (r *replicaReader) findNode(ctx context.Context, nodeID uint64) *apiclient.Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nodeClients[nodeID] == nil && time.Since(r.probeTime) > probeTimeout {
		for index, status := range probeNodes[nodeStatus](ctx, r.endpoint, nodeStatusPath, probeTimeout, nil) {
			r.nodeClients[status.NodeID] = r.endpoint.nodes[index]
		}
		r.probeTime = time.Now()
	}
	return r.nodeClients[nodeID]
}

// recordLogs records the log of each of the store's replicas, once it has reached
// the last event that a device received. The replicas may move meanwhile.
func (r *replicaReader) recordLogs(ctx context.Context, s *storeRun) {
	var status storeStatus
	logs, failures := map[uint64]*history.LogRecorder{}, map[uint64]error{}
	var statusErr error
	waitUntil(ctx, r.deadline, func() bool {
		// Without this timeout, a cluster that is down would cost retryTimeout per store.
		statusCtx, cancel := context.WithTimeout(ctx, max(time.Until(r.deadline), 10*probeTimeout))
		defer cancel()
		if statusErr = s.getAPI().CallJSON(statusCtx, http.MethodGet, formatStoreStatusPath(s.ID), nil, &status); statusErr != nil {
			return false
		}
		results := make([]error, len(status.Replicas))
		var readers sync.WaitGroup
		for index, nodeID := range status.Replicas {
			if logs[nodeID] == nil {
				logs[nodeID] = s.recorder.BeginLog(fmt.Sprintf("node %d", nodeID), false)
			} else if failures[nodeID] == nil {
				continue
			}
			log := logs[nodeID]
			readers.Go(func() { results[index] = r.readLog(ctx, s, nodeID, log) })
		}
		readers.Wait()
		for index, nodeID := range status.Replicas {
			failures[nodeID] = results[index]
		}
		status.Replicas = omitEmptyDestinations(status.Replicas, failures, s.Workload.ReplicaCount)
		return len(results) > 0 && !slices.ContainsFunc(status.Replicas, func(nodeID uint64) bool { return failures[nodeID] != nil })
	})
	if statusErr != nil {
		s.addViolation(checker.Completeness, "", "cannot find the replicas: %v", statusErr)
	}
	for _, nodeID := range slices.Sorted(slices.Values(status.Replicas)) {
		if err := failures[nodeID]; err != nil {
			s.addViolation(checker.Completeness, fmt.Sprintf("node %d", nodeID), "cannot read the whole log: %v", err)
		}
		logs[nodeID].Finish()
	}
}

// omitEmptyDestinations removes the nodes without a replica if replicaCount others have the whole log.
// A store's status also lists the destinations of a move, which may start at any time.
func omitEmptyDestinations(nodeIDs []uint64, failures map[uint64]error, replicaCount int) []uint64 {
	completeIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return failures[nodeID] != nil })
	if len(completeIDs) < replicaCount {
		return nodeIDs
	}
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return errors.Is(failures[nodeID], apiwire.ErrNoReplica) })
}

// readLog continues where an earlier call for the same log ended.
func (r *replicaReader) readLog(ctx context.Context, s *storeRun, nodeID uint64, log *history.LogRecorder) error {
	node := r.findNode(ctx, nodeID)
	if node == nil {
		return errors.New("no URL of --urls leads to this node")
	}
	for block, err := range node.ReadBlocks(ctx, s.ID, apiwire.Query{AfterSeq: new(log.AfterSeq()), IsLocal: true}) {
		if err != nil {
			return err
		}
		records, topics := eventlog.NewReader(block.Data), block.Metadata.ReadTopics()
		for seq := block.Start.Seq + 1; records.Next(); seq++ {
			records.Record.Seq, records.Record.Topics = seq, topics.Next()
			log.Add(&records.Record.Event)
		}
		if records.Err() != nil {
			return records.Err()
		}
	}
	if headSeq := s.timeline.getHeadSeq(); log.AfterSeq() < headSeq {
		return fmt.Errorf("the replica ends at seq %d, but a device has seq %d", log.AfterSeq(), headSeq)
	}
	return nil
}
