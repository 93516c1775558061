package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

const (
	drainPollInterval     = time.Second
	maxChangeAttemptCount = 5
)

type adminCommand struct {
	Client clientFlags `embed:"" set:"retry_timeout=3s"`

	Add                  addCommand          `cmd:"" help:"Register a node before it starts. lineal serve --join does this by itself."`
	Drain                drainCommand        `cmd:"" help:"Move all replicas off a node."`
	Activate             activateCommand     `cmd:"" help:"Let a draining or drained node hold replicas again."`
	Remove               removeCommand       `cmd:"" help:"Retire a node that is drained or down, for good. A down node's replicas are rebuilt at once."`
	MarkEvent            markEventCommand    `cmd:"" help:"Let devices pass a malformed event that their reducer fails on. The mark is permanent."`
	DeleteStore          deleteStoreCommand  `cmd:"" help:"Delete a store on every replica, and block its ID. Only lineal restore --store brings it back."`
	TakeOverArchive      takeOverCommand     `cmd:"" help:"Make this cluster the only writer of an archive. Nothing is removed from it."`
	SetQuota             setQuotaCommand     `cmd:"" help:"Limit the bytes of a store, or of the stores with a prefix. Pushes beyond it are refused, and stay pending on their devices."`
	RemoveQuota          removeQuotaCommand  `cmd:"" help:"Remove a quota."`
	ListQuotas           listQuotasCommand   `cmd:"" help:"List the quotas, and the bytes that each prefix uses."`
	SetSchema            setSchemaCommand    `cmd:"" help:"Set the rules for the new events of the stores with a prefix: JSON Schemas, fields that must equal a claim of the token, and a lowest reducer version."`
	RemoveSchema         removeSchemaCommand `cmd:"" help:"Remove the schema of a prefix."`
	ListSchemas          listSchemasCommand  `cmd:"" help:"Print the schemas as JSON."`
	AcceptDataLoss       acceptLossCommand   `cmd:"" help:"Resume the partitions that have stopped because they have lost data."`
	TrustSequenceNumbers trustNumbersCommand `cmd:"" help:"Accept base_seq and after_seq again where a restore or an accepted loss has cut the history."`
	AssertDiskCurrent    assertDiskCommand   `cmd:"" help:"Let the running nodes resume without those that cannot be started."`
}

// callAdmin calls the endpoint at path, which is relative to apiwire.AdminPrefix.
func (f *clientFlags) callAdmin(ctx context.Context, method, path string, body, result any) error {
	hedgePolicy := apiclient.HedgeAlways
	// These two change many groups in several steps, which concurrent copies could interleave.
	if loss, _ := body.(recovery.LossRequest); loss.IsConfirmed || strings.HasSuffix(path, "assert-disk-current") {
		hedgePolicy = apiclient.HedgeNever
	}
	client, err := f.getAdminClient(hedgePolicy)
	if err != nil {
		return err
	}
	return client.CallJSON(ctx, method, apiwire.AdminPrefix+path, body, result)
}

// repeatIfStateChanged calls change, which reads a state and sends a request that is conditional on it.
// An abandoned copy of that request, which a proxy or a link delivers late, thus cannot affect a later state.
func repeatIfStateChanged(change func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := change(); !apiwire.HasCode(err, apiwire.CodeStateChanged) || attemptCount == maxChangeAttemptCount {
			return err
		}
	}
}

// postNodeChange sends the body that buildBody returns for the current placement, and returns the changed node.
func (c *adminCommand) postNodeChange(ctx context.Context, path string, buildBody func(adminapi.NodeChange) any) (changed placement.Node, err error) {
	err = repeatIfStateChanged(func() error {
		var status placement.ClusterStatus
		if err := c.Client.callAdmin(ctx, http.MethodGet, "placement", nil, &status); err != nil {
			return err
		}
		return c.Client.callAdmin(ctx, http.MethodPost, path, buildBody(adminapi.NodeChange{BaseVersion: status.MapVersion}), &changed)
	})
	return changed, err
}

func (c *adminCommand) changeNode(ctx context.Context, action placement.Action, nodeID uint64) error {
	changed, err := c.postNodeChange(ctx, fmt.Sprintf("nodes/%d/%s", nodeID, action), func(change adminapi.NodeChange) any { return change })
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Node %d is %s.\n", changed.ID, changed.State)
	return err
}

type addCommand struct {
	PeerAddress   string `arg:"" help:"HOST:PORT under which other nodes will reach the node."`
	NodeID        uint64 `env:"-" help:"The node's number (default: the next free one)."`
	FailureDomain string `env:"-" help:"Name shared by the nodes that may fail together."`
}

func (c *addCommand) Run(ctx context.Context, admin *adminCommand) error {
	described := placement.Node{ID: c.NodeID, PeerAddress: c.PeerAddress, FailureDomain: c.FailureDomain}
	added, err := admin.postNodeChange(ctx, "nodes", func(change adminapi.NodeChange) any {
		return adminapi.NodeAddition{Node: described, NodeChange: change}
	})
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Node %d is registered. It gets replicas once it runs:\n  lineal serve --join PEER_ADDRESS_OF_ANY_NODE --node-id %[1]d --peer-address %s\n", added.ID, added.PeerAddress)
	return err
}

type drainCommand struct {
	NodeID uint64 `arg:"" help:"The node to drain."`
	Wait   bool   `negatable:"" default:"true" env:"-" help:"Wait until the node holds no replica. The drain continues without this command."`
}

func (c *drainCommand) Run(ctx context.Context, admin *adminCommand) error {
	if err := admin.changeNode(ctx, placement.ActionDrain, c.NodeID); err != nil || !c.Wait {
		return err
	}
	for previousCount := 0; ; {
		var status placement.ClusterStatus
		if err := admin.Client.callAdmin(ctx, http.MethodGet, "placement", nil, &status); err != nil {
			return fmt.Errorf("follow the drain, which continues: %w", err)
		}
		index := slices.IndexFunc(status.Nodes, func(member placement.NodeStatus) bool { return member.ID == c.NodeID })
		switch {
		case index < 0 || status.Nodes[index].State != placement.NodeDraining:
			return fmt.Errorf("node %d was activated or removed during its drain", c.NodeID)
		case status.Nodes[index].ReplicaCount == 0 && status.Nodes[index].MayBeMember:
		case status.Nodes[index].ReplicaCount == 0:
			_, err := fmt.Printf("Node %d is drained. To retire it, run: lineal admin remove %[1]d\n", c.NodeID)
			return err
		case status.Nodes[index].ReplicaCount != previousCount:
			previousCount = status.Nodes[index].ReplicaCount
			fmt.Printf("Node %d still holds %d replicas.\n", c.NodeID, previousCount)
		}
		time.Sleep(drainPollInterval)
	}
}

type activateCommand struct {
	NodeID uint64 `arg:"" help:"The node to activate."`
}

func (c *activateCommand) Run(ctx context.Context, admin *adminCommand) error {
	return admin.changeNode(ctx, placement.ActionActivate, c.NodeID)
}

type removeCommand struct {
	NodeID uint64 `arg:"" help:"The node to remove."`
}

func (c *removeCommand) Run(ctx context.Context, admin *adminCommand) error {
	return admin.changeNode(ctx, placement.ActionRemove, c.NodeID)
}
