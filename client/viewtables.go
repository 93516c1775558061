package client

import (
	"github.com/wistera/lineal/internal/device/keyvalue"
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
}

// rebuildChange is a checkpoint's change to the incomplete view, in the order of its fields.
type rebuildChange struct {
	isCleared bool
	summedChanges
	size int
	// isComplete makes it the view.
	isComplete bool
}

// viewTables stores the view, and beside it the incomplete one of a rebuild.
// The tables other than view are created on first use.
type viewTables struct{ current, rebuild viewLog }

func newViewTables() viewTables {
	return viewTables{current: viewLog{table: "view"}, rebuild: viewLog{table: "rebuild"}}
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
	// Schema version 2 has no header.
	seq := state.Cursor.Seq
	state.header = viewHeader{progress: progress{seq, seq, seq > 0}, ReducerVersion: defaultReducerVersion}
	t.loadProperty(viewProperty, &state.header)
	state.View = v.current.loadView(t)
	if version == state.header.RebuildVersion {
		state.rebuildView = v.rebuild.loadView(t)
	} else if version != state.header.ReducerVersion {
		log := viewLog{table: initialViewTable}
		log.createTable(t)
		state.initialView = log.loadView(t).Entries()
	}
}

func (v *viewTables) saveViews(t *sqliteTransaction, checkpoint *summedCheckpoint, header viewHeader) {
	t.saveProperty(viewProperty, header)
	rebuild := &checkpoint.rebuild
	if rebuild.isCleared {
		t.execute(`DROP TABLE IF EXISTS rebuild`)
		v.rebuild.createTable(t)
		v.rebuild.viewIndex = viewIndex{}
	}
	v.rebuild.saveChanges(t, rebuild.viewChanges, rebuild.size)
	if rebuild.isComplete {
		// Renaming takes no time in proportion to the new view, so commits hardly wait for the switch.
		t.execute(`DROP TABLE view; ALTER TABLE rebuild RENAME TO view`)
		v.current.viewIndex, v.rebuild.viewIndex = v.rebuild.viewIndex, viewIndex{}
	}
	v.current.saveChanges(t, checkpoint.viewChanges, checkpoint.ViewSize)
}

// summedChanges is the sum of consecutive changes to a view.
type summedChanges struct {
	// viewChanges may repeat keys, so that the saver and not the sync goroutine merges them.
	viewChanges []keyvalue.Entry
	// mergedSize is what changesSize was after the last merge.
	changesSize, mergedSize int
}

func (c *summedChanges) addChanges(changes []keyvalue.Entry) {
	c.viewChanges, c.changesSize = append(c.viewChanges, changes...), c.changesSize+measureEntries(changes)
	if c.changesSize > 2*c.mergedSize+viewChangesSlackSize {
		c.viewChanges = keepLastEntries(c.viewChanges, true)
		c.changesSize = measureEntries(c.viewChanges)
		c.mergedSize = c.changesSize
	}
}
