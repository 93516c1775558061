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
			prefixes, needsCheck = append(prefixes, prefix), needsCheck || !pending.original.ConflictKeys.IsWholeStore()
		}
	}
	// Recovered events wait for the head in any case, and may have thousands of prefixes.
	return slices.Compact(prefixes), needsCheck && m.pending.events[0].metadata.BaseSeq != nil
}

// SetCopiesExcluded records whether a node has just reported that no other client has used those prefixes.
func (m *Machine) SetCopiesExcluded(areExcluded bool) { m.areCopiesExcluded = areExcluded }
