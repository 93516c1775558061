package apiclient

import (
	"context"
	"iter"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	storeChangeWait = 25 * time.Second
	// minStorePollInterval lets the changes of a busy cluster accumulate, because a request involves every node.
	minStorePollInterval = 250 * time.Millisecond
)

// ReadStorePages yields the pages of path, which is apiwire.StoreListPath or StoreChangesPath.
// It ends after an error and, unless isLive, after the last page.
func (c *Client) ReadStorePages(ctx context.Context, path string, query apiwire.StoreQuery, isLive bool) iter.Seq2[apiwire.StorePage, error] {
	return func(yield func(apiwire.StorePage, error) bool) {
		for query := query; ; {
			var page apiwire.StorePage
			nextPoll := time.After(minStorePollInterval)
			err := c.retry(ctx, func(current *attempt) error {
				request := call{
					method: http.MethodGet, path: path, parameters: query.Encode(), holdDuration: query.Wait,
					checkResult: requireMember(func() bool { return page.Cursor != "" }),
				}
				// A retry does not wait for changes, so that it can be hedged.
				query.Wait = 0
				return current.fetchJSON(ctx, request, &page)
			})
			if !yield(page, err) || err != nil || (!page.HasMore && !isLive) {
				return
			}
			if query.Cursor = page.Cursor; !page.HasMore {
				query.Wait = storeChangeWait
				select {
				case <-nextPoll:
				case <-ctx.Done():
				}
			}
		}
	}
}
