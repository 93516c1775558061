package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node/adminapi"
)

type deleteStoreCommand struct {
	Store string `arg:"" help:"ID of the store."`
	Yes   bool   `env:"-" help:"Confirm the deletion. Without it, the command only says what it would delete."`
}

func (c *deleteStoreCommand) Run(ctx context.Context, admin *adminCommand) error {
	var result adminapi.DeletionResult
	if !c.Yes {
		client, err := admin.Client.newHedgingClient()
		if err != nil {
			return err
		}
		head, err := client.ReadHead(ctx, c.Store)
		if err == nil {
			return fmt.Errorf("store %q has %d events; pass --yes to delete them and block the ID", c.Store, head.Seq)
		}
		if !apiwire.HasCode(err, wire.CodeStoreDeleted) {
			return err
		}
	} else if err := admin.Client.callAdmin(ctx, http.MethodPost, "delete-store", adminapi.StoreDeletion{StoreID: c.Store}, &result); err != nil {
		return err
	}
	text := fmt.Sprintf("Store %q is deleted.\n", c.Store)
	if result.ArchiveGraceSeconds > 0 {
		text += fmt.Sprintf("The archive keeps it for %v; see lineal restore --store.\n", time.Duration(result.ArchiveGraceSeconds*float64(time.Second)))
	}
	if result.ArchiveError != "" {
		text += fmt.Sprintf("It may lack the latest events, because %s.\n", result.ArchiveError)
	}
	_, err := fmt.Print(text)
	return err
}
