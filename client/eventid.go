package client

import (
	"strconv"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// Each skipped counter lengthens the cursors of pending streams. So only the commits
	// before this many pending events have a run each, and a backlog shares them.
	maxSeparatePendingCount = 8
	// maxSharedRunSize leaves room for replacements.
	maxSharedRunSize = eventlog.MaxGroupSize / 2
)

// idGenerator assigns the event IDs of one Store; see eventlog.MinRunCounter. A copy continues independently.
type idGenerator struct {
	prefix                 string
	counter                uint64
	runEventCount, runSize int
}

// encodeCommit returns the records of an atomic commit or of a single event, which follows pendingCount others.
func (g *idGenerator) encodeCommit(events []Event, clientID string, pendingCount int) []Record {
	if len(events) > 1 && g.counter < eventlog.MinRunCounter {
		g.counter, g.runEventCount, g.runSize = eventlog.MinRunCounter, 0, 0
	}
	records, size := make([]Record, len(events)), 0
	for index, event := range events {
		event.ClientID, event.ID = clientID, g.prefix+strconv.FormatUint(g.counter+uint64(index)+1, 10)
		records[index] = eventlog.NewRecord(new(event.ToLogEvent()))
		size += records[index].GetSize()
	}
	isRunFull := g.runEventCount+len(events) > eventlog.MaxGroupEventCount || g.runSize+size > maxSharedRunSize
	if g.counter >= eventlog.MinRunCounter && g.runEventCount > 0 && (isRunFull || pendingCount < maxSeparatePendingCount) {
		g.counter, g.runEventCount, g.runSize = g.counter+1, 0, 0
		return g.encodeCommit(events, clientID, pendingCount)
	}
	g.counter, g.runEventCount, g.runSize = g.counter+uint64(len(events)), g.runEventCount+len(events), g.runSize+size
	return records
}
