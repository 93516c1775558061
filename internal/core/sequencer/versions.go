package sequencer

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// maxGroupKeyCount is the number of distinct keys beyond which an atomic group gets the
// whole store as its scope, because comparing two scopes takes quadratic time.
const maxGroupKeyCount = 1024

// version is a decoded wire.Version.
//
// The first version of an atomic group has the scope of the whole group, and the others
// have an empty one. So the first item alone waits, blocks, is invalidated or starts an
// eviction, and the others follow it into the queue, out of it and into the log.
type version struct {
	index        uint64
	record       eventlog.Record
	scope        eventlog.Scope
	hasSuccessor bool
	refusal      string
	isFailure    bool
	// isIndependent exempts it from the is_speculative of its push.
	isIndependent bool
}

// decodeVersions decodes the versions of a Push or Replay, which has only whole atomic groups.
func decodeVersions(messages []*wire.Version) ([]version, error) {
	versions, groupStart := make([]version, len(messages)), 0
	for offset, message := range messages {
		record, err := message.DecodeRecord()
		decoded := version{
			index: message.GetChainIndex(), record: record, scope: record.ConflictKeys, refusal: message.GetRefusal(), isFailure: message.GetIsFailure(),
			hasSuccessor: message.HasSuccessor() && !planted.IsActive(planted.SplitAtomicGroup),
		}
		if original := message.GetOriginalScope(); original != nil {
			decoded.scope = decoded.scope.Union(original.Decode())
		}
		decoded.isIndependent = message.GetIsIndependent() || decoded.scope.IsEmpty()
		versions[offset] = decoded
		if err == nil && !decoded.hasSuccessor {
			err, groupStart = mergeGroup(versions[groupStart:offset+1]), offset+1
		}
		if err != nil {
			return nil, fmt.Errorf("chain index %d: %w", decoded.index, err)
		}
	}
	if groupStart < len(versions) {
		return nil, fmt.Errorf("the atomic group from chain index %d is incomplete", versions[groupStart].index)
	}
	return versions, nil
}

// mergeGroup validates an atomic group and moves all its scopes to its first version.
func mergeGroup(group []version) error {
	if len(group) == 1 {
		return nil
	}
	first, keys, hasWholeStore, size := &group[0], eventlog.Scope{}, false, 0
	for offset := range group {
		member := &group[offset]
		if member.index != first.index+uint64(offset) {
			return fmt.Errorf("the atomic group from chain index %d has a gap", first.index)
		}
		if member.record.IsTombstone() != first.record.IsTombstone() {
			return fmt.Errorf("the atomic group from chain index %d has both events and tombstones", first.index)
		}
		keys, hasWholeStore = append(keys, member.scope...), hasWholeStore || member.scope.IsWholeStore()
		first.isIndependent = first.isIndependent && (member.isIndependent || planted.IsActive(planted.IgnoreSpeculativeMember))
		member.scope = eventlog.Scope{}
		size += member.record.GetSize()
	}
	slices.Sort(keys)
	if first.scope = slices.Compact(keys); hasWholeStore || len(first.scope) > maxGroupKeyCount {
		first.scope = nil
	}
	return eventlog.ValidateGroup(len(group), size)
}

// isGroupStart reports whether the item at offset does not continue an atomic group.
func (c *chain) isGroupStart(offset int) bool { return offset == 0 || !c.items[offset-1].hasSuccessor }
