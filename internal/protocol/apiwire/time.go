package apiwire

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// appendTime appends RFC 3339 in UTC with three fractional digits, so that the text sorts as the time does.
func appendTime(text []byte, timeMs int64) []byte {
	// Only the predefined layouts have a fast path.
	text = time.Unix(timeMs/1000, 0).UTC().AppendFormat(text, time.RFC3339)
	fraction := timeMs % 1000
	return append(text[:len(text)-len("Z")], '.', byte('0'+fraction/100), byte('0'+fraction/10%10), byte('0'+fraction%10), 'Z')
}

func parseTime(name, text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		err = newInvalidError("%s is %.64q, expected a time in RFC 3339, such as 2027-01-10T08:00:00Z", name, text)
	}
	return parsed, err
}

// decodeCommitTime returns 0 for null.
func decodeCommitTime(value []byte) (int64, error) {
	text, err := decodeString(value)
	if err != nil || string(value) == "null" {
		return 0, err
	}
	parsed, err := parseTime("committed_at", text)
	if err != nil {
		return 0, err
	}
	if timeMs := parsed.UnixMilli(); timeMs > 0 && timeMs <= eventlog.MaxCommitTimeMs {
		return timeMs, nil
	}
	return 0, newInvalidError("committed_at is %q, expected a time from 1970 to 9999", text)
}
