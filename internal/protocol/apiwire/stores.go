package apiwire

import (
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The paths of the list of stores and of the feed of changed stores.
const (
	StoreListPath    = "/v1/stores"
	StoreChangesPath = "/v1/store-changes"
)

// StoreQuery holds the parameters of both.
type StoreQuery struct {
	// Cursor is empty at the start.
	Prefix, Cursor string
	Shard          Shard
	// Limit is approximate. 0 selects the default.
	Limit int
	// Wait applies to the feed while it has no change.
	Wait time.Duration
}

// Encode returns the query parameters.
func (q StoreQuery) Encode() url.Values {
	values := Query{Limit: q.Limit, Wait: q.Wait}.Encode()
	values.Set("prefix", q.Prefix)
	values.Set("cursor", q.Cursor)
	if q.Shard != (Shard{}) {
		values.Set("shard", fmt.Sprintf("%d/%d", q.Shard.Index, q.Shard.Count))
	}
	return values
}

// ParseStoreQuery reverses StoreQuery.Encode.
func ParseStoreQuery(rawQuery string) (query StoreQuery, err error) {
	parser := newParameterParser(rawQuery)
	parser.refuseUnknown([]string{"prefix", "shard", "cursor", "limit", "wait_ms"})
	query.Prefix, _ = parser.getValue("prefix")
	if query.Prefix != "" {
		parser.recordError(eventlog.ValidateName("prefix", query.Prefix))
	}
	if text, isPresent := parser.getValue("shard"); isPresent {
		query.Shard, err = ParseShard(text)
		parser.recordError(err)
	}
	query.Cursor, _ = parser.getValue("cursor")
	query.Limit, query.Wait = parser.parseLimit(), parser.parseWait()
	return query, parser.err
}

// StoreHead is the state of a store at some time. A deleted store has no events.
type StoreHead struct {
	StoreID   string `json:"store_id"`
	HeadSeq   uint64 `json:"head_seq"`
	IsDeleted bool   `json:"is_deleted,omitzero"`
	// Generation is set in the feed, unless the store is deleted. While it stays the same, the store's log only grows.
	Generation eventlog.StoreGeneration `json:"generation,omitzero"`
}

// StorePage is a part of the list or of the feed.
type StorePage struct {
	Stores []StoreHead `json:"stores"`
	Cursor string      `json:"cursor"`
	// HasMore is false at the end of the list, and when the feed has reached the present.
	HasMore bool `json:"has_more"`
	// Relisted is nil unless the feed begins to list partitions from their start. It names no store that a
	// partition has lost, so a reader must check its cursors of these partitions.
	Relisted *PartitionSet `json:"relisted,omitempty"`
}

// PartitionSet selects some of the Count partitions of a cluster.
type PartitionSet struct {
	Count int `json:"partition_count"`
	// Indexes is in ascending order.
	Indexes []uint64 `json:"partitions"`
}

// Contains reports whether one of the partitions holds the store.
func (s *PartitionSet) Contains(storeID string) bool {
	_, isFound := slices.BinarySearch(s.Indexes, eventlog.FindPartition(storeID, max(s.Count, 1)))
	return isFound
}
