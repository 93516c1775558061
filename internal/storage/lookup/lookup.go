// Package lookup defines the queries that a sequencer makes about the applied state of
// its store: the outcomes of event IDs, and the latest events with conflict keys.
// storage.DB.RunLookup answers them, away from the node's loop.
package lookup

import (
	"errors"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxCounterLength keeps every counter, plus one, within 64 bits.
const maxCounterLength = 19

// ErrAwaitsArchive is the cause of an EventQuery.Err while the events are being read, so that a repetition will soon succeed.
var ErrAwaitsArchive = errors.New("the events are being loaded")

// Batch holds queries about one store, and then their results. These reflect at least
// the commits that were applied before the batch was made.
type Batch struct {
	Events    []EventQuery
	Conflicts []ConflictQuery
}

// EventQuery asks for the outcome of an event. For a key of eventlog.NewAliasKey, that is the outcome under
// the other client ID, without a RecordHash.
type EventQuery struct {
	Key             eventlog.EventKey
	NeedsRecordHash bool

	// The results. If the ID has a counter, CounterLimit is above every counter of
	// its Source that has an outcome or is removed.
	IsFound      bool
	Outcome      eventlog.Outcome
	RecordHash   xxh3.Uint128
	CounterLimit uint64
	// IsAlias reports a stored alias. During a restore its outcome may be missing, and IsFound is then false.
	IsAlias bool
	// IsRemoved reports the annotation of eventlog.NewRemovalKey, whether or not the event has an outcome.
	IsRemoved bool
	// Err means that the answer needs evicted events that could not be read. Only CounterLimit is valid then.
	Err error
}

// ConflictQuery asks for the latest event from AfterSeq+1 to UntilSeq, and not in
// Excluded, that has one of Keys or the whole store as its scope.
type ConflictQuery struct {
	Keys               []string
	AfterSeq, UntilSeq uint64
	Excluded           SeqSet

	// ConflictSeq is the result, or 0. It is never too low. It is too high after
	// a hash collision, and if an event in Excluded with one of Keys follows other events that are evicted.
	ConflictSeq uint64
}

// Covers reports whether q asks about the event seq.
func (q *ConflictQuery) Covers(seq uint64) bool {
	return seq > q.AfterSeq && seq <= q.UntilSeq && !q.Excluded.Contains(seq)
}

// Source identifies the events of one client whose IDs are <prefix>.<counter>.
type Source struct{ ClientID, Prefix string }

// Clone returns a copy that does not retain the record of s. Its names are adjacent, which saves a cache miss in each comparison.
func (s Source) Clone() Source {
	names := s.ClientID + "." + s.Prefix
	return Source{names[:len(s.ClientID)], names[len(s.ClientID)+1:]}
}

// ParseEventKey is injective: it accepts only decimal counters without leading zeros.
func ParseEventKey(key eventlog.EventKey) (_ Source, counter uint64, hasCounter bool) {
	separatorIndex := strings.LastIndexByte(key.ID, '.')
	digits := key.ID[separatorIndex+1:]
	if separatorIndex < 0 || digits == "" || len(digits) > maxCounterLength || len(digits) > 1 && digits[0] == '0' {
		return Source{}, 0, false
	}
	for _, digit := range []byte(digits) {
		if digit < '0' || digit > '9' {
			return Source{}, 0, false
		}
		counter = counter*10 + uint64(digit-'0')
	}
	return Source{key.ClientID, key.ID[:separatorIndex]}, counter, true
}
