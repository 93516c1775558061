package client

import (
	"bytes"
	"context"
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/keyvalue"
)

const (
	// watchPauseFactor is the multiple of its query's time for which a Watch pauses, since a query holds up the sync.
	watchPauseFactor = 2
	// A query that takes longer may include a suspension of the process. It counts in full only if it keeps recurring.
	maxTrustedQueryDuration = 500 * time.Millisecond
)

// Watch yields the result of query at once, and again whenever it differs (by reflect.DeepEqual).
// query runs again only if something that it has read from the view has changed. The caller may modify a result,
// so query runs twice for a new one that has pointers, slices or maps. Watch ends like Store.Changes.
func Watch[T any](ctx context.Context, store *Store, query func(view View) T) iter.Seq[T] {
	isModifiable := hasReferences(reflect.TypeFor[T]())
	return func(yield func(T) bool) {
		// previous shares nothing with the yielded result, except what query takes from elsewhere.
		var previous *T
		var reads recordingView
		maxDuration := maxTrustedQueryDuration
		for range store.Changes(ctx) {
			var result *T
			var pause time.Duration
			store.queryShared(func(view View) {
				start := time.Now()
				hasChanged := previous == nil || reads.hasChanged(view)
				if hasChanged {
					reads = recordingView{view: view}
					if next := new(query(copyingView{&reads})); previous == nil || !reflect.DeepEqual(*previous, *next) {
						if previous, result = next, next; isModifiable {
							result = new(query(copyingView{view}))
						}
					}
				}
				duration := time.Since(start)
				if pause = watchPauseFactor * min(duration, maxDuration); hasChanged {
					maxDuration = max(min(duration, 2*maxDuration), maxTrustedQueryDuration)
				}
			})
			pauseEnd := time.After(pause)
			if result != nil && !yield(*result) {
				return
			}
			select {
			case <-pauseEnd:
			case <-ctx.Done():
				return
			}
		}
	}
}

// hasReferences reports whether two copies of a value can share memory that may be modified.
func hasReferences(valueType reflect.Type) bool {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface:
		return true
	case reflect.Array:
		return hasReferences(valueType.Elem())
	case reflect.Struct:
		for field := range valueType.Fields() {
			if hasReferences(field.Type) {
				return true
			}
		}
	}
	return false
}

// queryShared is Query without copies of the values, which never change in place.
func (s *Store) queryShared(query func(view View)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query(s.machine.View())
}

// recordingView remembers the reads of one query. Repeating them costs as much as their results.
type recordingView struct {
	view View
	// checks report whether a read has another result on a later view.
	checks []func(View) bool
}

func (r *recordingView) hasChanged(view View) bool {
	return slices.ContainsFunc(r.checks, func(hasChanged func(View) bool) bool { return hasChanged(view) })
}

func (r *recordingView) Get(key string) ([]byte, bool) {
	value, isFound := r.view.Get(key)
	r.checks = append(r.checks, func(view View) bool {
		current, isPresent := view.Get(key)
		return isPresent != isFound || !bytes.Equal(current, value)
	})
	return value, isFound
}

func (r *recordingView) Count(prefix string, options ...ScanOption) int {
	keyCount := r.view.Count(prefix, options...)
	r.checks = append(r.checks, func(view View) bool { return view.Count(prefix, options...) != keyCount })
	return keyCount
}

func (r *recordingView) Scan(prefix string, options ...ScanOption) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var entries []keyvalue.Entry
		isComplete := false
		r.checks = append(r.checks, func(view View) bool {
			remaining := entries
			for key, value := range view.Scan(prefix, options...) {
				if len(remaining) == 0 {
					return isComplete
				}
				if remaining[0].Key != key || !bytes.Equal(remaining[0].Value, value) {
					return true
				}
				remaining = remaining[1:]
			}
			return len(remaining) > 0
		})
		for key, value := range r.view.Scan(prefix, options...) {
			if entries = append(entries, keyvalue.Entry{Key: key, Value: value}); !yield(key, value) {
				return
			}
		}
		isComplete = true
	}
}
