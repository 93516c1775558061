package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/node"
)

const initPollInterval = 50 * time.Millisecond

type initCommand struct {
	Client clientFlags `embed:""`
}

func (c *initCommand) Run(ctx context.Context) error {
	client, err := c.Client.getAdminClient(apiclient.HedgeNever)
	if err != nil {
		return err
	}
	var result node.InitResult
	if err := client.CallJSON(ctx, http.MethodPost, node.InitPath, startup.InitRequest{RequestID: rand.Text()}, &result); err != nil {
		return err
	}
	if err := c.waitUntilAvailable(ctx); err != nil {
		return fmt.Errorf("created cluster %s, but it does not serve yet; see lineal status: %w", result.ClusterID, err)
	}
	_, err = fmt.Printf("Created cluster %s.\n", result.ClusterID)
	return err
}

// waitUntilAvailable waits until every node has its replicas and every partition a leader.
func (c *initCommand) waitUntilAvailable(ctx context.Context) error {
	for start := time.Now(); ; time.Sleep(initPollInterval) {
		var status node.ClusterStatus
		if err := c.Client.callAdmin(ctx, http.MethodGet, "cluster", nil, &status); err != nil {
			return err
		}
		if !slices.ContainsFunc(status.Nodes, func(member node.MemberStatus) bool {
			return member.Status == nil || member.Replicas.CheckSettled() != nil
		}) {
			return nil
		}
		if timeout := c.Client.RetryTimeout; timeout >= 0 && time.Since(start) > timeout {
			return fmt.Errorf("after %v: %s", timeout, strings.Join(status.Problems, " "))
		}
	}
}
