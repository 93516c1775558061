// Package command holds the flags and the exit handling that the examples share.
package command

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"

	"github.com/wistera/lineal/client"
)

// Run parses the flags and calls run. The token, if any, comes from LINEAL_TOKEN.
func Run(defaultStoreID string, run func(ctx context.Context, server client.Server, storeID string) error) {
	urls := flag.String("url", "http://127.0.0.1:7400", "comma-separated URLs of the nodes")
	storeID := flag.String("store", defaultStoreID, "store ID")
	flag.Parse()
	server := client.Server{URLs: strings.Split(*urls, ",")}
	if token := os.Getenv("LINEAL_TOKEN"); token != "" {
		server.Token = func(context.Context) (string, error) { return token, nil }
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, server, *storeID); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}
