package jsonlines

import (
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// CheckUniqueIDs reads all lines and returns their first error, or an error that
// names two lines with the same client and event ID. It keeps 8 bytes for each
// line, and iterates a second time only if two hashes are equal.
func CheckUniqueIDs(lines iter.Seq2[*Line, error]) error {
	seed := maphash.MakeSeed()
	var hashes []uint64
	for line, err := range lines {
		if err != nil {
			return err
		}
		hashes = append(hashes, maphash.Comparable(seed, line.Key()))
	}
	slices.Sort(hashes)
	var repeatedHashes []uint64
	for index := 1; index < len(hashes); index++ {
		if hashes[index] == hashes[index-1] {
			repeatedHashes = append(repeatedHashes, hashes[index])
		}
	}
	if len(repeatedHashes) == 0 {
		return nil
	}
	numberByKey := map[eventlog.EventKey]int{}
	for line, err := range lines {
		if err != nil {
			return err
		}
		if _, isRepeated := slices.BinarySearch(repeatedHashes, maphash.Comparable(seed, line.Key())); !isRepeated {
			continue
		}
		if firstNumber, isFound := numberByKey[line.Key()]; isFound {
			return fmt.Errorf("line %d: event %q of client %q is also on line %d: %w", line.Number, line.ID, line.ClientID, firstNumber, eventlog.ErrInvalid)
		}
		numberByKey[line.Key()] = line.Number
	}
	return nil
}
