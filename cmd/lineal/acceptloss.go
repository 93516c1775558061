package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/server/node"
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
	var result node.LossResult
	err := repeatIfStateChanged(func() error {
		request := node.LossRequest{GoneNodes: c.Gone}
		if err := admin.Client.callAdmin(ctx, http.MethodPost, "accept-data-loss", request, &result); err != nil || !c.Yes {
			return err
		}
		request.IsConfirmed, request.StartIDs, result = true, result.StartIDs, node.LossResult{}
		return admin.Client.callAdmin(ctx, http.MethodPost, "accept-data-loss", request, &result)
	})
	if err != nil {
		return err
	}
	for _, loss := range result.Losses {
		switch {
		case loss.HasCopy:
			fmt.Printf("%v. Another node has a copy, which may lack the newest events.\n", loss)
		case loss.HasDamagedCopy:
			fmt.Printf("%v. Only a damaged copy is left. Its readable stores are kept, on one node until the damaged ones are deleted.\n", loss)
		default:
			fmt.Printf("%v. No copy is left, so all their events are lost.\n", loss)
		}
	}
	summary := "The loss is accepted. The partitions resume as their replicas are rebuilt; follow that with: lineal status"
	if len(result.Losses) == 0 {
		summary = "No partition has stopped for lost data."
	} else if !c.Yes {
		return errors.New("nothing has changed; pass --yes to give up those events for good")
	}
	_, err = fmt.Println(summary)
	return err
}
