package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

type acceptLossCommand struct {
	Gone []uint64 `env:"-" placeholder:"ID" help:"Nodes that do not run and never will again. Their data counts as lost."`
	Yes  bool     `env:"-" help:"Confirm the loss. Without it, the command only says what it would do."`
}

// Help extends the output of --help.
func (*acceptLossCommand) Help() string {
	return "Each stopped partition continues from its most complete remaining replica, or empty if there is none. " +
		"Acknowledged events that only the lost disks held are gone, even if those disks return later. " +
		"If the data directories still exist, start the nodes on them instead."
}

func (c *acceptLossCommand) Run(ctx context.Context, admin *adminCommand) error {
	var result recovery.LossResult
	// All answers count, because the answer to a retry omits the losses that an earlier attempt has accepted.
	var descriptions []string
	sendRequest := func(request recovery.LossRequest) error {
		result = recovery.LossResult{}
		err := admin.Client.callAdmin(ctx, http.MethodPost, "accept-data-loss", request, &result)
		earlier := descriptions
		for _, loss := range result.Losses {
			if description := describeLoss(loss); !slices.Contains(earlier, description) {
				descriptions = append(descriptions, description)
			}
		}
		if len(result.ProvenLosses) > 0 {
			if description := inspection.DescribeProvenLosses(result.ProvenLosses); !slices.Contains(earlier, description) {
				descriptions = append(descriptions, description)
			}
		}
		return err
	}
	err := repeatIfStateChanged(func() error {
		if err := sendRequest(recovery.LossRequest{GoneNodes: c.Gone}); err != nil || !c.Yes {
			return err
		}
		return sendRequest(recovery.LossRequest{GoneNodes: c.Gone, IsConfirmed: true, StartIDs: result.StartIDs, LossID: result.LossID})
	})
	// A command that fails may still take effect, and then no later one can describe the loss.
	for _, description := range descriptions {
		fmt.Println(description)
	}
	summary := "The loss is accepted. The partitions resume as their replicas are rebuilt; follow that with: lineal status"
	switch {
	case err != nil:
		return err
	case len(descriptions) == 0 && result.IsResetPending:
		return errors.New("an earlier command has accepted a loss, but a node has not stored that yet; repeat the command with --yes")
	case len(descriptions) == 0 && result.HasEarlierReset:
		summary = "An earlier command has accepted a loss, and no other is left to accept. Follow the partitions with: lineal status"
	case len(descriptions) == 0:
		summary = "No partition has stopped for lost data."
	case !c.Yes:
		return errors.New("nothing has changed; pass --yes to give up those events for good")
	case len(result.Losses) == 0 && len(result.ProvenLosses) > 0:
		summary = "The loss is accepted for all stores. They take pushes again, but refuse a base_seq or after_seq other than 0 until: lineal admin trust-sequence-numbers"
	case len(result.Losses) == 0:
		summary = "An earlier request has accepted the loss, unless the lost data returned during this command. Follow the partitions with: lineal status"
	}
	_, err = fmt.Println(summary)
	return err
}

func describeLoss(loss outage.Loss) string {
	switch {
	case loss.IsConflict:
		return fmt.Sprintf("%v. They are rebuilt from the others, without those events.", loss)
	case loss.HasCopy:
		return fmt.Sprintf("%v. A copy is left, which may lack the newest events.", loss)
	case loss.HasDamagedCopy:
		return fmt.Sprintf("%v. Only a damaged copy is left. Its readable stores are kept, on one node until the damaged ones are deleted.", loss)
	}
	return fmt.Sprintf("%v. No copy is left, so all their events are lost.", loss)
}
