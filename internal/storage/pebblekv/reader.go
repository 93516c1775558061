package pebblekv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type pebbleView struct{ pebbleReader }

func (v *pebbleView) Close() error { return v.lifetime.end(v.source.Close) }

type pebbleReader struct {
	source   pebble.Reader
	lifetime *lifetime
}

// Get implements kv.Reader.
func (r pebbleReader) Get(key []byte) ([]byte, bool, error) {
	if err := r.lifetime.enter(); err != nil {
		return nil, false, err
	}
	defer r.lifetime.leave()
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, convertError(err)
	}
	value = slices.Clone(value)
	return value, true, closer.Close()
}

// Scan implements kv.Reader.
func (r pebbleReader) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return r.iterate(pebble.IterOptions{LowerBound: start, UpperBound: end}, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return convertError(err)
			}
			if shouldContinue, err := visit(iterator.Key(), value); err != nil || !shouldContinue {
				return err
			}
		}
		return nil
	})
}

// GetLast implements kv.Reader.
func (r pebbleReader) GetLast(start, end []byte) (key, value []byte, err error) {
	err = r.iterate(pebble.IterOptions{LowerBound: start, UpperBound: end}, func(iterator *pebble.Iterator) error {
		if !iterator.Last() {
			return nil
		}
		found, err := iterator.ValueAndErr()
		key, value = slices.Clone(iterator.Key()), slices.Clone(found)
		return convertError(err)
	})
	return key, value, err
}

// GetSorted implements kv.Reader. Unlike Get, it opens each table once and uses the Bloom filters of the last level.
func (r pebbleReader) GetSorted(keys [][]byte, visit func(index int, value []byte) error) error {
	if len(keys) == 0 {
		return nil
	}
	options := pebble.IterOptions{LowerBound: keys[0], UpperBound: buildSuccessor(keys[len(keys)-1]), UseL6Filters: true}
	return r.iterate(options, func(iterator *pebble.Iterator) error {
		for index := 0; index < len(keys) && iterator.Error() == nil; index++ {
			if !iterator.SeekPrefixGE(keys[index]) {
				continue
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return convertError(err)
			}
			if err := visit(index, value); err != nil {
				return err
			}
			// Otherwise the next seek first steps over the following keys, which loads their blocks.
			iterator.SetBounds(keys[index], options.UpperBound)
		}
		return nil
	})
}

func (r pebbleReader) iterate(options pebble.IterOptions, use func(*pebble.Iterator) error) error {
	if err := r.lifetime.enter(); err != nil {
		return err
	}
	defer r.lifetime.leave()
	if bytes.Compare(options.LowerBound, options.UpperBound) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&options)
	if err != nil {
		return convertError(err)
	}
	err = use(iterator)
	return cmp.Or(convertError(iterator.Close()), err)
}

func convertError(err error) error {
	if !pebble.IsCorruptionError(err) || errors.Is(err, eventlog.ErrCorrupt) {
		return err
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return fmt.Errorf("file %s (%w): %w", info.Path, err, eventlog.ErrCorrupt)
	}
	return fmt.Errorf("%w: %w", err, eventlog.ErrCorrupt)
}
