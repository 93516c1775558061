package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wistera/lineal/internal/eventlog"
)

// Pebble reads a damaged manifest as one that a crash cut short: it forgets the tables
// after the damage and replays the newest write-ahead log on what is left. To detect
// that gap, batch n adds marker n and deletes marker n-1, except that marker 1 stays.
// So a prefix of the batches has marker 1 and at most one other.
const markerPrefix = 0

func buildMarkerKey(batchNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{markerPrefix}, batchNumber)
}

// addMarker requires a batch without an index, whose methods return no error.
func addMarker(batch *pebble.Batch, batchNumber uint64) {
	_ = batch.Set(buildMarkerKey(batchNumber), nil, nil)
	if batchNumber > 2 {
		_ = batch.SingleDelete(buildMarkerKey(batchNumber-1), nil)
	}
}

// readBatchCount returns the number of batches in reader, and checks that they are a prefix.
func readBatchCount(reader Reader) (uint64, error) {
	var markers []uint64
	err := reader.Scan(buildMarkerKey(0), []byte{markerPrefix + 1}, func(key, _ []byte) (bool, error) {
		markers = append(markers, binary.BigEndian.Uint64(key[len(key)-8:]))
		return true, nil
	})
	if err != nil || len(markers) == 0 {
		return 0, err
	}
	if markers[0] != 1 || len(markers) > 2 {
		return 0, fmt.Errorf("writes are missing between the batches %v, so the MANIFEST is damaged or a log file is lost: %w", markers, eventlog.ErrCorrupt)
	}
	return markers[len(markers)-1], nil
}
