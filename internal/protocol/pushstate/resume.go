package pushstate

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// LookupError means that the cluster did not say whether it has the events of an interrupted push.
type LookupError struct{ error }

func (e LookupError) Unwrap() error { return e.error }

// match pairs an entry of an interrupted push with an equal line.
type match struct{ entryIndex, lineIndex int }

// takeIDs moves IDs from the files that the push resumes to its own entries, and returns the changed files.
func (s *State) takeIDs(files []*stateFile) (changed []*stateFile, err error) {
	if len(files) == 0 {
		return nil, nil
	}
	// indexesByDigest has only the lines that still need an ID.
	indexesByDigest, lineCounts := map[Digest][]int{}, map[Digest]int{}
	for index, line := range s.push.Lines {
		if lineCounts[line.digest]++; line.NeedsID {
			indexesByDigest[line.digest] = append(indexesByDigest[line.digest], index)
		}
	}
	s.overlapsByPath, s.isTaken = map[string]overlap{}, map[ID]bool{}
	for _, file := range files {
		s.overlapsByPath[file.path] = measureOverlap(s.push, lineCounts, file)
	}
	// A rerun that took the ID of another push would leave its own unused, and that push might not find it.
	slices.SortStableFunc(files, func(a, b *stateFile) int {
		return s.overlapsByPath[a.path].countDifferences() - s.overlapsByPath[b.path].countDifferences()
	})
	for _, file := range files {
		if !s.overlapsByPath[file.path].resumes(file.header) {
			continue
		}
		matches, hasCopies := findMatches(file, indexesByDigest, s.isTaken)
		if isSameCluster, err := s.isSameCluster(file, matches); err != nil {
			return nil, LookupError{fmt.Errorf("look for the events of an interrupted push: %w", err)}
		} else if !isSameCluster {
			if len(matches) > 0 {
				delete(s.overlapsByPath, file.path)
			} else {
				s.overlapsByPath[file.path] = overlap{isSameFile: s.overlapsByPath[file.path].isSameFile}
			}
			continue
		}
		for _, pair := range matches {
			source := &file.entries[pair.entryIndex]
			s.own.entries[pair.lineIndex].id, s.isTaken[source.id] = source.id, true
			source.id, indexesByDigest[source.digest] = ID{}, indexesByDigest[source.digest][1:]
		}
		if len(matches) > 0 || hasCopies {
			changed = append(changed, file)
		}
	}
	return changed, nil
}

// findMatches pairs equal events in their order, because a push commits a prefix of its events.
// It clears the IDs that were already taken from another file.
func findMatches(file *stateFile, indexesByDigest map[Digest][]int, isTaken map[ID]bool) (matches []match, hasCopies bool) {
	usedCounts := map[Digest]int{}
	for entryIndex, current := range file.entries {
		if isTaken[current.id] {
			file.entries[entryIndex].id, hasCopies = ID{}, true
		} else if indexes := indexesByDigest[current.digest]; current.id != (ID{}) && usedCounts[current.digest] < len(indexes) {
			matches = append(matches, match{entryIndex, indexes[usedCounts[current.digest]]})
			usedCounts[current.digest]++
		}
	}
	return matches, hasCopies
}

// isSameCluster asks the store, since URLs change and clusters can have equal IDs. The URLs decide
// only if no matching event was reported, because such an event may still be on its way.
func (s *State) isSameCluster(file *stateFile, matches []match) (bool, error) {
	hasReportedMatch := len(matches) > 0 && uint64(matches[0].entryIndex) < file.progress.FinishedCount
	if !hasReportedMatch && s.sharesURL(file) {
		return true, nil
	}
	for chunk := range slices.Chunk(matches, eventlog.MaxPushEventCount) {
		idsByClient := map[string][]string{}
		for _, pair := range chunk {
			clientID := s.push.Lines[pair.lineIndex].clientID.Value()
			idsByClient[clientID] = append(idsByClient[clientID], file.entries[pair.entryIndex].id.String())
		}
		for clientID, ids := range idsByClient {
			if isFound, err := s.push.HasAnyEvent(clientID, ids); isFound || err != nil {
				return isFound, err
			}
		}
	}
	return false, nil
}
