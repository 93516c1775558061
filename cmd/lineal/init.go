package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

const initPollInterval = 50 * time.Millisecond

type initCommand struct {
	Source sourceFlags `embed:""`
	Client clientFlags `embed:""`
}

func (c *initCommand) Run(ctx context.Context) error {
	client, err := c.Client.getAdminClient(apiclient.HedgeNever)
	if err != nil {
		return err
	}
	job, request, err := c.Source.verifySource(ctx, c.Client.RetryTimeout)
	if err != nil {
		return err
	}
	request.RequestID = rand.Text()
	var result adminapi.InitResult
	if err := client.CallJSON(ctx, http.MethodPost, adminapi.InitPath, request, &result); err != nil {
		return err
	}
	// A restore needs only a majority, and may resume while a node is down.
	isSettled := func(member inspection.MemberStatus) bool {
		return member.Status == nil && job != nil || member.Status != nil && member.Replicas.CheckSettled() == nil
	}
	if err := c.Client.waitForNodes(ctx, isSettled); err != nil {
		return fmt.Errorf("created cluster %s, but it does not serve yet; see lineal status: %w", result.ClusterID, err)
	}
	if job != nil {
		if err := job.fillNewCluster(ctx, &c.Client); err != nil || job.JSON {
			return err
		}
	}
	_, err = fmt.Printf("Created cluster %s.\n", result.ClusterID)
	return err
}

// waitForNodes waits until isDone is true for every node.
func (f *clientFlags) waitForNodes(ctx context.Context, isDone func(inspection.MemberStatus) bool) error {
	for start := time.Now(); ; time.Sleep(initPollInterval) {
		var status inspection.ClusterStatus
		if err := f.callAdmin(ctx, http.MethodGet, "cluster", nil, &status); err != nil {
			return err
		}
		if !slices.ContainsFunc(status.Nodes, func(member inspection.MemberStatus) bool { return !isDone(member) }) {
			return nil
		}
		if timeout := f.RetryTimeout; timeout >= 0 && time.Since(start) > timeout {
			return fmt.Errorf("after %v: %s", timeout, strings.Join(status.Problems, " "))
		}
	}
}
