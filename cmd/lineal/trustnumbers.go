package main

import (
	"context"
	"fmt"
	"net/http"
)

type trustNumbersCommand struct{}

// Help extends the output of --help.
func (*trustNumbersCommand) Help() string {
	return "After a restore or an accepted loss, a store refuses a base_seq or after_seq beyond the point where its history was cut, " +
		"because the client may have that number from the lost events. Run this once every client that saves numbers has discarded or corrected them. " +
		"Cursors and SDKs do not need it."
}

func (*trustNumbersCommand) Run(ctx context.Context, admin *adminCommand) error {
	if err := admin.Client.callAdmin(ctx, http.MethodPost, "trust-sequence-numbers", struct{}{}, &struct{}{}); err != nil {
		return err
	}
	_, err := fmt.Println("All stores accept any base_seq and after_seq up to their heads.")
	return err
}
