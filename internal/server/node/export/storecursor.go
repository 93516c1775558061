package export

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// A plain cursor has an object for each partition. It is only read.
	plainCursorVersion, packedCursorVersion = 1, 2
	// maxCursorJSONSize and maxCursorElementCount bound a cursor before it is decoded.
	maxCursorJSONSize     = 4 << 20
	maxCursorElementCount = 5 * placement.MaxPartitionCount
	// cursorReaderSize is the memory of a decompressor.
	cursorReaderSize = 128 << 10
)

// storeCursor is a position in the list of stores or in the feed of changed stores. It names no store outside Prefix.
type storeCursor struct {
	IsFeed bool          `json:"is_feed"`
	Prefix string        `json:"prefix"`
	Shard  apiwire.Shard `json:"shard,omitzero"`
	// Partitions is indexed by partition.
	Partitions []partitionPosition `json:"partitions"`
}

// encodedCursor is the JSON of a cursor. In the packed form, Partitions holds the distinct
// positions in order, each with its LeaderID and ChangeID relative to those of its predecessor.
type encodedCursor struct {
	Version int `json:"version"`
	storeCursor
	// Indexes has the high bytes, and then the low bytes, of each partition's index in Partitions.
	Indexes []byte `json:"indexes,omitempty"`
}

// partitionPosition has short names, because a cursor has one for each partition.
type partitionPosition struct {
	LeaderID uint64 `json:"l,omitzero"`
	ChangeID uint64 `json:"c,omitzero"`
	// Until IsListed, the partition's stores after AfterStoreID are still to be listed.
	IsListed     bool   `json:"d,omitzero"`
	AfterStoreID string `json:"a,omitzero"`
}

func (p partitionPosition) getChangePosition() leader.ChangePosition {
	return leader.ChangePosition{LeaderID: p.LeaderID, ChangeID: p.ChangeID}
}

func (p partitionPosition) isUnstarted() bool    { return !p.IsListed && p.AfterStoreID == "" }
func (p partitionPosition) isPartlyListed() bool { return !p.IsListed && p.AfterStoreID != "" }

// restrictTo returns the equivalent position that names no store outside prefix.
func (p partitionPosition) restrictTo(prefix string) partitionPosition {
	switch {
	case p.isUnstarted():
		return partitionPosition{}
	case p.IsListed:
		p.AfterStoreID = ""
	case p.AfterStoreID < prefix:
		p.AfterStoreID = findPrecedingID(prefix)
	case !strings.HasPrefix(p.AfterStoreID, prefix):
		p.IsListed, p.AfterStoreID = true, ""
	}
	return p
}

// findPrecedingID returns a string that sorts before prefix, and not before any store ID that does.
func findPrecedingID(prefix string) string {
	last, size := utf8.DecodeLastRuneInString(prefix)
	if size == 0 || last == 0 {
		return prefix[:len(prefix)-size]
	}
	for last--; utf16.IsSurrogate(last); {
		last--
	}
	return prefix[:len(prefix)-size] + string(last) + strings.Repeat(string(utf8.MaxRune), eventlog.MaxNameSize/utf8.UTFMax)
}

// selectPartitions returns the partitions whose position matches, in ascending order.
func (c *storeCursor) selectPartitions(isMatch func(partitionPosition) bool) (partitions []uint64) {
	for partition, position := range c.Partitions {
		if isMatch(position) {
			partitions = append(partitions, uint64(partition))
		}
	}
	return partitions
}

func (c *storeCursor) String() string {
	var data bytes.Buffer
	writer := zlib.NewWriter(&data)
	_ = json.NewEncoder(writer).Encode(c.packPositions()) // Neither the type nor a bytes.Buffer can fail.
	_ = writer.Close()
	return base64.RawURLEncoding.EncodeToString(data.Bytes())
}

func (c *storeCursor) packPositions() encodedCursor {
	indexByPosition := map[partitionPosition]int{}
	for _, position := range c.Partitions {
		indexByPosition[position] = 0
	}
	packed := encodedCursor{packedCursorVersion, *c, make([]byte, 2*len(c.Partitions))}
	packed.Partitions = slices.SortedFunc(maps.Keys(indexByPosition), func(a, b partitionPosition) int {
		return cmp.Or(cmp.Compare(a.LeaderID, b.LeaderID), cmp.Compare(a.ChangeID, b.ChangeID))
	})
	var previous partitionPosition
	for index, position := range packed.Partitions {
		indexByPosition[position] = index
		packed.Partitions[index].LeaderID -= previous.LeaderID
		packed.Partitions[index].ChangeID ^= previous.ChangeID
		previous = position
	}
	for partition, position := range c.Partitions {
		index := indexByPosition[position]
		packed.Indexes[partition], packed.Indexes[len(c.Partitions)+partition] = byte(index>>8), byte(index)
	}
	return packed
}

// unpackPositions reverses packPositions. It reports whether e is valid.
func (e *encodedCursor) unpackPositions() (isValid bool) {
	distinct, partitionCount := e.Partitions, len(e.Indexes)/2
	if partitionCount > placement.MaxPartitionCount {
		return false
	}
	for index := 1; index < len(distinct); index++ {
		distinct[index].LeaderID += distinct[index-1].LeaderID
		distinct[index].ChangeID ^= distinct[index-1].ChangeID
	}
	e.Partitions = make([]partitionPosition, partitionCount)
	for partition := range e.Partitions {
		index := int(e.Indexes[partition])<<8 | int(e.Indexes[partitionCount+partition])
		if index >= len(distinct) {
			return false
		}
		e.Partitions[partition] = distinct[index]
	}
	return true
}

// resumeAt moves c, which is at the start, to the position of token. Before it allocates memory, it
// calls reserve with the size of all that it needs from then on, and keeps nothing from before.
func (c *storeCursor) resumeAt(token string, reserve func(size int) error) error {
	errForeign := fmt.Errorf("cursor %.32q is not from this endpoint: %w", token, eventlog.ErrInvalid)
	decompress := func(output io.Writer) error {
		reader, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(token)))
		if err == nil {
			_, err = io.Copy(output, io.LimitReader(reader, maxCursorJSONSize))
		}
		return err
	}
	if err := reserve(cursorReaderSize); err != nil {
		return err
	}
	meter := apiwire.JSONMeter{MaxElementCount: maxCursorElementCount}
	if decompress(&meter) != nil {
		return errForeign
	}
	if err := reserve(cursorReaderSize + meter.EstimateDecodedSize()); err != nil {
		return err
	}
	var buffer bytes.Buffer
	if decompress(&buffer) != nil {
		return errForeign
	}
	var parsed encodedCursor
	isValid := json.Unmarshal(buffer.Bytes(), &parsed) == nil && (parsed.Version == plainCursorVersion || parsed.Version == packedCursorVersion && parsed.unpackPositions())
	hasLongID := func(position partitionPosition) bool {
		return len(position.AfterStoreID) > 2*eventlog.MaxNameSize+utf8.UTFMax
	}
	switch {
	case !isValid || parsed.IsFeed != c.IsFeed || slices.ContainsFunc(parsed.Partitions, hasLongID):
		return errForeign
	case parsed.Prefix != c.Prefix:
		return fmt.Errorf("cursor is for prefix %.256q, not %q: %w", parsed.Prefix, c.Prefix, eventlog.ErrInvalid)
	case parsed.Shard != c.Shard:
		return fmt.Errorf("cursor is for shard %v, not %v: %w", parsed.Shard, c.Shard, eventlog.ErrInvalid)
	case len(parsed.Partitions) == len(c.Partitions):
		// A cursor from a cluster with other partitions starts again, as after a change of leaders.
		for partition, position := range parsed.Partitions {
			c.Partitions[partition] = position.restrictTo(c.Prefix)
		}
	}
	return nil
}

// estimateSize returns the memory of c, in bytes.
func (c *storeCursor) estimateSize() (size int) {
	const positionSize = 40
	for _, position := range c.Partitions {
		size += positionSize + len(position.AfterStoreID)
	}
	return size
}
