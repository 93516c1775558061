package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

const (
	resumptionPollInterval = 500 * time.Millisecond
	resumptionTimeout      = 30 * time.Second
	// refusalDelay lets nodes that have just started compare their replicas.
	refusalDelay = 5 * time.Second
)

type assertDiskCommand struct {
	NodeID uint64 `arg:"" optional:"" help:"Make the statement for this node only (default: all running nodes)."`
}

// Help extends the output of --help.
func (*assertDiskCommand) Help() string {
	return "A restarted node cannot tell its disk from an older copy, so it waits until it has compared its replicas with their peers. " +
		"This command states that the disk of each running node holds everything that the node ever wrote. The nodes that do not answer may be stopped or cut off. " +
		"If the statement is false, as after a restore from a disk snapshot, acknowledged events can be lost."
}

func (c *assertDiskCommand) Run(ctx context.Context, admin *adminCommand) error {
	if c.NodeID == 0 {
		return resumeCluster(ctx, admin)
	}
	var result recovery.AssertionResult
	waitingCount := 0
	err := repeatIfStateChanged(func() error {
		var status inspection.ClusterStatus
		if err := admin.Client.callAdmin(ctx, http.MethodGet, "cluster", nil, &status); err != nil {
			return err
		}
		waitingCount = max(waitingCount, countWaitingReplicas(status, c.NodeID))
		assertion := adminapi.AssertionRequest{StartIDs: status.GetStartIDs()}
		return admin.Client.callAdmin(ctx, http.MethodPost, fmt.Sprintf("nodes/%d/assert-disk-current", c.NodeID), assertion, &result)
	})
	if err != nil {
		return err
	}
	// The answer to a retry omits the replicas that an earlier attempt has resumed.
	if result.ResumedReplicaCount == 0 && waitingCount > 0 {
		_, err = fmt.Printf("%d replicas on node %d were waiting. An earlier request has resumed them, unless their peers answered during this command.\n", waitingCount, c.NodeID)
		return err
	}
	_, err = fmt.Printf("%d replicas on node %d resume without their missing peers.\n", result.ResumedReplicaCount, c.NodeID)
	return err
}

// countWaitingReplicas returns the number of replicas on nodeID that an assertion would resume.
func countWaitingReplicas(status inspection.ClusterStatus, nodeID uint64) (waitingCount int) {
	for _, member := range status.Nodes {
		if member.NodeID != nodeID || member.Status == nil {
			continue
		}
		for _, replica := range member.TroubledReplicas {
			if replica.CanAssert {
				waitingCount++
			}
		}
	}
	return waitingCount
}

// resumeCluster returns once the groups have excluded the silent nodes, so that its effect outlasts restarts.
func resumeCluster(ctx context.Context, admin *adminCommand) error {
	for startTime := time.Now(); ; time.Sleep(resumptionPollInterval) {
		var status inspection.ClusterStatus
		if err := admin.Client.callAdmin(ctx, http.MethodGet, "cluster", nil, &status); err != nil {
			return err
		}
		switch {
		case len(status.UnavailablePartitions)+len(status.UnknownPartitions)+status.ResumableGroupCount+status.ExcludingGroupCount == 0:
			_, err := fmt.Println("All partitions are available.")
			return err
		case status.Refusal != nil && status.ResumableGroupCount+status.ExcludingGroupCount == 0 &&
			len(status.UnavailablePartitions) <= status.Refusal.GroupCount && time.Since(startTime) > refusalDelay:
			return errors.New(status.Refusal.String())
		case len(status.Losses) > 0 && !status.Losses[0].IsConflict && status.ResumableGroupCount+status.ExcludingGroupCount == 0 && time.Since(startTime) > refusalDelay:
			return fmt.Errorf("%v. An assertion cannot resume those; see lineal status", status.Losses[0])
		case time.Since(startTime) > resumptionTimeout:
			return fmt.Errorf("after %v, %d partitions are unavailable and %d groups still count on a silent node; see lineal status",
				resumptionTimeout, len(status.UnavailablePartitions), status.ExcludingGroupCount)
		case status.ResumableGroupCount > 0:
			// A restart, or a membership change that was under way, can make a second step necessary.
			err := admin.Client.callAdmin(ctx, http.MethodPost, "assert-disk-current", adminapi.AssertionRequest{StartIDs: status.GetStartIDs()}, nil)
			if err != nil && !apiwire.HasCode(err, apiwire.CodeStateChanged) {
				return err
			}
		}
	}
}
