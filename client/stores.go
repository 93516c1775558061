package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type (
	// StorePage is a part of the list of stores or of the feed of changed stores. It may be empty.
	StorePage = apiwire.StorePage
	// StoreHead is the state of a store at some time.
	StoreHead = apiwire.StoreHead
	// Shard is one of Count disjoint sets of stores, with an Index from 0. The zero value has all stores.
	Shard = apiwire.Shard
	// PartitionSet selects some of the partitions of a cluster, and so their stores.
	PartitionSet = apiwire.PartitionSet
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
// store, as after a change of leaders, but misses none that exists; see StorePage.Relisted for lost ones.
// While the cluster is unreachable, it keeps trying, but not while it rejects the tokens. An error is the last item.
func (c *Cluster) WatchStores(ctx context.Context, options StoreListOptions) iter.Seq2[StorePage, error] {
	return c.readStorePages(ctx, apiwire.StoreChangesPath, options, 0, nil)
}

// readStorePages takes the retryState.onRetry of the feed.
func (c *Cluster) readStorePages(ctx context.Context, path string, options StoreListOptions, limit int, onRetry func(error)) iter.Seq2[StorePage, error] {
	return func(yield func(StorePage, error) bool) {
		query, isLive := apiwire.StoreQuery{Prefix: options.Prefix, Shard: options.Shard, Cursor: options.After, Limit: limit}, path == apiwire.StoreChangesPath
		retries := retryState{endpoint: c.shared, onRetry: onRetry}
		for isRetry := true; isRetry; {
			for page, err := range c.shared.getAPI().ReadStorePages(ctx, path, query, isLive) {
				if isRetry = isLive && retries.waitForRetry(ctx, err); isRetry {
					break
				} else if query.Cursor = page.Cursor; !yield(page, exposeServerError(err)) {
					return
				}
			}
		}
	}
}

// retryState paces a series of requests that outlasts outages.
type retryState struct {
	endpoint *endpoint
	// onRetry, if not nil, gets each failure. Otherwise rejected tokens end the series, because nobody would learn of them.
	onRetry      func(error)
	failureCount int
	// rejectionTime is that of the first of the consecutive rejections of a token, or zero.
	rejectionTime time.Time
}

// waitForRetry takes the result of each request, and reports whether to repeat it.
func (r *retryState) waitForRetry(ctx context.Context, err error) bool {
	if err = exposeServerError(err); getErrorCode(err) != wire.CodeUnauthenticated {
		r.rejectionTime = time.Time{}
	} else if r.rejectionTime.IsZero() {
		r.rejectionTime = time.Now()
	} else if r.onRetry == nil && time.Since(r.rejectionTime) > readRetryTimeout {
		return false
	}
	if err == nil || ctx.Err() != nil || r.endpoint.isPermanent(err) {
		r.failureCount = 0
		return false
	}
	if r.onRetry != nil {
		r.onRetry(err)
	}
	select {
	case <-time.After(getBackoff(min(r.failureCount, maxReadBackoffExponent))):
	case <-ctx.Done():
	}
	r.failureCount++
	return true
}
