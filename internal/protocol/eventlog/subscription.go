package eventlog

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/base/planted"
)

// Limits of a Subscription.
const (
	MaxSubscriptionNameCount   = 1024
	MaxSubscriptionPrefixCount = 64
	MaxSubscriptionAuthorCount = 16
	MaxSubscriptionSize        = 64 << 10 // bytes of all its strings
)

// Subscription is the part of a store that a reader follows, as spec/topics.md defines it. It is immutable.
// A nil *Subscription is the whole store, and every method accepts it, except for the getters and where stated.
type Subscription struct {
	// Each list is sorted and has no duplicates.
	names, prefixes, authors []string
	digest                   uint64
}

// TopicQuery asks a replica's topic index about one generation of a store.
type TopicQuery struct {
	LogID
	Subscription *Subscription
}

// NewSubscription follows the topics and conflict keys with one of names or prefixes, and the
// events of the client IDs authors. The order and duplicates of the lists are irrelevant.
func NewSubscription(names, prefixes, authors []string) (*Subscription, error) {
	s, size := &Subscription{}, 0
	var encoded []byte
	for _, list := range []struct {
		field    string
		values   []string
		maxCount int
		target   *[]string
	}{
		{"topic", names, MaxSubscriptionNameCount, &s.names},
		{"topic_prefix", prefixes, MaxSubscriptionPrefixCount, &s.prefixes},
		{"author", authors, MaxSubscriptionAuthorCount, &s.authors},
	} {
		values := slices.Compact(slices.Sorted(slices.Values(list.values)))
		if len(values) > list.maxCount {
			return nil, fmt.Errorf("subscription has %d values of %s, maximum %d: %w", len(values), list.field, list.maxCount, ErrTooLarge)
		}
		for index, value := range values {
			if err := ValidateName(list.field, value); err != nil {
				return nil, fmt.Errorf("subscription: %w", err)
			}
			values[index], size = strings.Clone(value), size+len(value)
		}
		*list.target, encoded = values, AppendTopicList(encoded, values)
	}
	if size > MaxSubscriptionSize {
		return nil, fmt.Errorf("subscription has %d bytes, maximum %d: %w", size, MaxSubscriptionSize, ErrTooLarge)
	}
	s.digest = Cursor{}.Advance(encoded, 0).Hash
	return s, nil
}

// Names returns the sorted exact names. The caller must not modify the result.
func (s *Subscription) Names() []string { return s.names }

// Prefixes returns the sorted prefixes. The caller must not modify the result.
func (s *Subscription) Prefixes() []string { return s.prefixes }

// Authors returns the sorted client IDs. The caller must not modify the result.
func (s *Subscription) Authors() []string { return s.authors }

// Follows reports whether s includes the topic or conflict key name.
func (s *Subscription) Follows(name string) bool {
	if s == nil {
		return true
	}
	_, isFound := slices.BinarySearch(s.names, name)
	return isFound || s.hasPrefixOf(name)
}

func (s *Subscription) hasPrefixOf(name string) bool {
	return slices.ContainsFunc(s.prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// Selects reports whether a reader with s receives event.
func (s *Subscription) Selects(event *Event) bool {
	return s == nil || event.ConflictKeys.IsWholeStore() || slices.Contains(s.authors, event.ClientID) ||
		slices.ContainsFunc(event.ConflictKeys, s.Follows) || slices.ContainsFunc(event.Topics, s.Follows)
}

// Equal reports whether s and other have the same values.
func (s *Subscription) Equal(other *Subscription) bool {
	return s == other || (s != nil && other != nil && s.digest == other.digest &&
		slices.Equal(s.names, other.names) && slices.Equal(s.prefixes, other.prefixes) && slices.Equal(s.authors, other.authors))
}

// Subtract returns the values of s that other does not cover. Neither may be nil.
func (s *Subscription) Subtract(other *Subscription) *Subscription {
	rest, _ := NewSubscription( // A part of a valid subscription is valid.
		slices.DeleteFunc(slices.Clone(s.names), other.Follows), slices.DeleteFunc(slices.Clone(s.prefixes), other.hasPrefixOf),
		slices.DeleteFunc(slices.Clone(s.authors), func(author string) bool { return slices.Contains(other.authors, author) }))
	return rest
}

// Covers reports whether s selects every event that other does.
func (s *Subscription) Covers(other *Subscription) bool {
	if s == nil || other == nil {
		return s == nil
	}
	rest := other.Subtract(s)
	return len(rest.names)+len(rest.prefixes)+len(rest.authors) == 0
}

// CheckScope returns the reason for a refusal unless s selects every event that scope depends on.
func (s *Subscription) CheckScope(scope Scope) error {
	if planted.IsActive(planted.SkipScopeCheck) {
		return nil
	}
	if s != nil && scope.IsWholeStore() {
		return errors.New("the conflict scope is the whole store, but the author follows only topics")
	}
	for _, key := range scope {
		if !s.Follows(key) {
			return fmt.Errorf("conflict key %q is not in the author's subscription", key)
		}
	}
	return nil
}

// MaskCursor returns the cursor that a reader with s gets for position. It is valid only together with s.
// The prefix hash is linear, so it would let the reader test guesses about the events that it skips.
func (s *Subscription) MaskCursor(position Cursor) Cursor {
	if s == nil {
		return position
	}
	if position.Seq > 0 {
		var input [16]byte
		binary.BigEndian.PutUint64(input[:], position.Seq)
		binary.BigEndian.PutUint64(input[8:], position.Hash)
		sum := sha256.Sum256(input[:])
		position.Hash = binary.BigEndian.Uint64(sum[:])
	}
	position.Hash ^= s.digest
	return position
}

// RebindCursor converts cursor, which is masked for previous, into the one that is masked for s. s must not be nil.
// The caller must have every event that s selects up to that position.
func (s *Subscription) RebindCursor(cursor Cursor, previous *Subscription) Cursor {
	if previous == nil {
		return s.MaskCursor(cursor)
	}
	cursor.Hash ^= previous.digest ^ s.digest
	return cursor
}
