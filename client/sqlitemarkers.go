package client

// writeMarkerIfDue changes the older of two tables of one page each, once between two checkpoints of the WAL.
// So a checkpoint leaves the other in the main file as it is, and that differs from every copy with other content.
func (f *sqliteFile) writeMarkerIfDue(t *sqliteTransaction) {
	if f.hasCheckpointMarker {
		return
	}
	tables := [2]string{"checkpoint_marker_0", "checkpoint_marker_1"}
	var cycles [2]int64
	for index, table := range tables {
		if t.hasTable(table) {
			t.scanRows(`SELECT cycle FROM `+table, []any{&cycles[index]}, func() error { return nil })
		}
	}
	olderIndex, newerIndex := 0, 1
	if cycles[0] > cycles[1] {
		olderIndex, newerIndex = 1, 0
	}
	t.execute(`CREATE TABLE IF NOT EXISTS ` + tables[olderIndex] + ` (cycle INTEGER, nonce BLOB)`)
	t.execute(`REPLACE INTO `+tables[olderIndex]+` (rowid, cycle, nonce) VALUES (1, ?, randomblob(8))`, cycles[newerIndex]+1)
	if f.hasCheckpointMarker = true; cycles[newerIndex] > 0 {
		f.unchangedMarkerTable = tables[newerIndex]
	}
}
