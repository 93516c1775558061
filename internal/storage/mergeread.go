package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// partKind selects the pairs of a Part.
type partKind string

const (
	// partKeys has the keys of the ranges with their values.
	partKeys partKind = "keys"
	// partStoreIDs has the ID of each store with a key in one range.
	partStoreIDs partKind = "store_ids"
	// partEntries has the readable entries of the Raft log, by index.
	partEntries partKind = "entries"
	// partProgress has one encoded sourceProgress.
	partProgress partKind = "progress"
)

// keyRange omits the prefix of its space. Without End, it is the single key Start.
type keyRange struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
}

func (r keyRange) getTable() byte {
	if len(r.Start) == 0 {
		return 0
	}
	return r.Start[0]
}

// PartRequest is a read of a merge from one replica.
type PartRequest struct {
	Kind partKind `json:"kind"`
	// Ranges is in ascending order. If IsBackward, it has one element.
	Ranges     []keyRange `json:"ranges"`
	IsBackward bool       `json:"is_backward"`
	// ResumeKey is that of the preceding Part.
	ResumeKey []byte `json:"resume_key"`
}

// Part answers a PartRequest with about Options.ChunkSize bytes.
type Part struct {
	// Pairs holds keys and values, and then a checksum.
	Pairs []byte `json:"pairs"`
	// ResumeKey is empty in the last part.
	ResumeKey []byte `json:"resume_key"`
	// IsDamaged: the part ends at an unreadable key, and is the last.
	IsDamaged bool `json:"is_damaged"`
}

func (p *Part) addPair(key, value []byte) { p.Pairs = appendBytes(appendBytes(p.Pairs, key), value) }

// ReadPart serves a merge. Damage is no error.
func (s *Snapshot) ReadPart(request PartRequest) (part Part, err error) {
	switch {
	case request.Kind == partProgress:
		err = s.addProgress(&part)
	case request.Kind == partEntries:
		err = s.addEntries(&part, request.ResumeKey)
	case request.Kind == partKeys && !request.IsBackward:
		for index := 0; index < len(request.Ranges) && err == nil && part.ResumeKey == nil; index++ {
			err = s.addRange(&part, request.Ranges[index], request.ResumeKey)
		}
	case (request.Kind == partKeys || request.Kind == partStoreIDs) && len(request.Ranges) == 1:
		err = s.addSeekResults(&part, request)
	default:
		err = fmt.Errorf("read a part of kind %q with %d ranges: %w", request.Kind, len(request.Ranges), eventlog.ErrInvalid)
	}
	if part.IsDamaged = errors.Is(err, eventlog.ErrCorrupt); part.IsDamaged {
		part.ResumeKey = nil
	}
	part.Pairs = appendChecksum(part.Pairs)
	return part, s.wrapError(ignoreDamage(err))
}

// NewPartReader returns a MergeSource.ReadPart without a view of its own, for a db that does not change during the merge.
func (db *DB) NewPartReader(group uint64) func(PartRequest) (Part, error) {
	return func(request PartRequest) (Part, error) {
		view, err := db.OpenView(group)
		if err != nil {
			return Part{}, err
		}
		defer view.Close()
		return view.ReadPart(request)
	}
}

func ignoreDamage(err error) error {
	if errors.Is(err, eventlog.ErrCorrupt) {
		return nil
	}
	return err
}

func (s space) expandKey(suffix []byte) []byte { return append(s.buildPrefix(len(suffix)), suffix...) }

func (s *Snapshot) addRange(part *Part, keys keyRange, resumeKey []byte) error {
	space := s.reader.space
	if bytes.Compare(resumeKey, keys.Start) > 0 {
		if keys.Start = resumeKey; bytes.Compare(resumeKey, keys.End) >= 0 {
			return nil
		}
	}
	if keys.End == nil {
		// Unlike a scan, this reads no older table once it has found the key.
		value, err := readValue(s.view, space.expandKey(keys.Start))
		if value != nil {
			part.addPair(keys.Start, value)
		}
		return err
	}
	reader, err := s.getExtentReader(keys.getTable())
	if err != nil {
		return err
	}
	return scanValues(reader, space.expandKey(keys.Start), space.expandKey(keys.End), func(key, value []byte) (bool, error) {
		if len(part.Pairs) >= s.chunkSize {
			part.ResumeKey = bytes.Clone(key[spacePrefixSize:])
			return false, nil
		}
		part.addPair(key[spacePrefixSize:], value)
		return true, nil
	})
}

// addSeekResults serves the requests that need one seek for each pair.
func (s *Snapshot) addSeekResults(part *Part, request PartRequest) error {
	space := s.reader.space
	start, end := space.expandKey(request.Ranges[0].Start), space.expandKey(request.Ranges[0].End)
	reader, err := s.getExtentReader(request.Ranges[0].getTable())
	if err != nil {
		return err
	}
	bound, seek := &start, reader.getFirstKey
	if request.IsBackward {
		bound, seek = &end, reader.GetLast
	}
	if len(request.ResumeKey) > 0 {
		*bound = space.expandKey(request.ResumeKey)
	}
	for range verifyPageSize {
		key, value, err := seek(start, end)
		if key == nil || err != nil {
			return err
		}
		if request.Kind == partKeys {
			if value, err = verifyValue(key, value); err != nil {
				return err
			}
			part.addPair(key[spacePrefixSize:], value)
			key = space.expandKey(key[spacePrefixSize:])
		} else {
			names, err := parseNames(key, 1)
			if err != nil {
				return err
			}
			part.addPair([]byte(names[0]), nil)
			key = space.buildKey(key[spacePrefixSize], names[0])
		}
		if *bound = key; !request.IsBackward {
			*bound = prefixEnd(key)
		}
	}
	part.ResumeKey = (*bound)[spacePrefixSize:]
	return nil
}

func (r extentReader) getFirstKey(start, end []byte) (first, _ []byte, err error) {
	err = r.Scan(start, end, func(key, _ []byte) (bool, error) {
		first = bytes.Clone(key)
		return false, nil
	})
	return first, nil, err
}

// addEntries reads the engine, because a view lacks Raft's keys. The log of a stopped group does not change.
func (s *Snapshot) addEntries(part *Part, resumeKey []byte) error {
	state, err := s.db.LoadGroup(s.reader.space.group)
	if ignoreDamage(err) != nil {
		return err
	}
	lastIndex := state.EstimateLastEntry().Index
	index := state.Truncated.Index + 1
	if len(resumeKey) == 8 {
		index = binary.BigEndian.Uint64(resumeKey)
	} else if state.Truncated.Index == 0 { // The start of the log is unreadable.
		if index = state.Applied.Index + 1; index == 1 {
			return nil
		}
	}
	for ; index <= lastIndex && part.ResumeKey == nil; index++ {
		key := binary.BigEndian.AppendUint64(nil, index)
		if len(part.Pairs) >= s.chunkSize {
			part.ResumeKey = key
		} else if value, err := readValue(s.db.engine, entryKey(state.Group, index)); value != nil {
			part.addPair(key, value)
		} else if ignoreDamage(err) != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) addProgress(part *Part) error {
	state, err := s.db.LoadGroup(s.reader.space.group)
	if ignoreDamage(err) != nil {
		return err
	}
	last := state.EstimateLastEntry()
	applied, err := s.reader.readApplied()
	if err != nil {
		applied = state.Truncated
	}
	part.addPair(nil, appendUints(nil, applied.Index, encodeFlags(err == nil), last.Index, last.Term))
	return ignoreDamage(err)
}
