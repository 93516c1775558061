package simulator

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const maxDownloadDuration = 300 * time.Millisecond

// viewSnapshot is what a worker has published for a prefix of a store's log.
type viewSnapshot struct {
	viewsnapshot.Manifest
	log   []eventlog.Record
	parts []viewsnapshot.Part
}

func replayEvent(transaction history.Transaction, event *eventlog.Event) error {
	reduce(transaction, event)
	return nil
}

// drawSnapshot returns one at any position that a device has reached, even inside an atomic commit.
func (d *device) drawSnapshot() *viewSnapshot {
	w, s := d.world, new(viewSnapshot)
	for _, other := range w.devices {
		if other.store == d.store && len(other.log) > len(s.log) {
			s.log = other.log
		}
	}
	s.log = s.log[:len(s.log)-min(len(s.log), drawItem(&w.scheduler, 0, 0, w.drawInt(1, 8)))]
	// Few events stand for many.
	s.Cursor, s.EventSize = eventlog.StartCursor(d.store.id), drawItem(&w.scheduler, 20<<10, 100<<10)
	for _, record := range s.log {
		s.Cursor = s.Cursor.Advance(record.Bytes, 1)
	}
	entries, err := d.machine.ReduceInto(new(keyvalue.Table), s.log)
	w.require(err)
	for part := range snapshotsync.SplitView(entries) {
		s.parts, s.Parts = append(s.parts, part), append(s.Parts, viewsnapshot.PartInfo{ID: part.ComputeID(), Size: len(part)})
	}
	return s
}

// searchSnapshot pauses the catch-up of primary for a download, if there is a cheap snapshot.
func (d *device) searchSnapshot(primary *connection) {
	w := d.world
	// As in the SDK, a minute follows each snapshot. Among faults, more snapshots cover more paths.
	if w.isCalm && w.now < d.nextSearchTime {
		return
	}
	snapshot, local := d.drawSnapshot(), snapshotsync.IndexParts(d.machine.CopyConfirmedEntries())
	if snapshotsync.SelectManifest([]*viewsnapshot.Manifest{&snapshot.Manifest}, d.machine.Status().Cursor.Seq, local) == nil {
		return
	}
	d.machine.PauseCatchUp()
	unsettledIDs := d.machine.ListUnsettledIDs()
	d.schedule(drawItem(&w.scheduler, 0, w.drawDuration(0, maxDownloadDuration)), func() {
		if d.connection != primary {
			return
		}
		d.planner.CloseAll()
		d.advancePlanner()
		if d.flush(); d.machine.Status().Cursor.Seq < snapshot.Cursor.Seq {
			d.nextSearchTime = w.now + time.Minute
			d.installSnapshot(snapshot, unsettledIDs)
		}
	})
}

func (d *device) installSnapshot(snapshot *viewSnapshot, unsettledIDs []string) {
	w, view := d.world, new(keyvalue.Table)
	for _, part := range snapshot.parts {
		entries, err := snapshotsync.DecodePart(part)
		w.require(err)
		view.Apply(entries)
	}
	var logged []eventlog.Event
	for _, record := range snapshot.log {
		if record.ClientID == d.clientID && slices.Contains(unsettledIDs, record.ID) {
			logged = append(logged, record.Event)
		}
	}
	checkpoint, err := d.machine.InstallSnapshot(view, snapshot.Cursor, logged)
	if err != nil {
		w.cover("device: snapshot inside an atomic commit refused")
		return
	}
	w.log("%s installs a snapshot at seq %d, with %d of its pending events", d.name, snapshot.Cursor.Seq, len(logged))
	if w.cover("device: snapshot installed"); len(logged) > 0 {
		w.cover("device: snapshot holds a pending event")
	}
	var digest history.Digest
	for key, value := range d.machine.ConfirmedView().Scan("") {
		digest += history.DigestEntry(key, value)
	}
	d.recorder.RecordSnapshot(w.now, snapshot.Cursor.Seq, digest)
	// The app deletes no key. Streams read the skipped events from d.log instead of the server.
	checkpoint.ViewChanges, d.log = d.machine.CopyConfirmedEntries(), append(d.log, snapshot.log[len(d.log):]...)
	d.checkGroups()
	d.unstored = append(d.unstored, checkpoint)
	d.schedule(w.drawDuration(0, w.scenario.maxCheckpointDelay), d.storeCheckpoint)
	d.flush()
}
