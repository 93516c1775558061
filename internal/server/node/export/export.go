// Package export serves the HTTP endpoints that span stores: their list, the feed of changed ones, and batch reads.
package export

import (
	"net/http"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

// Config holds what the endpoints use of the node.
type Config struct {
	Loop          nodeenv.Loop
	Calls         *rpc.Calls
	Leaders       *requests.Client
	Replicas      *reads.LocalReader
	Gateway       *gateway.Gateway
	Authenticator *auth.Authenticator
	// FindLeaderID returns 0 for an unknown leader.
	FindLeaderID func(storeID string) uint64
}

// Register adds the endpoints to mux, and their procedures to config.Calls.
func Register(mux *http.ServeMux, config Config) {
	env := config.Loop.Environment()
	stores := &storeReader{loop: config.Loop, leaders: config.Leaders, replicas: config.Replicas}
	lister := &storeLister{
		env: env, gateway: config.Gateway, authenticator: config.Authenticator, pollMemory: config.Gateway.Memory().AddUse("store_lists", 0.5),
		readStores: rpc.Register(config.Calls, "read_stores", stores.readOwnStores),
	}
	mux.Handle("GET "+apiwire.StoreListPath, lister)
	mux.Handle("GET "+apiwire.StoreChangesPath, lister)
	replica := &batchReplica{env: env, leaders: config.Leaders, replicas: config.Replicas, log: config.Gateway.Log()}
	mux.Handle("POST "+apiwire.BatchReadPath, &batchReader{
		storeLister: lister, calls: config.Calls, findLeaderID: config.FindLeaderID, readRanges: rpc.Register(config.Calls, "read_ranges", replica.readRanges),
	})
}
