package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/adminapi"
)

// quotaScopeFlags selects a quota. The pointers tell the empty prefix, which matches every store, from none.
type quotaScopeFlags struct {
	Store       *string `env:"-" placeholder:"ID" help:"The quota of this store. It replaces any --per-store quota."`
	StorePrefix *string `env:"-" placeholder:"PREFIX" help:"The quota of all stores whose ID starts with this text, together. An empty one matches every store."`
	PerStore    bool    `env:"-" help:"With --store-prefix: the quota of each of those stores by itself. The longest prefix applies."`
}

func (f quotaScopeFlags) buildQuota(maxBytes uint64) (placement.Quota, error) {
	switch {
	case (f.Store == nil) == (f.StorePrefix == nil):
		return placement.Quota{}, errors.New("pass exactly one of --store and --store-prefix")
	case f.Store != nil && f.PerStore:
		return placement.Quota{}, errors.New("--per-store needs --store-prefix")
	case f.Store != nil:
		return placement.Quota{Kind: placement.QuotaStore, Name: *f.Store, MaxBytes: maxBytes}, nil
	case f.PerStore:
		return placement.Quota{Kind: placement.QuotaPerStore, Name: *f.StorePrefix, MaxBytes: maxBytes}, nil
	}
	return placement.Quota{Kind: placement.QuotaPrefix, Name: *f.StorePrefix, MaxBytes: maxBytes}, nil
}

// changeQuota reports whether the quota existed before.
func (c *adminCommand) changeQuota(ctx context.Context, action placement.Action, quota placement.Quota) (hasExisted bool, _ error) {
	err := repeatIfStateChanged(func() error {
		var status placement.ClusterStatus
		if err := c.Client.callAdmin(ctx, http.MethodGet, "placement", nil, &status); err != nil {
			return err
		}
		hasExisted = hasExisted || slices.ContainsFunc(status.Quotas, func(listed placement.QuotaStatus) bool { return listed.Kind == quota.Kind && listed.Name == quota.Name })
		return c.Client.callAdmin(ctx, http.MethodPost, string(action), adminapi.QuotaChange{Quota: quota, NodeChange: adminapi.NodeChange{BaseVersion: status.MapVersion}}, new(placement.Quota))
	})
	return hasExisted, err
}

type setQuotaCommand struct {
	Size  byteSize        `arg:"" help:"The size of the events before compression, such as 500MiB or 2GiB."`
	Scope quotaScopeFlags `embed:""`
}

func (c *setQuotaCommand) Run(ctx context.Context, admin *adminCommand) error {
	quota, err := c.Scope.buildQuota(uint64(c.Size))
	if err == nil {
		_, err = admin.changeQuota(ctx, placement.ActionSetQuota, quota)
	}
	if err == nil {
		_, err = fmt.Printf("The quota of %s is %v.\n", quota.DescribeScope(), c.Size)
	}
	return err
}

type removeQuotaCommand struct {
	Scope quotaScopeFlags `embed:""`
}

func (c *removeQuotaCommand) Run(ctx context.Context, admin *adminCommand) error {
	quota, err := c.Scope.buildQuota(0)
	if err != nil {
		return err
	}
	hasExisted, err := admin.changeQuota(ctx, placement.ActionRemoveQuota, quota)
	if err == nil && hasExisted {
		_, err = fmt.Printf("The quota of %s is removed.\n", quota.DescribeScope())
	} else if err == nil {
		_, err = fmt.Printf("There is no quota of %s; lineal admin list-quotas shows the others.\n", quota.DescribeScope())
	}
	return err
}

type listQuotasCommand struct {
	JSON bool `name:"json" env:"-" help:"Print JSON."`
}

func (c *listQuotasCommand) Run(ctx context.Context, admin *adminCommand) error {
	var status placement.ClusterStatus
	if err := admin.Client.callAdmin(ctx, http.MethodGet, "placement", nil, &status); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(append([]placement.QuotaStatus{}, status.Quotas...))
	}
	output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "SCOPE\tQUOTA\tUSED")
	for _, quota := range status.Quotas {
		usedSize := "-"
		if quota.Kind == placement.QuotaPrefix {
			usedSize = humanize.IBytes(quota.UsedBytes)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", quota.DescribeScope(), humanize.IBytes(quota.MaxBytes), usedSize)
	}
	return output.Flush()
}
