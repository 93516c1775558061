package main

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/harness/download"
)

type downloadCommand struct {
	download.Config `embed:""`
}

func (c *downloadCommand) Run(ctx context.Context) error {
	result, err := download.Run(ctx, c.Config)
	if err != nil {
		return err
	}
	getSeconds := func(percentile int) float64 {
		return result.Durations[(len(result.Durations)-1)*percentile/100].Seconds()
	}
	fmt.Printf("%d connections read %d events in %d bytes, after %d refusals; at the head in p50 %.2f s, p99 %.2f s, maximum %.2f s\n",
		c.ConnectionCount, result.EventCount.Load(), result.Size.Load(), result.RefusalCount.Load(), getSeconds(50), getSeconds(99), getSeconds(100))
	return nil
}
