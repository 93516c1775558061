package eventlog

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// An annotation is a permanent fact about an event, stored as a tombstone whose client ID
// has a control character and so is no client's. Every release replicates, snapshots and
// backs up tombstones, whereas a new kind of operation would stop a node that predates it.
const (
	// refusalSuffix sorts a refusal after its tombstone, which a restore must write first.
	refusalSuffix = "\x01refused"
	failureSuffix = "\x01failed"
	aliasSuffix   = "\x01alias"
	// MarkClientID is the client ID of the keys of NewMarkKey.
	MarkClientID = "\x01mark"
	// RemovalPrefix starts the client IDs of the keys of NewRemovalKey, so that one seek tells whether a store has any.
	RemovalPrefix = "\x01removed/"
)

// MaxMarkCount bounds the marked events of a store.
const MaxMarkCount = 10_000

// NewRefusalKey returns the annotation that makes the tombstone of key a refusal.
func NewRefusalKey(key EventKey) EventKey { return EventKey{key.ClientID + refusalSuffix, key.ID} }

// NewFailureKey returns the annotation that the author withdrew the event key because its own functions failed on it.
func NewFailureKey(key EventKey) EventKey { return EventKey{key.ClientID + failureSuffix, key.ID} }

// ParseDropReasonKey is the inverse of NewRefusalKey and NewFailureKey.
func ParseDropReasonKey(annotation EventKey) (key EventKey, isDropReason bool) {
	for _, suffix := range []string{refusalSuffix, failureSuffix} {
		if clientID, hasSuffix := strings.CutSuffix(annotation.ClientID, suffix); hasSuffix {
			return EventKey{clientID, annotation.ID}, true
		}
	}
	return annotation, false
}

// NewAliasKey returns the annotation that another client has pushed the event key from a copy of its storage.
// A lookup of the annotation gives the outcome under that client's ID.
func NewAliasKey(key EventKey) EventKey { return EventKey{key.ClientID + aliasSuffix, key.ID} }

// ParseAliasKey is the inverse of NewAliasKey.
func ParseAliasKey(annotation EventKey) (key EventKey, isAlias bool) {
	clientID, isAlias := strings.CutSuffix(annotation.ClientID, aliasSuffix)
	return EventKey{clientID, annotation.ID}, isAlias
}

// NewRemovalKey returns the annotation that a restore has left out the event key at an operator's request.
// Unlike a tombstone, it refuses only a device's push, so another restore or an HTTP push can still commit the event.
func NewRemovalKey(key EventKey) EventKey { return EventKey{RemovalPrefix + key.ClientID, key.ID} }

// ParseRemovalKey is the inverse of NewRemovalKey.
func ParseRemovalKey(annotation EventKey) (key EventKey, isRemoval bool) {
	clientID, isRemoval := strings.CutPrefix(annotation.ClientID, RemovalPrefix)
	return EventKey{clientID, annotation.ID}, isRemoval
}

// IsAnnotationClientID reports whether clientID is that of an annotation.
func IsAnnotationClientID(clientID string) bool { return strings.Contains(clientID, "\x01") }

// TombstoneTally counts the stored tombstones of a store, whose head counts their writes.
type TombstoneTally struct {
	KeyCount      uint64
	hasAnnotation bool
}

// AddKey counts one tombstone or annotation.
func (t *TombstoneTally) AddKey(key EventKey) {
	t.KeyCount++
	t.hasAnnotation = t.hasAnnotation || IsAnnotationClientID(key.ClientID)
}

// GetMaxWriteCount returns the highest count in the head that the keys explain. A leader writes
// an annotation with an outcome, without a lookup of its own key, so its writes have no bound.
func (t *TombstoneTally) GetMaxWriteCount() uint64 {
	if t.hasAnnotation {
		return math.MaxUint64
	}
	return t.KeyCount
}

// NewMarkKey returns the annotation that lets a device pass event seq if its reducer fails on it.
func NewMarkKey(seq uint64) EventKey { return EventKey{MarkClientID, strconv.FormatUint(seq, 10)} }

// ParseMarkID returns the seq in the ID of a key of NewMarkKey.
func ParseMarkID(id string) (uint64, error) {
	seq, err := strconv.ParseUint(id, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("mark has the ID %.32q, expected a sequence number: %w", id, ErrInvalid)
	}
	return seq, nil
}

// ValidateTombstoneKey checks the key of a stored tombstone, which may be an annotation.
func ValidateTombstoneKey(key EventKey) error {
	if key.ClientID == MarkClientID {
		_, err := ParseMarkID(key.ID)
		return err
	}
	key, _ = ParseDropReasonKey(key)
	key, _ = ParseAliasKey(key)
	key, _ = ParseRemovalKey(key)
	tombstone := Event{ClientID: key.ClientID, ID: key.ID}
	return tombstone.ValidateIdentity()
}

// AppendTombstone appends a tombstone for key that depends on no event.
func AppendTombstone(records []byte, key EventKey) []byte {
	return AppendRecord(records, &Event{ClientID: key.ClientID, ID: key.ID, ConflictKeys: Scope{}})
}
