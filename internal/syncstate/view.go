package syncstate

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/eventlog"
)

// maxRetainedKeyCount is the size above which a cleared layer releases its map,
// because clearing costs time in proportion to the map's capacity.
const maxRetainedKeyCount = 4096

// layer holds writes on top of a base layer, so that a rollback is one clear.
type layer struct {
	base   *layer
	values map[string][]byte // nil hides the base's key
	undo   []previousValue   // the writes of the current event
}

type previousValue struct {
	key     string
	value   []byte
	isFound bool
}

func (l *layer) Get(key string) ([]byte, bool) {
	for ; l != nil; l = l.base {
		if value, isFound := l.values[key]; isFound {
			return value, value != nil
		}
	}
	return nil, false
}

func (l *layer) Scan(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var keys []string
		for current := l; current != nil; current = current.base {
			for key := range current.values {
				if strings.HasPrefix(key, prefix) {
					keys = append(keys, key)
				}
			}
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if value, isFound := l.Get(key); isFound && !yield(key, value) {
				return
			}
		}
	}
}

func (l *layer) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	l.write(key, value)
}

func (l *layer) Delete(key string) { l.write(key, nil) }

func (l *layer) write(key string, value []byte) {
	if l.values == nil {
		l.values = map[string][]byte{}
	}
	previous, isFound := l.values[key]
	l.undo = append(l.undo, previousValue{key, previous, isFound})
	l.values[key] = value
}

func (l *layer) clear() {
	if len(l.values) > maxRetainedKeyCount {
		l.values = nil
	}
	clear(l.values)
}

// reduce applies event, or leaves l unchanged if the reducer fails.
func (l *layer) reduce(reducer Reducer, event *eventlog.Event) (err error) {
	if reducer == nil || event.IsTombstone() {
		return nil
	}
	l.undo = l.undo[:0]
	defer func() {
		// An event that panics the reducer must not stop the app at every start.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("reducer panicked: %v", cause)
		}
		if err != nil {
			l.undoWrites()
		}
	}()
	return reducer(l, event)
}

func (l *layer) undoWrites() {
	for _, previous := range slices.Backward(l.undo) {
		if previous.isFound {
			l.values[previous.key] = previous.value
		} else {
			delete(l.values, previous.key)
		}
	}
}

// mergeIntoBase moves the writes of l to its base, the bottom layer, and returns them.
func (l *layer) mergeIntoBase() map[string][]byte {
	if len(l.values) == 0 {
		return nil
	}
	changes := make(map[string][]byte, len(l.values))
	for key, value := range l.values {
		// A key or value that is part of an event would keep its whole block in memory.
		key, value = strings.Clone(key), bytes.Clone(value)
		if changes[key] = value; value == nil {
			delete(l.base.values, key)
		} else {
			l.base.values[key] = value
		}
	}
	l.clear()
	return changes
}
