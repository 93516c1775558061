package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	verificationPollInterval = 100 * time.Millisecond
	// The delay after a failed verification doubles, because each one reads the peers' disks.
	maxVerificationRetryDelay = 10 * time.Minute
)

// damagedCopyRemover deletes quarantineName if the disk lacks the room for it beside the database. That
// copy would be the last one of a store with unread damage on its other replicas, so those are verified first.
type damagedCopyRemover struct {
	*Maintenance
	cluster          *ClusterInspector
	pollVerification procedure[verificationRequest, bool]

	mutex sync.Mutex
	// verifications holds the latest one of each requesting node.
	verifications map[uint64]*verification
}

type verificationRequest struct {
	NodeID    uint64   `json:"node_id"`
	RequestID uint64   `json:"request_id"`
	Groups    []uint64 `json:"groups"`
}

// verification has its err once done is closed.
type verification struct {
	requestID uint64
	cancel    context.CancelFunc
	done      chan struct{}
	err       error
}

func newDamagedCopyRemover(maintenance *Maintenance, cluster *ClusterInspector, calls *peerCalls) *damagedCopyRemover {
	r := &damagedCopyRemover{Maintenance: maintenance, cluster: cluster, verifications: map[uint64]*verification{}}
	r.pollVerification = registerProcedure(calls, "verify_groups", func(_ context.Context, request verificationRequest) (isDone bool, _ error) {
		started := r.startVerification(request)
		select {
		case <-started.done:
			return true, started.err
		default:
			return false, nil
		}
	})
	return r
}

func (r *damagedCopyRemover) startVerification(request verificationRequest) *verification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.verifications[request.NodeID]; previous != nil && previous.requestID == request.RequestID {
		return previous
	} else if previous != nil {
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(r.ctx)
	started := &verification{requestID: request.RequestID, cancel: cancel, done: make(chan struct{})}
	r.verifications[request.NodeID] = started
	// A served call can outlast r.goroutines. The verification ends at its next step once the node has stopped.
	go func() {
		defer close(started.done)
		started.err = r.verifyGroups(ctx, request.Groups, func() bool { return false })
	}()
	return started
}

// monitorDamagedCopy ends once there is no damaged copy.
func (r *damagedCopyRemover) monitorDamagedCopy() {
	path := r.disk.directory.getPath(quarantineName)
	damagedSize := r.disk.directory.measureEntry(quarantineName)
	for retryDelay := diskCheckInterval; r.ctx.Err() == nil; r.sleep(diskCheckInterval) {
		if _, err := r.config.FileSystem.Stat(path); err != nil {
			return
		}
		if r.hasRoom(damagedSize) || r.checkOtherNodes() != nil {
			continue
		}
		err := r.verifyOtherReplicas()
		if err == nil {
			r.logger.Warn("deleting the damaged copy for lack of disk space; the other nodes have verified their replicas", "damaged_copy", path)
			err = r.config.FileSystem.RemoveAll(path)
		}
		if err != nil {
			r.logger.Warn("keeping the damaged copy despite a lack of disk space", "damaged_copy", path, "error", err)
			r.sleep(retryDelay)
			retryDelay = min(2*retryDelay, maxVerificationRetryDelay)
		}
	}
}

// hasRoom reports whether the database can grow to damagedSize and leave minFreeDiskSize.
func (r *damagedCopyRemover) hasRoom(damagedSize uint64) bool {
	usage, usageErr := r.config.FileSystem.GetDiskUsage(r.config.DataDirectory)
	size, err := r.disk.pebble.DiskUsage()
	return usageErr != nil || err != nil || usage.AvailBytes >= minFreeDiskSize+damagedSize-min(size, damagedSize)
}

func (r *damagedCopyRemover) checkOtherNodes() error {
	return r.cluster.checkRebuild(r.cluster.describeClusterWithout(r.ctx, r.config.NodeID), r.config.NodeID, nil)
}

// verifyOtherReplicas returns nil once every other replica of this node's groups has read all its data.
func (r *damagedCopyRemover) verifyOtherReplicas() error {
	current, sharedGroups := r.placement.Load(), map[uint64][]uint64{}
	for _, group := range current.ListGroupIDs() {
		if nodeIDs := current.Replicas(group); slices.Contains(nodeIDs, r.config.NodeID) {
			for _, nodeID := range nodeIDs {
				sharedGroups[nodeID] = append(sharedGroups[nodeID], group)
			}
		}
	}
	delete(sharedGroups, r.config.NodeID)
	err := errors.Join(mapConcurrently(slices.Sorted(maps.Keys(sharedGroups)), func(nodeID uint64) error {
		request := verificationRequest{r.config.NodeID, rand.Uint64(), sharedGroups[nodeID]}
		for ; ; r.sleep(verificationPollInterval) {
			if isDone, err := r.pollVerification(r.ctx, nodeID, request); err != nil {
				return fmt.Errorf("verify the replicas of node %d: %w", nodeID, err)
			} else if isDone {
				return nil
			}
		}
	})...)
	if err != nil {
		return err
	}
	// A node with an empty database starts with the initial map.
	if latest := r.placement.Load(); slices.ContainsFunc(latest.ListGroupIDs(), func(group uint64) bool {
		return slices.Contains(latest.Replicas(group), r.config.NodeID) && slices.ContainsFunc(latest.Replicas(group), func(nodeID uint64) bool {
			return nodeID != r.config.NodeID && !slices.Contains(sharedGroups[nodeID], group)
		})
	}) {
		return errors.New("replicas have moved during the verification")
	}
	// An empty replica passes the verification.
	return r.checkOtherNodes()
}
