package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
)

var errReadOnly = errors.New("the file is read-only until it is opened with free disk space")

// checkpointFirstMarker gives the next checkpoint a marker that is only in the main file, also after a crash or
// an upgrade. If that fails, as on a full disk, an overwrite could go unnoticed, so the database becomes read-only.
func (d *sqliteDatabase) checkpointFirstMarker() error {
	markerErr := d.runTransaction(func(t *sqliteTransaction) {
		if _, newer := t.readMarkers(); newer.cycle == 0 {
			d.writeMarkerIfDue(t)
		}
	})
	checkpointErr, err := d.runCheckpoint()
	if cause := cmp.Or(markerErr, checkpointErr); cause != nil {
		d.readOnlyErr = fmt.Errorf("%w: %w", errReadOnly, cause)
	}
	return err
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
