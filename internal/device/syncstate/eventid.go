package syncstate

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The log has no mark of an atomic commit, so the event IDs carry the boundaries.
//
// An ID is PREFIX.COUNTER, with a random prefix for each open store. From a store's first atomic commit on, its
// counters exceed MinRunCounter and a skipped one ends a run. A run consists of whole commits, and is within the
// limits of an atomic commit. An event with a lower counter was committed alone, unless it has a legacy ID.
const (
	IDPrefixLength = 11
	MinRunCounter  = 1_000_000_000

	legacyIDPrefixLength = 12
)

var generatedIDPattern = regexp.MustCompile(`^[\w-]{11,12}\.\d{1,14}$`)

// IsLegacyID reports whether an SDK with storage format version 2 or 3 has assigned id.
func IsLegacyID(id string) bool {
	return strings.IndexByte(id, '.') == legacyIDPrefixLength && generatedIDPattern.MatchString(id)
}

// parseID returns the counter 0 for an ID that no SDK has assigned.
func parseID(id string) (prefix string, counter int64) {
	if !generatedIDPattern.MatchString(id) {
		return id, 0
	}
	prefix, suffix, _ := strings.Cut(id, ".")
	counter, _ = strconv.ParseInt(suffix, 10, 64) // The pattern admits only valid numbers.
	return prefix, counter
}

func formatID(prefix string, counter int64) string {
	return prefix + "." + strconv.FormatInt(counter, 10)
}

// countOpenRun counts the last of records that the next event may continue to an atomic commit.
func countOpenRun(records []eventlog.Record) (eventCount int) {
	if len(records) == 0 {
		return 0
	}
	prefix, counter := parseID(records[len(records)-1].ID)
	for ; eventCount < len(records) && counter > MinRunCounter && records[len(records)-1-eventCount].ID == formatID(prefix, counter); counter-- {
		if eventCount++; eventCount == eventlog.MaxGroupEventCount {
			return 0
		}
	}
	return eventCount
}

// inferGroupID returns a group ID for an event of another storage that follows earlier, or "" if it was committed alone.
func inferGroupID(event OwnEvent, earlier []OwnEvent) string {
	record, _ := eventlog.DecodeStoredEvent(event.Record) // It was decoded before.
	prefix, counter := parseID(record.ID)
	if counter <= MinRunCounter && !IsLegacyID(record.ID) {
		return ""
	}
	size, groupID := len(event.Record), record.ID
	for index, member := range slices.Backward(earlier) {
		distance := len(earlier) - index
		if size += len(member.Record); member.Seq+uint64(distance) != event.Seq || member.GroupID != earlier[len(earlier)-1].GroupID ||
			eventlog.ValidateGroup(distance+1, size) != nil {
			break
		}
		if member.GroupID == formatID(prefix, counter-int64(distance)) {
			groupID = member.GroupID
		}
	}
	return groupID
}
