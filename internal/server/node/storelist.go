package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/httpapi"
)

const (
	defaultStoreLimit = 1000
	maxStoreLimit     = 10_000
	storePollInterval = 250 * time.Millisecond
)

// storeLister serves the list of stores and the feed of changed stores, by asking the leader of
// each partition. A leader that does not know a position lists its stores again, so the feed
// needs no replicated state and still misses nothing.
type storeLister struct {
	*environment
	loop          *loop
	replicas      *replicaReader
	gateway       *gateway.Gateway
	authenticator *auth.Authenticator
	readStores    procedure[storeCall, storeResult]
}

type storeCall struct {
	IsFeed    bool                          `json:"is_feed"`
	MaxCount  int                           `json:"max_count"`
	Positions map[uint64]*partitionPosition `json:"positions"`
}

type storeResult struct {
	Stores []apiwire.StoreHead `json:"stores"`
	// Positions covers the partitions that the node leads.
	Positions map[uint64]*partitionPosition `json:"positions"`
}

func newStoreLister(b *Backend, gateway *gateway.Gateway, authenticator *auth.Authenticator) *storeLister {
	lister := &storeLister{environment: b.environment, loop: b.loop, replicas: b.replicas, gateway: gateway, authenticator: authenticator}
	lister.readStores = registerProcedure(b.calls, "read_stores", lister.readOwnStores)
	return lister
}

func (s *storeLister) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if page, err := s.readPage(request); err != nil {
		httpapi.WriteError(response, err)
	} else {
		httpapi.WriteJSON(response, page)
	}
}

func (s *storeLister) readPage(request *http.Request) (page apiwire.StorePage, _ error) {
	grant, err := s.authenticator.AuthenticateRequest(request)
	if err != nil {
		return page, err
	}
	query, err := apiwire.ParseStoreQuery(request.URL.RawQuery)
	if err = cmp.Or(err, grant.CheckPrefix(query.Prefix)); err != nil {
		return page, err
	}
	release, err := s.gateway.AdmitReader("")
	if err != nil {
		return page, err
	}
	defer release()
	cursor := storeCursor{storeCursorVersion, request.URL.Path == apiwire.StoreChangesPath, query.Prefix, make([]partitionPosition, s.placement.Load().PartitionCount())}
	if query.Cursor != "" {
		if err := cursor.resumeAt(query.Cursor); err != nil {
			return page, err
		}
	}
	if !grant.ExpiresAt.IsZero() {
		query.Wait = min(query.Wait, time.Until(grant.ExpiresAt))
	}
	for endTime := time.Now().Add(query.Wait); err == nil; _, err = receiveResult(request.Context(), s.environment, time.After(storePollInterval)) {
		page, err := s.advanceCursor(request.Context(), &cursor, min(cmp.Or(query.Limit, defaultStoreLimit), maxStoreLimit))
		if err != nil || len(page.Stores) > 0 || page.HasMore || !cursor.IsFeed || time.Until(endTime) < storePollInterval {
			page.Cursor = cursor.String()
			return page, err
		}
	}
	return page, err
}

func (s *storeLister) advanceCursor(ctx context.Context, cursor *storeCursor, limit int) (apiwire.StorePage, error) {
	current, positions := s.placement.Load(), map[uint64]map[uint64]*partitionPosition{}
	unanswered := map[uint64]bool{}
	for partition := range uint64(len(cursor.Partitions)) {
		if position := cursor.Partitions[partition]; cursor.IsFeed || !position.IsListed {
			unanswered[partition] = true
			for _, nodeID := range current.Replicas(partition) {
				if positions[nodeID] == nil {
					positions[nodeID] = map[uint64]*partitionPosition{}
				}
				positions[nodeID][partition] = new(position)
			}
		}
	}
	page, maxCount := apiwire.StorePage{Stores: []apiwire.StoreHead{}}, max(1, limit/max(1, len(positions)))
	for _, result := range mapConcurrently(slices.Collect(maps.Keys(positions)), func(nodeID uint64) storeResult {
		result, _ := s.readStores(ctx, nodeID, storeCall{cursor.IsFeed, maxCount, positions[nodeID]}) // Its partitions stay unanswered.
		return result
	}) {
		for partition, position := range result.Positions {
			cursor.Partitions[partition] = *position
			delete(unanswered, partition)
		}
		page.HasMore = page.HasMore || len(result.Stores) == maxCount
		page.Stores = append(page.Stores, slices.DeleteFunc(result.Stores, func(store apiwire.StoreHead) bool {
			return !strings.HasPrefix(store.StoreID, cursor.Prefix) || (store.IsDeleted && !cursor.IsFeed)
		})...)
	}
	if len(unanswered) > 0 && len(page.Stores) == 0 && !page.HasMore {
		return page, fmt.Errorf("%d partitions have no reachable leader: %w", len(unanswered), backend.ErrUnavailable)
	}
	page.HasMore = page.HasMore || len(unanswered) > 0
	return page, nil
}

func (s *storeLister) readOwnStores(ctx context.Context, call storeCall) (storeResult, error) {
	// A random order keeps busy partitions from starving the others.
	partitions := slices.Collect(maps.Keys(call.Positions))
	rand.Shuffle(len(partitions), func(a, b int) { partitions[a], partitions[b] = partitions[b], partitions[a] })
	result, err := runOnLoop(ctx, s.loop, func(time.Time) storeResult { return s.readChanges(call, partitions) })
	for _, partition := range partitions {
		position, maxCount := result.Positions[partition], call.MaxCount-len(result.Stores)
		if position == nil || position.IsListed || maxCount == 0 {
			continue
		}
		stores, err := s.replicas.disk.db.ListStores(partition, position.AfterStoreID, maxCount)
		if err != nil {
			return storeResult{}, s.replicas.convertReadError(partition, err)
		}
		for _, store := range stores {
			result.Stores, position.AfterStoreID = append(result.Stores, apiwire.StoreHead{StoreID: store.ID, HeadSeq: store.Head.Seq, IsDeleted: store.Head.IsDeleted}), store.ID
		}
		if len(stores) < maxCount {
			position.IsListed, position.AfterStoreID = true, ""
		}
	}
	if err != nil {
		return storeResult{}, err
	}
	// A replica that was removed meanwhile has listed nothing.
	return runOnLoop(ctx, s.loop, func(time.Time) storeResult {
		for partition := range result.Positions {
			if !s.loop.engine.Leader.IsServing(partition) {
				return storeResult{}
			}
		}
		return result
	})
}

// readChanges runs on the loop.
func (s *storeLister) readChanges(call storeCall, partitions []uint64) storeResult {
	led, result := s.loop.engine.Leader, storeResult{Positions: map[uint64]*partitionPosition{}}
	for _, partition := range partitions {
		if !led.IsServing(partition) {
			continue
		}
		position := call.Positions[partition]
		if result.Positions[partition] = position; !call.IsFeed || len(result.Stores) == call.MaxCount {
			continue
		}
		changes, next, isKnown := led.ReadChanges(partition, position.getChangePosition(), call.MaxCount-len(result.Stores))
		if !isKnown {
			*position = partitionPosition{}
		}
		position.LeaderID, position.ChangeID = next.LeaderID, next.ChangeID
		for _, change := range changes {
			result.Stores = append(result.Stores, apiwire.StoreHead{StoreID: change.StoreID, HeadSeq: change.HeadSeq, IsDeleted: change.IsDeleted})
		}
	}
	return result
}
