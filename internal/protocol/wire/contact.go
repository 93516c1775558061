package wire

import (
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The bounds of a ContactInterval that is not 0. From MinBatchInterval, events wait for the end of the interval.
const (
	MinContactInterval = 500 * time.Millisecond
	MinBatchInterval   = 5 * time.Second
	MaxContactInterval = time.Minute
)

// ValidateContactInterval accepts 0, and the range from MinContactInterval to MaxContactInterval.
func ValidateContactInterval(interval time.Duration) error {
	if interval != 0 && (interval < MinContactInterval || interval > MaxContactInterval) {
		return fmt.Errorf("contact interval is %v, expected 0 or %v to %v: %w", interval, MinContactInterval, MaxContactInterval, eventlog.ErrInvalid)
	}
	return nil
}
