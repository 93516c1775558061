package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A merge gives a lagging replica the readable stores of a more recent, damaged one, the donor. Each store is
// taken whole from one replica and staged in the next generation, so one write of a Bootstrap installs all of them.

// storeTables lists the tables whose keys start with a store ID, in key order.
var storeTables = []byte{tableDirty, tableHead, tableID, tableConflict, tableSegment, tableOutcome, tablePage, tableWatermark}

// StoreIDPage is a part of the stores of a replica.
type StoreIDPage struct {
	StoreIDs []string `json:"store_ids"`
	// IsDamaged: the page ends at an unreadable head.
	IsDamaged bool `json:"is_damaged"`
}

// StorePart holds consecutive keys of one store.
type StorePart struct {
	// Pairs holds each key, without its space's prefix, and its value, and then a checksum.
	Pairs []byte `json:"pairs"`
	// NextKey starts the next part. It is empty in the last one.
	NextKey []byte `json:"next_key"`
	// IsDamaged: the store is unreadable.
	IsDamaged bool `json:"is_damaged"`
}

// StoreSource is one view of a replica that may be damaged. A Snapshot implements it.
type StoreSource interface {
	ListStoreIDs(afterStoreID string) (StoreIDPage, error)
	ListStoreIDsBackward(beforeStoreID string) (StoreIDPage, error)
	ReadStorePart(storeID string, startKey []byte) (StorePart, error)
}

// ListStoreIDs returns the next stores after afterStoreID. An empty page without damage ends the list.
func (s *Snapshot) ListStoreIDs(afterStoreID string) (page StoreIDPage, err error) {
	err = s.reader.scanHeads(afterStoreID, func(storeID string, _ headRecord) bool {
		page.StoreIDs = append(page.StoreIDs, storeID)
		return len(page.StoreIDs) < verifyPageSize
	})
	return s.finishPage(page, err)
}

// ListStoreIDsBackward is ListStoreIDs in descending order. An empty beforeStoreID starts at the last store.
func (s *Snapshot) ListStoreIDsBackward(beforeStoreID string) (page StoreIDPage, _ error) {
	prefix := s.reader.space.buildKey(tableHead)
	end := prefixEnd(prefix)
	if beforeStoreID != "" {
		end = s.reader.space.buildKey(tableHead, beforeStoreID)
	}
	for len(page.StoreIDs) < verifyPageSize {
		key, _, err := s.view.GetLast(prefix, end)
		if err != nil || key == nil {
			return s.finishPage(page, err)
		}
		names, err := parseNames(key, 1)
		if err != nil {
			return s.finishPage(page, err)
		}
		page.StoreIDs, end = append(page.StoreIDs, names[0]), key
	}
	return page, nil
}

func (s *Snapshot) finishPage(page StoreIDPage, err error) (StoreIDPage, error) {
	if page.IsDamaged = errors.Is(err, eventlog.ErrCorrupt); page.IsDamaged {
		err = nil
	}
	return page, s.wrapError(err)
}

// ReadStorePart returns about Options.ChunkSize bytes of a store from startKey, which is empty for the first part.
func (s *Snapshot) ReadStorePart(storeID string, startKey []byte) (StorePart, error) {
	part, err := s.readStorePart(storeID, startKey)
	if errors.Is(err, eventlog.ErrCorrupt) || s.db.checkPostponed(s.reader.space.group, storeID) != nil {
		return StorePart{IsDamaged: true}, nil
	}
	return part, s.wrapError(err)
}

func (s *Snapshot) readStorePart(storeID string, startKey []byte) (part StorePart, err error) {
	head, err := s.reader.readHead(storeID)
	tables := storeTables
	if head.IsDeleted {
		tables = []byte{tableDirty, tableHead} // Damage among its former keys must not undo the deletion.
	}
	for index := 0; index < len(tables) && err == nil && part.NextKey == nil; index++ {
		prefix := s.reader.space.buildKey(tables[index], storeID)
		start, end := append(s.reader.space.buildPrefix(len(startKey)), startKey...), prefixEnd(prefix)
		if bytes.Compare(start, end) >= 0 {
			continue
		} else if bytes.Compare(start, prefix) < 0 {
			start = prefix
		}
		err = scanValues(s.view, start, end, func(key, value []byte) (bool, error) {
			if len(part.Pairs) >= s.chunkSize {
				part.NextKey = bytes.Clone(key[spacePrefixSize:])
				return false, nil
			}
			part.Pairs = appendBytes(appendBytes(part.Pairs, key[spacePrefixSize:]), value)
			return true, nil
		})
	}
	part.Pairs = appendChecksum(part.Pairs)
	return part, err
}

// StageStores stages each intact store of donor that is not staged yet, for Bootstrap.NewerStores.
func (i *Installer) StageStores(ctx context.Context, donor StoreSource) error {
	local, err := i.db.ListStores(i.space.group, "", 0)
	if err != nil {
		return err
	}
	storeIDs, err := listDonorStores(donor, local)
	for index := 0; index < len(storeIDs) && err == nil; index++ {
		if err = i.stageStore(ctx, donor, storeIDs[index]); errors.Is(err, eventlog.ErrCorrupt) {
			err = i.deleteStagedStore(storeIDs[index])
		}
	}
	return err
}

func (i *Installer) deleteStagedStore(storeID string) error {
	var deletion batch
	for _, table := range storeTables {
		deletion.deletePrefix(i.space.buildKey(table, storeID))
	}
	return i.writeStaged(&deletion)
}

// listDonorStores includes the local stores, and uses their IDs to continue after an unreadable head.
func listDonorStores(donor StoreSource, local []StoreInfo) (storeIDs []string, _ error) {
	for _, store := range local {
		storeIDs = append(storeIDs, store.ID)
	}
	for afterStoreID, hasDamage := "", false; ; {
		page, err := donor.ListStoreIDs(afterStoreID)
		if err != nil {
			return nil, err
		}
		hasDamage = hasDamage || page.IsDamaged
		for len(local) > 0 && local[0].ID <= afterStoreID {
			local = local[1:]
		}
		switch {
		case len(page.StoreIDs) > 0:
			storeIDs, afterStoreID = append(storeIDs, page.StoreIDs...), page.StoreIDs[len(page.StoreIDs)-1]
		case page.IsDamaged && len(local) > 0:
			afterStoreID = local[0].ID
		default:
			if hasDamage {
				storeIDs, err = appendTrailingStores(storeIDs, donor)
			}
			slices.Sort(storeIDs)
			return slices.Compact(storeIDs), err
		}
	}
}

// appendTrailingStores appends the stores after the last unreadable head of donor, which the local replica may not know.
func appendTrailingStores(storeIDs []string, donor StoreSource) ([]string, error) {
	for beforeStoreID := ""; ; {
		page, err := donor.ListStoreIDsBackward(beforeStoreID)
		if err != nil || len(page.StoreIDs) == 0 {
			return storeIDs, err
		}
		storeIDs, beforeStoreID = append(storeIDs, page.StoreIDs...), page.StoreIDs[len(page.StoreIDs)-1]
	}
}

func (i *Installer) stageStore(ctx context.Context, donor StoreSource, storeID string) error {
	// Postponed commits continue the local copy of their store.
	if isStaged, err := i.isStaged(storeID); err != nil || isStaged || i.db.checkPostponed(i.space.group, storeID) != nil {
		return err
	}
	if err := i.copyStore(storeID, donor.ReadStorePart); err != nil {
		return err
	}
	staged, err := i.db.OpenView(i.space.group)
	if err != nil {
		return err
	}
	defer staged.Close()
	staged.reader.space = i.space
	return (&verifier{db: i.db, snapshot: staged}).verifyStore(ctx, storeID, skipPause)
}

func (i *Installer) isStaged(storeID string) (bool, error) {
	head, err := readValue(i.db.engine, i.space.buildKey(tableHead, storeID))
	return head != nil, err
}

func (i *Installer) copyStore(storeID string, readPart func(storeID string, startKey []byte) (StorePart, error)) error {
	for startKey := []byte(nil); ; {
		part, err := readPart(storeID, startKey)
		if err != nil {
			return err
		}
		if part.IsDamaged {
			return fmt.Errorf("copy store %q: %w", storeID, eventlog.ErrCorrupt)
		}
		pairs, isValid := cutChecksum(nil, part.Pairs)
		if !isValid {
			// The donor's copy is intact, so this error must not skip the store.
			return fmt.Errorf("copy store %q: part of %d bytes has a wrong checksum", storeID, len(part.Pairs))
		}
		var copied batch
		decoder := decoder{data: pairs}
		for key := i.space.buildPrefix(0); len(decoder.data) > 0; {
			key = append(key[:spacePrefixSize], decoder.readBytes()...)
			copied.set(key, decoder.readBytes())
		}
		if err := decoder.finish("store part"); err != nil {
			return err
		}
		if err := i.writeStaged(&copied); err != nil || len(part.NextKey) == 0 {
			return err
		}
		startKey = part.NextKey
	}
}

// IsCurrent reports whether i has been neither installed nor aborted.
func (i *Installer) IsCurrent() bool {
	i.db.stateMutex.Lock()
	defer i.db.stateMutex.Unlock()
	return i.db.installers[i.space.group] == i
}

func (i *Installer) writeStaged(staged *batch) error {
	if i.CheckFreeSpace != nil {
		if err := i.CheckFreeSpace(); err != nil {
			return err
		}
	}
	i.db.stateMutex.Lock()
	defer i.db.stateMutex.Unlock()
	if i.db.installers[i.space.group] != i {
		return fmt.Errorf("stage stores of group %d: the installation has ended: %w", i.space.group, eventlog.ErrInvalid)
	}
	return i.db.engine.Write(&staged.Batch, false)
}

// StageRemainingStores follows StageStores, and stages the local stores that no donor has supplied. The Bootstrap
// repeats it for those that have changed, because only then has the replica applied its whole log.
func (i *Installer) StageRemainingStores() error {
	local, err := i.db.OpenView(i.space.group)
	if err != nil {
		return err
	}
	defer local.Close()
	stores, err := local.reader.listStores("", 0)
	for index := 0; index < len(stores) && err == nil; index++ {
		err = i.stageLocalStore(local, stores[index])
	}
	i.db.stateMutex.Lock()
	defer i.db.stateMutex.Unlock()
	i.isComplete = err == nil
	return local.wrapError(err)
}

func (i *Installer) stageLocalStore(local *Snapshot, store StoreInfo) error {
	isStaged, err := i.isStaged(store.ID)
	if stagedHead, isLocal := i.localHeads[store.ID]; err != nil || (isStaged && (!isLocal || stagedHead == store.Head)) {
		return err
	}
	if isStaged {
		if err := i.deleteStagedStore(store.ID); err != nil {
			return err
		}
	}
	i.localHeads[store.ID] = store.Head
	return i.copyStore(store.ID, local.readStorePart)
}
