package lean

import (
	"context"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiclient"
)

// The SDK's times for HTTP reads.
const searchInterval, searchTimeout, idleTimeout = time.Minute, 5 * time.Second, 30 * time.Second

// snapshotSearch asks for a snapshot during a long backlog, and ignores the answer. The SDK's
// request costs a node a second connection, also if the store has no snapshot.
type snapshotSearch struct {
	nextSearchTime time.Time
	// cancelSearch is nil before the first search.
	cancelSearch context.CancelFunc
}

// considerSnapshot requires a primary.
func (d *Device) considerSnapshot(status *syncstate.Status) {
	if status.HeadSeq < status.Cursor.Seq+snapshotsync.DefaultMinBacklog || d.now.Before(d.nextSearchTime) {
		return
	}
	d.stopSnapshotSearch()
	ctx, cancel := context.WithCancel(context.Background())
	d.nextSearchTime, d.cancelSearch = d.now.Add(searchInterval), cancel
	transport := &http.Transport{DialContext: d.config.Link.Dial, TLSClientConfig: d.config.TLSConfig.Clone(), IdleConnTimeout: idleTimeout}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	config := apiclient.Config{
		URLs: []string{d.primary.attempt.URL}, HTTPClient: &http.Client{Transport: transport}, GetToken: d.config.GetToken, RetryTimeout: searchTimeout,
	}
	go func() {
		if api, err := apiclient.New(config); err == nil {
			_, _ = api.FindSnapshot(ctx, d.config.StoreID, reducerVersion) // Only the request's cost matters.
		}
	}()
}

func (s *snapshotSearch) stopSnapshotSearch() {
	if s.cancelSearch != nil {
		s.cancelSearch()
	}
}
