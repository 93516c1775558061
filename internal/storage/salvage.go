package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// salvageBatchSize is the size in bytes from which CopyIntactGroups writes a batch.
const salvageBatchSize = 1 << 20

// ListDamagedGroups reads the whole database, and returns the groups that have an unreadable key.
// The error wraps eventlog.ErrCorrupt if a key that belongs to no group is unreadable.
func (db *DB) ListDamagedGroups(ctx context.Context) ([]uint64, error) {
	return db.scanGroups(func(_, _ []byte) (bool, error) { return true, ctx.Err() })
}

// CopyIntactGroups durably copies all but the damaged groups to the empty engine target, and returns
// what ListDamagedGroups would. The database must not change meanwhile.
func (db *DB) CopyIntactGroups(ctx context.Context, target kv.Engine) (damagedGroups []uint64, err error) {
	var copied batch
	damagedGroups, err = db.scanGroups(func(key, value []byte) (bool, error) {
		if copied.set(key, value); len(copied.Bytes()) < salvageBatchSize {
			return true, ctx.Err()
		}
		defer copied.Reset()
		if err := kv.PrepareBulkWrite(target); err != nil {
			return false, err
		}
		return true, target.Write(&copied.Batch, false)
	})
	if err != nil {
		return nil, err
	}
	for _, group := range damagedGroups {
		for _, prefix := range listGroupPrefixes(group) {
			copied.deletePrefix(prefix)
		}
	}
	return damagedGroups, target.Write(&copied.Batch, true)
}

func listGroupPrefixes(group uint64) [][]byte {
	return [][]byte{groupPrefix(spaceState, group), groupPrefix(spaceGroup, group), groupPrefix(spaceRaftLog, group)}
}

// scanGroups visits every key, except those of a group after its first unreadable one.
func (db *DB) scanGroups(visit func(key, value []byte) (bool, error)) (damagedGroups []uint64, _ error) {
	scanPrefixes := func(prefixes ...[]byte) error {
		for _, prefix := range prefixes {
			if err := scanValues(db.engine, prefix, prefixEnd(prefix), visit); err != nil {
				return err
			}
		}
		return nil
	}
	if err := scanPrefixes([]byte{spaceErasure}, []byte{spaceFormat}, []byte{spaceIdentity}, []byte{spaceNode}); err != nil {
		return nil, fmt.Errorf("read the keys of the node: %w", err)
	}
	groups, err := db.listGroups()
	if err != nil {
		return nil, fmt.Errorf("list the groups: %w", err)
	}
	for _, group := range groups {
		if err := scanPrefixes(listGroupPrefixes(group)...); errors.Is(err, eventlog.ErrCorrupt) {
			damagedGroups = append(damagedGroups, group)
		} else if err != nil {
			return nil, wrapGroupError(group, err)
		}
	}
	return damagedGroups, nil
}
