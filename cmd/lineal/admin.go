package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/node"
)

type adminCommand struct {
	Client clientFlags `embed:"" set:"retry_timeout=3s"`

	AssertDiskCurrent assertDiskCommand `cmd:"" help:"Let a restarted node resume without peers that are gone for good."`
}

// callAdmin calls the endpoint at path, which is relative to node.AdminPrefix.
func (f *clientFlags) callAdmin(ctx context.Context, method, path string, body, result any) error {
	client, err := f.newClient()
	if err != nil {
		return err
	}
	return client.CallJSON(ctx, method, node.AdminPrefix+path, body, result)
}

type assertDiskCommand struct {
	NodeID uint64 `arg:"" help:"The restarted node."`
}

// Help extends the output of --help.
func (*assertDiskCommand) Help() string {
	return "A restarted node cannot tell its disk from an older copy, so it waits until it has compared its replicas with their peers. " +
		"This command states that the disk holds everything that the node ever wrote. " +
		"If that is false, as after a restore from a disk snapshot, acknowledged events can be lost."
}

func (c *assertDiskCommand) Run(ctx context.Context, admin *adminCommand) error {
	var result node.AssertionResult
	if err := admin.Client.callAdmin(ctx, http.MethodPost, fmt.Sprintf("nodes/%d/assert-disk-current", c.NodeID), nil, &result); err != nil {
		return err
	}
	_, err := fmt.Printf("%d replicas on node %d resume without their missing peers.\n", result.ResumedReplicaCount, c.NodeID)
	return err
}
