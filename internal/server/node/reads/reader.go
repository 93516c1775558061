// Package reads serves blocks, outcomes and backup pages from replicas, on any goroutine.
// Whatever a replica has applied is committed. A read that must be current passes a barrier first.
package reads

import (
	"context"

	"golang.org/x/sync/singleflight"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

// BlockFetcher returns blocks with the events of the evicted ones.
type BlockFetcher func(ctx context.Context, storeID string, blocks []eventlog.Block) ([]eventlog.Block, error)

// Reader reads any store, from this node's replica if that has the events, and otherwise from a peer's.
type Reader struct {
	env         *nodeenv.Environment
	loop        nodeenv.Loop
	calls       *rpc.Calls
	leaders     *requests.Client
	local       *LocalReader
	fetchBlocks BlockFetcher
	pageReads   singleflight.Group
}

// NewReader also makes local serve the reads of peers.
func NewReader(loop nodeenv.Loop, calls *rpc.Calls, leaders *requests.Client, local *LocalReader, fetchBlocks BlockFetcher) *Reader {
	calls.ServeBlocks = local.serveBlocks
	calls.RegisterRaw(backupPageProcedure, local.serveBackupPage)
	return &Reader{env: loop.Environment(), loop: loop, calls: calls, leaders: leaders, local: local, fetchBlocks: fetchBlocks}
}
