package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node"
)

type deleteStoreCommand struct {
	Store string `arg:"" help:"ID of the store."`
	Yes   bool   `env:"-" help:"Confirm the deletion. Without it, the command only says what it would delete."`
}

func (c *deleteStoreCommand) Run(ctx context.Context, admin *adminCommand) error {
	if !c.Yes {
		client, err := admin.Client.newHedgingClient()
		if err != nil {
			return err
		}
		head, err := client.ReadHead(ctx, c.Store)
		if err == nil {
			return fmt.Errorf("store %q has %d events; pass --yes to delete them and block the ID for good", c.Store, head.Seq)
		}
		if !apiwire.HasCode(err, wire.CodeStoreDeleted) {
			return err
		}
	} else if err := admin.Client.callAdmin(ctx, http.MethodPost, "delete-store", node.StoreDeletion{StoreID: c.Store}, new(node.StoreDeletion)); err != nil {
		return err
	}
	_, err := fmt.Printf("Store %q is deleted.\n", c.Store)
	return err
}
