package client

import (
	"slices"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

// initialViewTable keeps the view before the first event, which the log cannot supply again.
const initialViewTable = "initial_view"

// viewHeader describes the stored views. Each checkpoint replaces it.
type viewHeader struct {
	progress
	// ReducerVersion is the version that built the view.
	ReducerVersion int `json:"reducer_version"`
	// RebuildVersion is that of the incomplete view at RebuildCursor, or 0 if there is none.
	RebuildVersion int    `json:"rebuild_version,omitzero"`
	RebuildCursor  Cursor `json:"rebuild_cursor,omitzero"`
	// manifest, a property of its own, is the snapshot of which PartCount parts are downloaded, or nil.
	manifest  *viewsnapshot.Manifest
	PartCount int `json:"part_count,omitzero"`
	// CallbackCursor is the position of OnConfirmed while a snapshot has left it behind the view.
	CallbackCursor Cursor `json:"callback_cursor,omitzero"`
	// SnapshotSeq is the position of the last installed snapshot. The retained events up to it
	// may begin inside an atomic commit, so a recovery must not push them.
	SnapshotSeq uint64 `json:"snapshot_seq,omitzero"`
	// UnreadOwnEvents is the stored OwnLog.Unread.
	UnreadOwnEvents *eventlog.EventRange `json:"unread_own_events,omitzero"`
	// SignedHead is the latest from a heartbeat. It lets a cluster that has lost the device's cursor notice that.
	SignedHead []byte `json:"signed_head,omitzero"`
	// HasSwitched reports that the subscription has changed, so that a stream's cursor may belong to an earlier one.
	HasSwitched bool `json:"has_switched,omitzero"`
	// SavedNode is the result of failover.EncodeSavedNode for the latest connection.
	SavedNode string `json:"saved_node,omitzero"`
}

// tableChange is a checkpoint's change to an incomplete view, in the order of its fields.
type tableChange struct {
	isCleared bool
	summedChanges
	size int
}

// rebuildChange is a checkpoint's change to the view of a rebuild, in the order of its fields.
type rebuildChange struct {
	// download, if not nil, completes a download, which then replaces that view.
	download *tableChange
	tableChange
	// isComplete makes it the view.
	isComplete bool
}

// viewTables stores the view, and beside it the incomplete ones of a rebuild and of a download.
// The tables other than view are created on first use.
type viewTables struct {
	current, rebuild, download viewLog
	savedManifest              *viewsnapshot.Manifest
}

func newViewTables() viewTables {
	return viewTables{current: viewLog{table: "view"}, rebuild: viewLog{table: "rebuild"}, download: viewLog{table: "download"}}
}

func (v *viewTables) createViews(t *sqliteTransaction, initial *storedState) {
	t.saveProperty(viewProperty, initial.header)
	v.current.appendChanges(t, initial.View.Entries())
	if log := (viewLog{table: initialViewTable}); len(initial.initialView) > 0 {
		log.createTable(t)
		log.appendChanges(t, initial.initialView)
	}
}

// loadViews loads what a reducer of the given version needs.
func (v *viewTables) loadViews(t *sqliteTransaction, state *storedState, version int) {
	// Schema version 2 has no header. Only a drop, which is reported at the head, proves that its first sync has ended.
	seq := state.Cursor.Seq
	state.header = viewHeader{progress: progress{HeadSeq: seq, StartSeq: seq, HasSynced: len(state.drops) > 0}, ReducerVersion: defaultReducerVersion}
	t.loadProperty(viewProperty, &state.header)
	state.View = v.current.loadView(t)
	t.loadProperty(manifestProperty, &v.savedManifest)
	if state.header.manifest = v.savedManifest; v.savedManifest != nil && v.savedManifest.ReducerVersion == version {
		state.downloadView = v.download.loadView(t)
		if t.hasTable(tailTable) {
			state.downloadTail = t.loadConfirmed(tailTable, v.savedManifest.Cursor)
		}
	}
	if version == state.header.RebuildVersion {
		state.rebuildView = v.rebuild.loadView(t)
	}
	if log := (viewLog{table: initialViewTable}); t.hasTable(initialViewTable) {
		state.initialView = log.loadView(t).Entries()
	}
}

func (t *sqliteTransaction) hasTable(name string) bool {
	var tableCount int
	t.scanRows(`SELECT count(*) FROM sqlite_schema WHERE name = ?`, []any{&tableCount}, func() error { return nil }, name)
	return tableCount > 0
}

func (v *viewTables) saveViews(t *sqliteTransaction, checkpoint *summedCheckpoint, header viewHeader) {
	t.saveProperty(viewProperty, header)
	if header.manifest != v.savedManifest {
		t.saveProperty(manifestProperty, header.manifest)
		v.savedManifest = header.manifest
	}
	rebuild := &checkpoint.rebuild
	if rebuild.download != nil {
		v.download.saveTableChange(t, rebuild.download)
		v.rebuild.replaceTable(t, &v.download)
	}
	v.rebuild.saveTableChange(t, &rebuild.tableChange)
	if rebuild.isComplete {
		v.current.replaceTable(t, &v.rebuild)
	}
	v.current.saveChanges(t, checkpoint.listChanges(), checkpoint.ViewSize)
	v.download.saveTableChange(t, &checkpoint.download)
}

func (l *viewLog) saveTableChange(t *sqliteTransaction, change *tableChange) {
	if change.isCleared {
		t.execute(`DROP TABLE IF EXISTS ` + l.table)
		l.createTable(t)
		l.viewIndex = viewIndex{}
	}
	l.saveChanges(t, change.listChanges(), change.size)
}

// replaceTable renames source. That takes no time in proportion to its size, so commits hardly wait.
func (l *viewLog) replaceTable(t *sqliteTransaction, source *viewLog) {
	t.execute(`DROP TABLE IF EXISTS ` + l.table + `; ALTER TABLE ` + source.table + ` RENAME TO ` + l.table)
	l.viewIndex, source.viewIndex = source.viewIndex, viewIndex{}
}

// summedChanges is the sum of consecutive changes to a view.
type summedChanges struct {
	// batches may repeat keys, so that the saver and not the sync goroutine copies and merges them.
	batches [][]keyvalue.Entry
	// mergedSize is what changesSize was after the last merge.
	changesSize, mergedSize int
}

func (c *summedChanges) listChanges() []keyvalue.Entry { return slices.Concat(c.batches...) }

// addChanges keeps changes, which the caller may not modify afterwards.
func (c *summedChanges) addChanges(changes []keyvalue.Entry) {
	c.batches, c.changesSize = append(c.batches, changes), c.changesSize+measureEntries(changes)
	if c.changesSize > 2*c.mergedSize+viewChangesSlackSize {
		merged := keepLastEntries(c.listChanges(), true)
		c.batches, c.changesSize = [][]keyvalue.Entry{merged}, measureEntries(merged)
		c.mergedSize = c.changesSize
	}
}
