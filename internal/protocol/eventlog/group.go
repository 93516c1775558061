package eventlog

import "fmt"

// Limits of an atomic group: events with one outcome. A group moves through the rebase
// queue as a unit, so it is no larger than a single event may be.
const (
	MaxGroupEventCount = 256
	MaxGroupSize       = MaxDataSize // bytes of its records
)

// ValidateGroup checks an atomic group of eventCount events whose records have size bytes.
// A single event has only its own limits.
func ValidateGroup(eventCount, size int) error {
	switch {
	case eventCount > MaxGroupEventCount:
		return fmt.Errorf("atomic commit has %d events, maximum %d: %w", eventCount, MaxGroupEventCount, ErrTooLarge)
	case eventCount > 1 && size > MaxGroupSize:
		return fmt.Errorf("atomic commit has %d bytes, maximum %d: %w", size, MaxGroupSize, ErrTooLarge)
	}
	return nil
}
