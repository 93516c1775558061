package export

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/httpapi"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	defaultStoreLimit = 1000
	maxStoreLimit     = 10_000
	storePollInterval = 250 * time.Millisecond
	// A poll needs a compressor for the cursor, and has each position and store in several calls and encodings.
	pollBaseSize, pollPartitionSize, pollStoreSize = 1 << 20, 1 << 10, 1 << 10
	// listMemoryTimeout bounds the wait for the memory of one step.
	listMemoryTimeout = 5 * time.Second
)

var errListMemory = fmt.Errorf("wait %v for the memory of a store list: %w", listMemoryTimeout, memory.ErrExhausted)

// storeLister serves the list of stores and the feed of changed stores, by asking the leader of
// each partition. A leader that does not know a position lists its stores again, so the feed
// needs no replicated state and still misses nothing.
type storeLister struct {
	env           *nodeenv.Environment
	gateway       *gateway.Gateway
	authenticator *auth.Authenticator
	pollMemory    *memory.Use
	readStores    rpc.Procedure[storeCall, storeResult]
}

func (s *storeLister) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if err := s.servePage(response, request); err != nil {
		httpapi.WriteError(response, err)
	}
}

func (s *storeLister) servePage(response http.ResponseWriter, request *http.Request) error {
	grant, err := s.authenticator.AuthenticateRequest(request)
	if err != nil {
		return err
	}
	query, err := apiwire.ParseStoreQuery(request.URL.RawQuery)
	coveringPrefix, rightError := grant.FindCoveringPrefix(query.Prefix)
	if err = cmp.Or(err, rightError); err != nil {
		return err
	}
	ctx, cancel := httpapi.WithTokenExpiry(request.Context(), grant)
	defer cancel()
	// A reader can choose among many prefixes, so that of its rule names the share. No store ID has a control character.
	owner, group := "\x01"+coveringPrefix, grant.GetShareName()
	reader, err := s.gateway.AdmitReader(owner, group, request)
	if err != nil {
		response.Header().Set("Connection", "close")
		return err
	}
	defer reader.Release()
	reservation := s.pollMemory.NewGroupReservation(owner, group)
	defer reservation.Release()
	reserve := func(size int) error {
		ctx, cancel := context.WithTimeoutCause(ctx, listMemoryTimeout, errListMemory)
		defer cancel()
		return reservation.WaitForSize(ctx, size)
	}

	cursor := &storeCursor{request.URL.Path == apiwire.StoreChangesPath, query.Prefix, query.Shard, make([]partitionPosition, s.env.Placement.Load().PartitionCount())}
	if query.Cursor != "" {
		err = cursor.resumeAt(query.Cursor, reserve)
	}
	if err = cmp.Or(err, reader.Grow(cursor.estimateSize())); err != nil {
		return err
	}
	if !grant.ExpiresAt.IsZero() {
		query.Wait = min(query.Wait, time.Until(grant.ExpiresAt)-storePollInterval)
	}
	limit := min(cmp.Or(query.Limit, defaultStoreLimit), maxStoreLimit)
	for endTime := time.Now().Add(query.Wait); ; {
		if err := reserve(pollBaseSize + pollPartitionSize*len(cursor.Partitions) + 4*cursor.estimateSize() + pollStoreSize*limit); err != nil {
			return err
		}
		page, err := (&storePoll{storeLister: s, cursor: cursor}).readPage(ctx, limit)
		if err = cmp.Or(httpapi.CheckTokenExpiry(grant.ExpiresAt), err); err != nil {
			return err
		}
		if len(page.Stores) > 0 || page.HasMore || page.Relisted != nil || !cursor.IsFeed || time.Until(endTime) < storePollInterval {
			page.Cursor = cursor.String()
			reservation.Resize(2*len(page.Cursor) + pollStoreSize*len(page.Stores))
			httpapi.WriteJSONUntil(response, page, grant)
			return nil
		}
		reservation.Release()
		if _, err := nodeenv.ReceiveResult(ctx, s.env, time.After(storePollInterval)); err != nil {
			return err
		}
	}
}
