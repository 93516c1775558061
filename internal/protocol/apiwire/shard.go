package apiwire

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// Shard is one of Count disjoint sets of stores, with an Index from 0. The zero value has all stores.
type Shard struct {
	Index uint32 `json:"index"`
	Count uint32 `json:"count"`
}

// ParseShard reverses Shard.String.
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	count, countErr := strconv.ParseUint(countText, 10, 32)
	if indexErr != nil || countErr != nil || index >= count {
		return Shard{}, newInvalidError("shard is %.64q, expected INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	if count == 1 {
		return Shard{}, nil
	}
	return Shard{uint32(index), uint32(count)}, nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Contains is the same on every cluster and in every release.
func (s Shard) Contains(storeID string) bool {
	return s.Count == 0 || crc32.ChecksumIEEE([]byte(storeID))%s.Count == s.Index
}
