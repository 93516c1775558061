package node

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"

	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	storeCursorVersion = 1
	maxStoreCursorSize = 4 << 20
)

// storeCursor is a position in the list of stores or in the feed of changed stores.
type storeCursor struct {
	Version int    `json:"version"`
	IsFeed  bool   `json:"is_feed"`
	Prefix  string `json:"prefix"`
	// Partitions is indexed by partition.
	Partitions []partitionPosition `json:"partitions"`
}

// partitionPosition has short names, because a cursor has one for each partition.
type partitionPosition struct {
	LeaderID uint64 `json:"l,omitzero"`
	ChangeID uint64 `json:"c,omitzero"`
	// Until IsListed, the partition's stores after AfterStoreID are still to be listed.
	IsListed     bool   `json:"d,omitzero"`
	AfterStoreID string `json:"a,omitzero"`
}

func (p *partitionPosition) getChangePosition() leader.ChangePosition {
	return leader.ChangePosition{LeaderID: p.LeaderID, ChangeID: p.ChangeID}
}

func (c *storeCursor) String() string {
	var data bytes.Buffer
	writer := zlib.NewWriter(&data)
	_ = json.NewEncoder(writer).Encode(c) // Neither the type nor a bytes.Buffer can fail.
	_ = writer.Close()
	return base64.RawURLEncoding.EncodeToString(data.Bytes())
}

// resumeAt moves c, which is at the start, to the position of token.
func (c *storeCursor) resumeAt(token string) error {
	var parsed storeCursor
	var data []byte
	reader, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, bytes.NewBufferString(token)))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, maxStoreCursorSize))
	}
	switch {
	case err != nil || json.Unmarshal(data, &parsed) != nil || parsed.Version != storeCursorVersion || parsed.IsFeed != c.IsFeed:
		return fmt.Errorf("cursor %.32q is not from this endpoint: %w", token, eventlog.ErrInvalid)
	case parsed.Prefix != c.Prefix:
		return fmt.Errorf("cursor is for prefix %.256q, not %q: %w", parsed.Prefix, c.Prefix, eventlog.ErrInvalid)
	case len(parsed.Partitions) == len(c.Partitions):
		// A cursor from a cluster with other partitions starts again, as after a change of leaders.
		c.Partitions = parsed.Partitions
	}
	return nil
}
