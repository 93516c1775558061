package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
)

type markEventCommand struct {
	Store string `arg:"" help:"ID of the store."`
	Seq   uint64 `arg:"" help:"Sequence number of the event, as in the devices' error."`
	Yes   bool   `env:"-" help:"Confirm the mark. Without it, the command only shows the event."`
}

func (c *markEventCommand) Run(ctx context.Context, admin *adminCommand) error {
	if c.Seq == 0 {
		return errors.New("seq is 0, but sequence numbers start at 1")
	}
	if !c.Yes {
		return c.previewEvent(ctx, admin)
	}
	if err := admin.Client.callAdmin(ctx, http.MethodPost, "mark-event", eventmarks.Mark{StoreID: c.Store, Seq: c.Seq}, new(eventmarks.Mark)); err != nil {
		return err
	}
	_, err := fmt.Printf("Event %d of store %q is marked. A device whose reducer fails on it passes it with no effect.\n", c.Seq, c.Store)
	return err
}

func (c *markEventCommand) previewEvent(ctx context.Context, admin *adminCommand) error {
	client, err := admin.Client.newHedgingClient()
	if err != nil {
		return err
	}
	page, err := client.ReadPage(ctx, c.Store, apiwire.Query{AfterSeq: new(c.Seq - 1), Limit: 1, TrustsSeq: true})
	if err != nil {
		return err
	}
	if len(page.Events) == 0 {
		return fmt.Errorf("store %q has no event with seq %d; its head is %d", c.Store, c.Seq, page.HeadSeq)
	}
	event := page.Events[0]
	return fmt.Errorf("event %d is from client %q, with type %q and data %.200q; pass --yes to mark it for good", c.Seq, event.ClientID, event.Type, event.Data)
}
