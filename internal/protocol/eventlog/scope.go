package eventlog

import (
	"fmt"
	"slices"
)

// Scope is a set of conflict keys. Nil is the whole store; an empty, non-nil
// scope conflicts with nothing.
type Scope []string

// IsWholeStore reports whether an event with scope s depends on every earlier event.
func (s Scope) IsWholeStore() bool { return s == nil }

// IsEmpty reports whether an event with scope s depends on no event.
func (s Scope) IsEmpty() bool { return s != nil && len(s) == 0 }

// DependsOn reports whether the author of an event with scope s must have
// replayed an earlier event that has the scope earlier.
func (s Scope) DependsOn(earlier Scope) bool {
	switch {
	case s.IsEmpty():
		return false
	case s.IsWholeStore() || earlier.IsWholeStore():
		return true
	}
	return slices.ContainsFunc(s, func(key string) bool { return slices.Contains(earlier, key) })
}

// Covers reports whether s depends on every event that other depends on.
func (s Scope) Covers(other Scope) bool {
	if s.IsWholeStore() || other.IsWholeStore() {
		return s.IsWholeStore()
	}
	return !slices.ContainsFunc(other, func(key string) bool { return !slices.Contains(s, key) })
}

// Union returns a scope that covers s and other, and modifies neither.
func (s Scope) Union(other Scope) Scope {
	switch {
	case s.Covers(other):
		return s
	case other.Covers(s):
		return other
	}
	return slices.Concat(s, other)
}

// Equal reports whether s and other have the same encoding.
func (s Scope) Equal(other Scope) bool {
	return s.IsWholeStore() == other.IsWholeStore() && slices.Equal(s, other)
}

// Validate checks the number and the form of the keys.
func (s Scope) Validate() error {
	if len(s) > MaxKeyCount {
		return fmt.Errorf("conflict_keys has %d keys, maximum %d: %w", len(s), MaxKeyCount, ErrTooLarge)
	}
	for _, key := range s {
		if err := ValidateName("conflict key", key); err != nil {
			return err
		}
	}
	return nil
}
