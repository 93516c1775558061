package eventlog

import (
	"regexp"
	"strconv"
	"strings"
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

// ParseGeneratedID returns the counter 0 for an ID that no SDK has assigned.
func ParseGeneratedID(id string) (prefix string, counter int64) {
	if !generatedIDPattern.MatchString(id) {
		return id, 0
	}
	prefix, suffix, _ := strings.Cut(id, ".")
	counter, _ = strconv.ParseInt(suffix, 10, 64) // The pattern admits only valid numbers.
	return prefix, counter
}

// FormatGeneratedID is the inverse of ParseGeneratedID.
func FormatGeneratedID(prefix string, counter int64) string {
	return prefix + "." + strconv.FormatInt(counter, 10)
}

// CountOpenRun counts the last of records that the next event may continue to an atomic commit.
func CountOpenRun(records []Record) (eventCount int) {
	if len(records) == 0 {
		return 0
	}
	prefix, counter := ParseGeneratedID(records[len(records)-1].ID)
	for ; eventCount < len(records) && counter > MinRunCounter && records[len(records)-1-eventCount].ID == FormatGeneratedID(prefix, counter); counter-- {
		if eventCount++; eventCount == MaxGroupEventCount {
			return 0
		}
	}
	return eventCount
}
