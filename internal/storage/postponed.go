package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A group's only copy cannot be rebuilt, so a damaged store must not stop its other stores. A commit
// to such a store is postponed: it is kept beside the state machine, and the store is unreadable, since
// its head would lack acknowledged events. A read error can pass, so Open tries the commits again.

func buildPostponedPrefix(group uint64, storeID string) []byte {
	return append(append(groupKey(group, fieldPostponed), storeID...), 0)
}

func (a *application) postponeCommit(current *operation) {
	group, storeID := current.result.Group, current.store.id
	key := binary.BigEndian.AppendUint64(buildPostponedPrefix(group, storeID), current.result.Entry.Index)
	a.postponedCount++
	a.batch.set(binary.BigEndian.AppendUint64(key, a.postponedCount), EncodeCommand(Command{Commits: []StoreCommit{{storeID, *current.commit}}}))
	a.dueGroups = append(a.dueGroups, group)
	a.db.markPostponed(group, storeID, current.damage)
}

// markPostponed keeps the first damage of a store.
func (db *DB) markPostponed(group uint64, storeID string, damage error) {
	db.postponed.LoadOrStore(storeKey{group, storeID}, fmt.Errorf("store %q has commits that its damage keeps from being applied: %w", storeID, damage))
}

// checkPostponed returns the damage of a store that has postponed commits.
func (db *DB) checkPostponed(group uint64, storeID string) error {
	if damage, isFound := db.postponed.Load(storeKey{group, storeID}); isFound {
		return damage.(error)
	}
	return nil
}

// checkGroupPostponed is checkPostponed for the first such store of group.
func (db *DB) checkGroupPostponed(group uint64) error {
	firstID := ""
	for key := range db.postponed.Range {
		if key := key.(storeKey); key.group == group {
			firstID = min(cmp.Or(firstID, key.storeID), key.storeID)
		}
	}
	return db.checkPostponed(group, firstID)
}

func (db *DB) forgetPostponed(group uint64) {
	for key := range db.postponed.Range {
		if key.(storeKey).group == group {
			db.postponed.Delete(key)
		}
	}
}

// recoverPostponed applies the postponed commits of the stores that are readable again, and marks the others.
func (db *DB) recoverPostponed(space space) error {
	var storeIDs []string
	prefix := groupKey(space.group, fieldPostponed)
	err := db.engine.Scan(prefix, prefixEnd(prefix), func(key, _ []byte) (bool, error) {
		if storeID, _, _ := bytes.Cut(key[len(prefix):], []byte{0}); len(storeIDs) == 0 || storeIDs[len(storeIDs)-1] != string(storeID) {
			storeIDs = append(storeIDs, string(storeID))
		}
		return true, nil
	})
	for index := 0; index < len(storeIDs) && err == nil; index++ {
		if err = db.applyPostponed(space, storeIDs[index]); errors.Is(err, eventlog.ErrCorrupt) {
			db.markPostponed(space.group, storeIDs[index], err)
			err = nil
		}
	}
	return err
}

// applyPostponed applies all postponed commits of a store, or none.
func (db *DB) applyPostponed(space space, storeID string) error {
	application := &db.application
	application.db, application.batch = db, acquireBatch()
	defer application.reset()
	var commands [][]byte
	prefix := buildPostponedPrefix(space.group, storeID)
	err := scanValues(db.engine, prefix, prefixEnd(prefix), func(_, value []byte) (bool, error) {
		commands = append(commands, bytes.Clone(value))
		return true, nil
	})
	for index := 0; index < len(commands) && err == nil; index++ {
		err = application.prepareCommand(&ApplyRequest{}, space, EntryID{}, commands[index])
	}
	if err != nil {
		return err
	}
	db.getBuffer(space.group)
	for index := range application.operations {
		application.applyOperation(&application.operations[index])
	}
	application.batch.deletePrefix(prefix)
	return db.writeCheckpoints(application.batch, []uint64{space.group})
}
