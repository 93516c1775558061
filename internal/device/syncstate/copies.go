package syncstate

import (
	"slices"
	"strings"
)

// ListCopyablePrefixes returns the ID prefixes of the unresolved events that may have another client ID.
// needsCheck reports that one of them waits for the head or for SetCopiesExcluded.
func (m *Machine) ListCopyablePrefixes() (prefixes []string, needsCheck bool) {
	for _, pending := range m.pending.events {
		if pending.outcome == nil && pending.metadata.MayHaveOtherClientID {
			prefix, _, _ := strings.Cut(pending.original.ID, ".")
			prefixes, needsCheck = append(prefixes, prefix), needsCheck || pending.original.ConflictKeys.IsEmpty()
		}
	}
	return slices.Compact(prefixes), needsCheck
}

// SetCopiesExcluded records whether a node has just reported that no other client has used those prefixes.
func (m *Machine) SetCopiesExcluded(areExcluded bool) { m.areCopiesExcluded = areExcluded }
