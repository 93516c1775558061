package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

type storesCommand struct {
	clientFlags `embed:""`
	Prefix      string `env:"-" help:"Print only the stores whose ID has this prefix."`
	Follow      bool   `env:"-" help:"Keep running, and print each store again when it changes."`
	CursorFile  string `env:"-" type:"path" placeholder:"FILE" help:"Print only the stores that have changed since the last run with this file."`
}

func (c *storesCommand) Run(ctx context.Context) error {
	client, err := c.newReadClient(c.Follow)
	if err != nil {
		return err
	}
	path, query := apiwire.StoreListPath, apiwire.StoreQuery{Prefix: c.Prefix}
	if c.Follow || c.CursorFile != "" {
		path = apiwire.StoreChangesPath
	}
	if _, err := os.Stat(c.CursorFile); c.CursorFile != "" && !errors.Is(err, fs.ErrNotExist) {
		if query.Cursor, err = readSecretFile(c.CursorFile); err != nil {
			return err
		}
	}
	output := bufio.NewWriter(os.Stdout)
	encoder := json.NewEncoder(output)
	for page, err := range client.ReadStorePages(ctx, path, query, c.Follow) {
		if c.Follow && ctx.Err() != nil {
			break
		}
		for _, store := range page.Stores {
			err = errors.Join(err, encoder.Encode(store))
		}
		if err = errors.Join(err, output.Flush()); err == nil && c.CursorFile != "" {
			err = atomicfile.Replace(c.CursorFile, []byte(page.Cursor+"\n"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
