package syncstate

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/wistera/lineal/internal/device/keyvalue"
)

// firstPageLength bounds the work of a scan whose loop ends early. Each further page is twice as long.
const firstPageLength = 32

// ScanOption narrows a Scan or Count. Bounds refer to the ascending order, also with Reverse.
type ScanOption func(*keyvalue.Range)

// From starts at key.
func From(key string) ScanOption { return func(r *keyvalue.Range) { r.RaiseStart(key) } }

// After excludes the keys up to and including key.
func After(key string) ScanOption { return From(key + "\x00") }

// Before excludes the keys from key on.
func Before(key string) ScanOption { return func(r *keyvalue.Range) { r.LowerEnd(key) } }

// Limit ends a scan after entryCount entries. A negative one is no limit.
func Limit(entryCount int) ScanOption { return func(r *keyvalue.Range) { r.Limit = entryCount } }

// Reverse starts a scan at the last key of its range, and descends.
func Reverse() ScanOption { return func(r *keyvalue.Range) { r.IsReverse = true } }

func newRange(prefix string, options []ScanOption) keyvalue.Range {
	r := keyvalue.Range{Start: prefix, Limit: -1}
	for index := len(prefix) - 1; index >= 0 && !r.HasEnd; index-- {
		if prefix[index] < math.MaxUint8 {
			r.LowerEnd(prefix[:index] + string([]byte{prefix[index] + 1}))
		}
	}
	for _, option := range options {
		option(&r)
	}
	return r
}

func (l *layer) Scan(prefix string, options ...ScanOption) iter.Seq2[string, []byte] {
	selected := l.readRange(prefix, options)
	return func(yield func(string, []byte) bool) {
		page, remainingCount := selected, selected.Limit
		for page.Limit = firstPageLength; remainingCount != 0; page.Limit *= 2 {
			keys := l.ListKeys(page)
			for _, key := range keys {
				if value, isFound := l.Get(key); isFound {
					if remainingCount--; !yield(key, value) || remainingCount == 0 {
						return
					}
				}
			}
			switch {
			case len(keys) < page.Limit:
				return
			case page.IsReverse:
				page.LowerEnd(keys[len(keys)-1])
			default:
				page.RaiseStart(keys[len(keys)-1] + "\x00")
			}
		}
	}
}

func (l *layer) Count(prefix string, options ...ScanOption) int {
	return l.CountKeys(l.readRange(prefix, options))
}

func (l *layer) readRange(prefix string, options []ScanOption) keyvalue.Range {
	l.hasRead = true
	if local, isLocal := l.base.(*localView); isLocal && local.current != nil {
		local.current.prefixes = append(local.current.prefixes, prefix)
	}
	return newRange(prefix, options)
}

func (l *layer) getOverlay() overlay {
	if l.sortedKeys == nil {
		l.sortedKeys = keyvalue.NewKeySet(maps.Keys(l.values))
	}
	if l.base == nil {
		return overlay{l, l.stored, l.sortedKeys}
	}
	return overlay{l, l.base, l.sortedKeys}
}

func (l *layer) ListKeys(r keyvalue.Range) []string {
	return l.getOverlay().listKeys(r)
}

func (l *layer) CountKeys(r keyvalue.Range) int { return l.getOverlay().countKeys(r) }

func (v *localView) getOverlay() overlay {
	if v.sortedKeys == nil {
		v.sortedKeys = keyvalue.NewKeySet(maps.Keys(v.accesses))
	}
	return overlay{v, v.confirmed, v.sortedKeys}
}

func (v *localView) ListKeys(r keyvalue.Range) []string {
	return v.getOverlay().listKeys(r)
}

func (v *localView) CountKeys(r keyvalue.Range) int { return v.getOverlay().countKeys(r) }

// overlay implements the searches of a view that differs from base only in ownKeys.
type overlay struct {
	view, base source
	ownKeys    *keyvalue.KeySet
}

func (o overlay) listKeys(r keyvalue.Range) []string {
	baseKeys := o.base.ListKeys(r)
	merged := o.ownKeys.AppendKeys(baseKeys, r)
	if len(merged) > len(baseKeys) {
		slices.Sort(merged)
		if merged = slices.Compact(merged); r.IsReverse {
			slices.Reverse(merged)
		}
	}
	return merged[:min(len(merged), r.Limit)]
}

func (o overlay) countKeys(r keyvalue.Range) int {
	keyCount := o.base.CountKeys(r)
	r.Limit = math.MaxInt
	for _, key := range o.ownKeys.AppendKeys(nil, r) {
		_, isInView := o.view.Get(key)
		if _, isInBase := o.base.Get(key); isInView && !isInBase {
			keyCount++
		} else if isInBase && !isInView {
			keyCount--
		}
	}
	return keyCount
}
