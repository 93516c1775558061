package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

type (
	// StorePage is a part of the list of stores or of the feed of changed stores. It may be empty.
	StorePage = apiwire.StorePage
	// StoreHead is the state of a store at some time.
	StoreHead = apiwire.StoreHead
	// Shard is one of Count disjoint sets of stores, with an Index from 0. The zero value has all stores.
	Shard = apiwire.Shard
)

// StoreListOptions selects stores. The token needs a rule whose prefix covers Prefix.
type StoreListOptions struct {
	Prefix string
	Shard  Shard
	// After is the Cursor of an earlier page of the same function, Prefix and Shard, or empty.
	After string
}

// Cluster reads many stores over one pool of connections and with one token.
type Cluster struct{ shared *endpoint }

// NewCluster returns a Cluster. It opens no connection.
func NewCluster(server Server) (*Cluster, error) {
	// Its own requests name no store, so any ID serves.
	reader, err := NewReader("*", server)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	return &Cluster{reader.endpoint}, nil
}

// Close releases idle connections.
func (c *Cluster) Close() { c.shared.close() }

// NewReader returns a Reader that needs no Close.
func (c *Cluster) NewReader(storeID string) *Reader {
	e := &endpoint{storeID: storeID, server: c.shared.server, urls: c.shared.urls}
	e.apiOnce.Do(func() { e.api = c.shared.getAPI() })
	return &Reader{e}
}

// ListStores yields each store once, in no particular order. An error is the last item.
func (c *Cluster) ListStores(ctx context.Context, options StoreListOptions) iter.Seq2[StorePage, error] {
	return c.readStorePages(ctx, apiwire.StoreListPath, options, 0, nil)
}

// WatchStores yields every store, and then each store whenever it has changed. It may repeat a
// store, as after a change of leaders, but misses none. While the cluster is unreachable, it
// keeps trying. An error is the last item.
func (c *Cluster) WatchStores(ctx context.Context, options StoreListOptions) iter.Seq2[StorePage, error] {
	return c.readStorePages(ctx, apiwire.StoreChangesPath, options, 0, func(error) {})
}

// readStorePages calls onRetry each time that the feed has made no progress for readRetryTimeout.
func (c *Cluster) readStorePages(ctx context.Context, path string, options StoreListOptions, limit int, onRetry func(error)) iter.Seq2[StorePage, error] {
	return func(yield func(StorePage, error) bool) {
		query, isLive := apiwire.StoreQuery{Prefix: options.Prefix, Shard: options.Shard, Cursor: options.After, Limit: limit}, path == apiwire.StoreChangesPath
		for isRetry := true; isRetry; {
			for page, err := range c.shared.getAPI().ReadStorePages(ctx, path, query, isLive) {
				if isRetry = err != nil && isLive && ctx.Err() == nil && !c.shared.isPermanent(err); isRetry {
					onRetry(exposeServerError(err))
					time.Sleep(getBackoff(0))
				} else if query.Cursor = page.Cursor; !yield(page, exposeServerError(err)) {
					return
				}
			}
		}
	}
}
