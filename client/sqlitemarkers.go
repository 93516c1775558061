package client

import "crypto/rand"

// checkpointFirstMarker gives the next checkpoint a marker that is only in the main file, also after a crash or an upgrade.
func (d *sqliteDatabase) checkpointFirstMarker() error {
	// A store must open on a full disk.
	_ = d.runTransaction(func(t *sqliteTransaction) {
		if !t.hasTable("checkpoint_marker_0") {
			d.writeMarkerIfDue(t)
		}
	})
	return d.runCheckpoint()
}

// writeMarkerIfDue changes the older of two tables of one page each, once between two checkpoints of the WAL.
// So a checkpoint leaves the other in the main file as it is, and that differs from every copy with other content.
func (f *sqliteFile) writeMarkerIfDue(t *sqliteTransaction) {
	if f.markerNonce != nil {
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
	f.markerNonce = []byte(rand.Text())
	t.execute(`REPLACE INTO `+tables[olderIndex]+` (rowid, cycle, nonce) VALUES (1, ?, ?)`, cycles[newerIndex]+1, f.markerNonce)
	if cycles[newerIndex] > 0 {
		f.unchangedMarkerTable = tables[newerIndex]
	}
}
