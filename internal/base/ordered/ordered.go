// Package ordered iterates over maps in a reproducible order.
package ordered

import (
	"cmp"
	"maps"
	"slices"
)

// ListValues returns the values of entries by ascending key.
func ListValues[K cmp.Ordered, V any](entries map[K]V) []V {
	values := make([]V, 0, len(entries))
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		values = append(values, entries[key])
	}
	return values
}
