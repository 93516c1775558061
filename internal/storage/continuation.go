package storage

// FindDiscontinuedStore returns a store with an event that the group's current state has and the complete snapshot
// lacks, or "". Only what it can read counts, and nothing does if the current state is as recent as the snapshot.
func (i *Installer) FindDiscontinuedStore() (discontinuedID string) {
	current, err := i.db.OpenSnapshot(i.space.group)
	if err != nil {
		return ""
	}
	defer current.Close()
	if current.Applied.Index >= i.Applied.Index {
		return ""
	}
	staged := stateReader{current.view, i.space}
	_ = current.reader.scanHeads("", func(storeID string, head headRecord) bool {
		if !head.IsDeleted && head.Seq > 0 && staged.lacksPosition(storeID, head.Head, current.Applied.Index) {
			discontinuedID = storeID
		}
		return discontinuedID == ""
	})
	return discontinuedID
}

// lacksPosition is false after an error, and for a store that is deleted, or was revived after the entry positionIndex.
func (r stateReader) lacksPosition(storeID string, position Head, positionIndex uint64) bool {
	head, err := r.readHead(storeID)
	if err != nil || head.IsDeleted || head.RevivalIndex > positionIndex {
		return false
	}
	if head.Seq <= position.Seq {
		return head.Cursor != position.Cursor
	}
	blocks, err := r.readBlocks(storeID, position.Seq, 1)
	if err != nil || len(blocks) == 0 {
		return false
	}
	rest, err := blocks[0].SliceAfter(position.Seq)
	return err == nil && rest.Start != position.Cursor
}
