package storage

// EstimateStoreSize returns the sum of estimateRange over the key ranges of a store's events and their indexes.
func (db *DB) EstimateStoreSize(group uint64, storeID string, estimateRange func(start, end []byte) (uint64, error)) (uint64, error) {
	return readState(db, group, func(reader stateReader) (totalSize uint64, err error) {
		extents, err := reader.readExtents(storeID)
		if err != nil {
			return 0, err
		}
		for _, table := range []byte{tableSegment, tableOutcome, tablePage, tableWatermark} {
			prefix := reader.space.buildKey(table, storeID)
			for keys := range (extentReader{reader, extents}).splitRange(prefix, prefixEnd(prefix)) {
				size, err := estimateRange(keys.Start, keys.End)
				if err != nil {
					return 0, err
				}
				totalSize += size
			}
		}
		return totalSize, nil
	})
}
