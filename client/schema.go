package client

import "fmt"

const (
	sqliteApplicationID = 0x4c4e454c // "LNEL"
	// oldestSchemaVersion is that of the first release.
	oldestSchemaVersion = 2
	sqliteSchemaVersion = oldestSchemaVersion + len(schemaMigrations)
)

const oldestSchema = `
CREATE TABLE device (store_id TEXT NOT NULL, client_id TEXT NOT NULL, cursor TEXT NOT NULL);
CREATE TABLE view (position INTEGER PRIMARY KEY, shard INTEGER NOT NULL, changes BLOB NOT NULL);
CREATE TABLE pending (
	position INTEGER PRIMARY KEY, event_id TEXT NOT NULL UNIQUE, record BLOB NOT NULL,
	outcome_kind TEXT NOT NULL DEFAULT '', outcome_record BLOB, outcome_seq INTEGER NOT NULL DEFAULT 0,
	outcome_is_replaced INTEGER NOT NULL DEFAULT 0, outcome_reason TEXT NOT NULL DEFAULT '');
CREATE TABLE confirmed (end_seq INTEGER PRIMARY KEY, start_cursor TEXT NOT NULL, records BLOB NOT NULL);
CREATE TABLE drops (position INTEGER PRIMARY KEY, event_id TEXT NOT NULL, kind TEXT NOT NULL, reason TEXT NOT NULL);`

// schemaMigrations lead from each version to the next. A released migration must not change.
var schemaMigrations = [...]string{`
ALTER TABLE pending ADD COLUMN metadata BLOB NOT NULL DEFAULT '{}';
CREATE TABLE own_events (seq INTEGER PRIMARY KEY, record BLOB NOT NULL, group_id TEXT NOT NULL);
CREATE TABLE properties (name TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
`, `
CREATE TABLE recovered (
	position INTEGER PRIMARY KEY, event_id TEXT NOT NULL UNIQUE, record BLOB NOT NULL, group_id TEXT NOT NULL, reason TEXT NOT NULL,
	is_refused INTEGER NOT NULL);
CREATE TABLE held (seq INTEGER PRIMARY KEY, record BLOB NOT NULL);
DELETE FROM properties WHERE name = 'recovered_ids';
`}

// createSchema migrates a new file too, so that all files have the same schema.
func (t *sqliteTransaction) createSchema() {
	t.execute(fmt.Sprintf("PRAGMA application_id = %d;", sqliteApplicationID) + oldestSchema)
	t.migrateSchema(oldestSchemaVersion)
}

func (t *sqliteTransaction) migrateSchema(version int) {
	for ; version < sqliteSchemaVersion; version++ {
		t.execute(schemaMigrations[version-oldestSchemaVersion] + fmt.Sprintf("PRAGMA user_version = %d", version+1))
	}
}
