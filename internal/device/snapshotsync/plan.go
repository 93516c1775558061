// Package snapshotsync decides when a device takes a snapshot of the view instead of
// reading its backlog, and when a worker publishes one. It does no I/O.
package snapshotsync

import (
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// DefaultMinBacklog is the number of events below which a snapshot is not worth a request.
	DefaultMinBacklog = 10_000
	// switchCost stands for the round trips of a switch, in bytes.
	switchCost = 64 << 10
	// A snapshot is due once the log after the previous one has 1/refreshDivisor of its size.
	refreshDivisor = 8
)

// LocalParts holds the entries of the parts that a device need not download.
type LocalParts map[viewsnapshot.PartID][]keyvalue.Entry

// SplitView sorts entries in place, and yields each part with its entries.
func SplitView(entries []keyvalue.Entry) iter.Seq2[viewsnapshot.Part, []keyvalue.Entry] {
	slices.SortFunc(entries, func(a, b keyvalue.Entry) int { return strings.Compare(a.Key, b.Key) })
	return func(yield func(viewsnapshot.Part, []keyvalue.Entry) bool) {
		startIndex, endIndex := 0, 0
		for part := range viewsnapshot.SplitEntries(func(add func(string, []byte) bool) {
			for _, entry := range entries {
				if endIndex++; !add(entry.Key, entry.Value) {
					return
				}
			}
		}) {
			if !yield(part, entries[startIndex:endIndex]) {
				return
			}
			startIndex = endIndex
		}
	}
}

// IndexParts returns the parts of views, which it sorts in place.
func IndexParts(views ...[]keyvalue.Entry) LocalParts {
	local := LocalParts{}
	for _, view := range views {
		for part, entries := range SplitView(view) {
			local[part.ComputeID()] = entries
		}
	}
	return local
}

// DecodePart returns copies of the entries, so that none keeps the whole part in memory.
func DecodePart(part viewsnapshot.Part) (entries []keyvalue.Entry, err error) {
	err = part.VisitEntries(func(key, value []byte) {
		entries = append(entries, keyvalue.Entry{Key: unsafe.String(unsafe.SliceData(key), len(key)), Value: value}.Clone())
	})
	return entries, err
}

// MeasureMissing returns the bytes to download for parts.
func (l LocalParts) MeasureMissing(parts []viewsnapshot.PartInfo) (size int64) {
	for _, part := range parts {
		if l[part.ID] == nil {
			size += int64(part.Size)
		}
	}
	return size
}

// SelectManifest returns the candidate that saves a view at seq the most bytes, or nil if the log is cheaper.
func SelectManifest(candidates []*viewsnapshot.Manifest, seq uint64, local LocalParts) (best *viewsnapshot.Manifest) {
	bestSaving := float64(switchCost)
	for _, manifest := range candidates {
		backlogSize := (float64(manifest.Cursor.Seq) - float64(seq)) * float64(manifest.EventSize)
		if saving := backlogSize - float64(local.MeasureMissing(manifest.Parts)); saving > bestSaving {
			best, bestSaving = manifest, saving
		}
	}
	return best
}

// GetDueSeq returns the head at which a worker replaces previous, which may be nil.
func GetDueSeq(previous *viewsnapshot.Manifest, minEventCount int) uint64 {
	if previous == nil {
		return uint64(minEventCount)
	}
	size := LocalParts{}.MeasureMissing(previous.Parts)
	return previous.Cursor.Seq + uint64(max(int64(minEventCount), size/refreshDivisor/int64(previous.EventSize)))
}
