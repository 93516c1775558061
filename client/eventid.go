package client

import (
	"slices"
	"strconv"
	"strings"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The log has no mark of an atomic commit, so the event IDs tell another storage of the same client which
// events a recovery must keep together. From a Store's first atomic commit on, its counters exceed minRunCounter
// and a skipped one ends a run. A run consists of whole commits, and is within the limits of an atomic commit.
const (
	minRunCounter = 1_000_000_000
	// Each skipped counter lengthens the cursors of pending streams. So only the commits
	// before this many pending events have a run each, and a backlog shares them.
	maxSeparatePendingCount = 8
	// maxSharedRunSize leaves room for replacements.
	maxSharedRunSize = eventlog.MaxGroupSize / 2
)

// idGenerator assigns the event IDs of one Store. A copy continues independently.
type idGenerator struct {
	prefix                 string
	counter                uint64
	runEventCount, runSize int
}

// encodeCommit returns the records of an atomic commit or of a single event, which follows pendingCount others.
func (g *idGenerator) encodeCommit(events []Event, clientID string, pendingCount int) []Record {
	if len(events) > 1 && g.counter < minRunCounter {
		g.counter, g.runEventCount, g.runSize = minRunCounter, 0, 0
	}
	records, size := make([]Record, len(events)), 0
	for index, event := range events {
		event.ClientID, event.ID = clientID, g.prefix+strconv.FormatUint(g.counter+uint64(index)+1, 10)
		records[index] = eventlog.NewRecord(new(event.ToLogEvent()))
		size += len(records[index].Bytes)
	}
	isRunFull := g.runEventCount+len(events) > eventlog.MaxGroupEventCount || g.runSize+size > maxSharedRunSize
	if g.counter >= minRunCounter && g.runEventCount > 0 && (isRunFull || pendingCount < maxSeparatePendingCount) {
		g.counter, g.runEventCount, g.runSize = g.counter+1, 0, 0
		return g.encodeCommit(events, clientID, pendingCount)
	}
	g.counter, g.runEventCount, g.runSize = g.counter+uint64(len(events)), g.runEventCount+len(events), g.runSize+size
	return records
}

// inferGroupID returns a group ID for an event of another storage that follows earlier, or "" if it was committed alone.
func inferGroupID(event syncstate.OwnEvent, earlier []syncstate.OwnEvent) string {
	record, _ := eventlog.DecodeRecord(event.Record) // It was decoded before.
	prefix, suffix, _ := strings.Cut(record.ID, ".")
	counter, err := strconv.ParseUint(suffix, 10, 48)
	if err != nil || counter <= minRunCounter || !eventstream.IsGeneratedID(record.ID) {
		return ""
	}
	size := len(event.Record)
	for index, member := range slices.Backward(earlier) {
		distance := uint64(len(earlier) - index)
		if size += len(member.Record); member.Seq+distance != event.Seq || member.GroupID != earlier[len(earlier)-1].GroupID ||
			eventlog.ValidateGroup(int(distance)+1, size) != nil {
			break
		}
		if member.GroupID == prefix+"."+strconv.FormatUint(counter-distance, 10) {
			return member.GroupID
		}
	}
	return record.ID
}
