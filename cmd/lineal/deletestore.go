package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node/adminapi"
)

type deleteStoreCommand struct {
	Store       string `arg:"" help:"ID of the store."`
	Yes         bool   `env:"-" help:"Confirm the deletion. Without it, the command only says what it would delete."`
	WithoutCopy bool   `env:"-" help:"Delete the store even if its upload to the archive fails. The events that the archive lacks are then lost."`
}

func (c *deleteStoreCommand) Run(ctx context.Context, admin *adminCommand) error {
	var result adminapi.DeletionResult
	var err error
	if c.Yes {
		result, err = c.deleteStore(ctx, &admin.Client)
	} else {
		err = c.describeStore(ctx, &admin.Client)
	}
	if apiwire.HasCode(err, apiwire.CodeUploadFailed) {
		return fmt.Errorf("%w; run the command again once the archive works, or pass --without-copy to lose those events", err)
	} else if err != nil && !apiwire.HasCode(err, wire.CodeStoreDeleted) {
		return err
	}
	text := fmt.Sprintf("Store %q is deleted.\n", c.Store)
	if result.ArchiveError != "" {
		text += fmt.Sprintf("The archive may lack its events: %s.\n", result.ArchiveError)
	} else if result.ArchiveGraceSeconds > 0 {
		text += fmt.Sprintf("The archive keeps it for %v; see lineal restore --store.\n", time.Duration(result.ArchiveGraceSeconds*float64(time.Second)))
	}
	_, err = fmt.Print(text)
	return err
}

// describeStore always returns an error.
func (c *deleteStoreCommand) describeStore(ctx context.Context, flags *clientFlags) error {
	client, err := flags.newHedgingClient()
	if err != nil {
		return err
	}
	head, err := client.ReadHead(ctx, c.Store)
	if err != nil {
		return err
	}
	return fmt.Errorf("store %q has %d events; pass --yes to delete them and block the ID", c.Store, head.Seq)
}

// deleteStore keeps the first generation in every attempt, because the store may have been deleted and revived meanwhile.
func (c *deleteStoreCommand) deleteStore(ctx context.Context, flags *clientFlags) (result adminapi.DeletionResult, err error) {
	var generation eventlog.StoreGeneration
	err = repeatIfStateChanged(func() (err error) {
		deletion := adminapi.StoreDeletion{StoreID: c.Store, WithoutCopy: c.WithoutCopy}
		if err := flags.callAdmin(ctx, http.MethodPost, "prepare-deletion", deletion, &deletion); err != nil {
			return err
		}
		generation = cmp.Or(generation, deletion.Generation)
		deletion.Generation = generation
		result, err = c.sendDeletion(ctx, flags, deletion)
		return err
	})
	return result, err
}

func (c *deleteStoreCommand) sendDeletion(ctx context.Context, flags *clientFlags, deletion adminapi.StoreDeletion) (result adminapi.DeletionResult, err error) {
	for {
		if err = flags.callAdmin(ctx, http.MethodPost, "delete-store", deletion, &result); !apiwire.HasCode(err, apiwire.CodeUploadPending) {
			return result, err
		}
		fmt.Fprintf(os.Stderr, "Store %q refuses pushes and is being uploaded. Its deletion continues without this command.\n", c.Store)
	}
}
