package client

import "crypto/rand"

// checkpointFirstMarker gives the next checkpoint a marker that is only in the main file, also after a crash or an upgrade.
func (d *sqliteDatabase) checkpointFirstMarker() error {
	var older, newer checkpointMarker
	// A store must open on a full disk.
	_ = d.runTransaction(func(t *sqliteTransaction) {
		if older, newer = t.readMarkers(); newer.cycle == 0 {
			d.writeMarkerIfDue(t)
		}
	})
	if d.walReader != nil && older.cycle > 0 {
		// The cycle that a crash has interrupted continues if the checkpoint fails, so the older marker stays out of the WAL.
		if frameCount, _ := d.walReader.countRecoverableFrames(newer.nonce); frameCount > 0 {
			d.markerNonce, d.unchangedMarkerTable = newer.nonce, older.table
		}
	}
	return d.runCheckpoint()
}

// writeMarkerIfDue changes the older of two tables of one page each, once between two checkpoints of the WAL.
// So a checkpoint leaves the other in the main file as it is, and that differs from every copy with other content.
func (f *sqliteFile) writeMarkerIfDue(t *sqliteTransaction) {
	if f.markerNonce != nil {
		return
	}
	older, newer := t.readMarkers()
	t.execute(`CREATE TABLE IF NOT EXISTS ` + older.table + ` (cycle INTEGER, nonce BLOB)`)
	f.markerNonce = []byte(rand.Text())
	t.execute(`REPLACE INTO `+older.table+` (rowid, cycle, nonce) VALUES (1, ?, ?)`, newer.cycle+1, f.markerNonce)
	if newer.cycle > 0 {
		f.unchangedMarkerTable = newer.table
	}
}

type checkpointMarker struct {
	table string
	// cycle is 0 if table does not exist.
	cycle int64
	nonce []byte
}

func (t *sqliteTransaction) readMarkers() (older, newer checkpointMarker) {
	older.table, newer.table = "checkpoint_marker_0", "checkpoint_marker_1"
	for _, marker := range []*checkpointMarker{&older, &newer} {
		if t.hasTable(marker.table) {
			t.scanRows(`SELECT cycle, nonce FROM `+marker.table, []any{&marker.cycle, &marker.nonce}, func() error { return nil })
		}
	}
	if older.cycle > newer.cycle {
		return newer, older
	}
	return older, newer
}
