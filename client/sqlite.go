package client

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"modernc.org/sqlite"
	sqlitecodes "modernc.org/sqlite/lib"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func openSQLite(path string, initial *storedState) (*sqliteDatabase, *storedState, error) {
	database := &sqliteDatabase{path: path, views: newViewTables()}
	state, err := database.open(initial)
	if err == nil {
		database.removeWorldAccess()
		return database, state, nil
	}
	_ = database.close() // The first error is the useful one.
	if hasSQLiteCode(err, sqlitecodes.SQLITE_BUSY) {
		err = ErrLocked
	} else if !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrLocked) {
		err = fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return nil, nil, fmt.Errorf("file %q: %w", path, err)
}

func hasSQLiteCode(err error, primaryCode int) bool {
	sqliteErr, ok := errors.AsType[*sqlite.Error](err)
	return ok && sqliteErr.Code()&0xff == primaryCode
}

func isDiskFull(err error) bool {
	return errors.Is(err, errReadOnly) || hasSQLiteCode(err, sqlitecodes.SQLITE_FULL)
}

// sqliteDatabase is an open storage file. Calls must be sequential.
type sqliteDatabase struct {
	sqliteFile
	path  string
	views viewTables
}

func (d *sqliteDatabase) open(initial *storedState) (*storedState, error) {
	if err := d.connect(d.path); err != nil {
		return nil, err
	}
	// A foreign file is recognized before anything modifies it.
	var applicationID, version, tableCount int
	err := d.connection.QueryRowContext(context.Background(), `SELECT application_id, user_version,
		(SELECT count(*) FROM sqlite_schema) FROM pragma_application_id, pragma_user_version`).Scan(&applicationID, &version, &tableCount)
	switch {
	case err != nil:
		return nil, err
	case tableCount > 0 && applicationID != sqliteApplicationID:
		return nil, fmt.Errorf("the database belongs to another application: %w", ErrInvalid)
	case tableCount > 0 && (version < oldestSchemaVersion || version > sqliteSchemaVersion):
		return nil, fmt.Errorf("schema version is %d, this SDK supports %d to %d: %w", version, oldestSchemaVersion, sqliteSchemaVersion, ErrInvalid)
	}
	// Only guardWrite runs checkpoints.
	_, err = d.connection.ExecContext(context.Background(), `PRAGMA page_size = 16384; PRAGMA journal_mode = WAL;
		PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA journal_size_limit = 16777216; PRAGMA wal_autocheckpoint = 0`)
	if err != nil {
		return nil, err
	}
	// SQLite has its exclusive lock by now, and keeps it.
	if d.releasePinnedLock, err = pinSQLiteLock(d.files[0].path); err != nil {
		return nil, err
	}
	if tableCount == 0 {
		err = d.runTransaction(func(t *sqliteTransaction) {
			t.createState(initial)
			d.views.createViews(t, initial)
			d.writeMarkerIfDue(t)
		})
		if err != nil {
			return nil, err
		}
		return initial, d.checkpointFirstMarker()
	}
	if err := d.checkpointFirstMarker(); err != nil {
		return nil, err
	}
	var state *storedState
	err = d.runTransaction(func(t *sqliteTransaction) {
		t.migrateSchema(version)
		state = t.loadState(initial.storeID)
		t.err = cmp.Or(t.err, checkClientID(state, initial))
		t.loadTopics(state, convertSubscription(initial.RequestedSubscription))
		d.views.loadViews(t, state, initial.reducerVersion)
	})
	return state, err
}

// save applies change atomically and durably.
func (d *sqliteDatabase) save(change *storageChange) error {
	err := d.runTransaction(func(t *sqliteTransaction) {
		t.err = d.readOnlyErr
		d.writeMarkerIfDue(t)
		for _, receipt := range change.commits {
			t.insertPending(&receipt.record, receipt.metadata)
		}
		if checkpoint := change.checkpoint; checkpoint != nil {
			if checkpoint.isRecovery {
				t.deleteLostHistory()
			}
			t.saveCheckpoint(&checkpoint.Checkpoint)
			d.views.saveViews(t, checkpoint, change.header)
			t.saveConfirmed(change.confirmed, change.retainedAfterSeq)
			t.saveTail(&checkpoint.tail)
			t.saveOwnLog(change.own)
		}
		t.deleteRecovered(change.discardedIDs...)
		if change.hasRequest {
			t.saveSubscription(requestedTopicsProperty, change.requested)
		}
		if change.isStoreDeleted != nil {
			t.saveProperty(deletedProperty, change.isStoreDeleted)
		}
	})
	if err != nil {
		return fmt.Errorf("write %q: %w", d.path, err)
	}
	return nil
}

func (d *sqliteDatabase) runTransaction(body func(t *sqliteTransaction)) error {
	return d.guardWrite(func() error {
		transaction, err := d.connection.BeginTx(context.Background(), nil)
		if err != nil {
			return err
		}
		t := &sqliteTransaction{transaction: transaction, statements: map[string]*sql.Stmt{}}
		if body(t); t.err != nil {
			_ = transaction.Rollback() // SQLite has already rolled back after an I/O error.
			return t.err
		}
		return transaction.Commit()
	})
}

// sqliteTransaction skips all statements after the first error.
type sqliteTransaction struct {
	transaction *sql.Tx
	statements  map[string]*sql.Stmt
	err         error
}

// prepareStatement reports whether the transaction is still without an error.
func (t *sqliteTransaction) prepareStatement(query string) bool {
	if t.err == nil && t.statements[query] == nil {
		t.statements[query], t.err = t.transaction.Prepare(query)
	}
	return t.err == nil
}

func (t *sqliteTransaction) execute(query string, arguments ...any) {
	if t.prepareStatement(query) {
		_, t.err = t.statements[query].Exec(arguments...)
	}
}

// scanRows stores each row of query in columns and then calls handleRow.
func (t *sqliteTransaction) scanRows(query string, columns []any, handleRow func() error, arguments ...any) {
	if !t.prepareStatement(query) {
		return
	}
	var rows *sql.Rows
	if rows, t.err = t.statements[query].Query(arguments...); t.err != nil {
		return
	}
	for t.err == nil && rows.Next() {
		if t.err = rows.Scan(columns...); t.err == nil {
			t.err = handleRow()
		}
	}
	t.err = errors.Join(t.err, rows.Err(), rows.Close())
}

func (t *sqliteTransaction) createState(state *storedState) {
	t.createSchema()
	t.execute(`INSERT INTO device (store_id, client_id, cursor) VALUES (?, ?, ?)`, state.storeID, state.clientID, state.Cursor.String())
	t.saveProperty(identityProperty, state.origin)
	t.saveSubscription(requestedTopicsProperty, state.RequestedSubscription)
	for _, pending := range state.Pending {
		record := eventlog.NewRecord(&pending.Event)
		t.insertPending(&record, pending.Metadata)
	}
}

func encodeStoredEvent(event *LogEvent) []byte {
	return new(eventlog.NewRecord(event)).EncodeWithTopics()
}

func (t *sqliteTransaction) insertPending(record *Record, metadata syncstate.Metadata) {
	metadataJSON, err := json.Marshal(metadata)
	t.err = errors.Join(t.err, err)
	t.execute(`INSERT INTO pending (event_id, record, metadata) VALUES (?, ?, ?)`, record.ID, record.EncodeWithTopics(), metadataJSON)
}

func (t *sqliteTransaction) saveCheckpoint(checkpoint *syncstate.Checkpoint) {
	t.execute(`UPDATE device SET cursor = ?`, checkpoint.Cursor.String())
	if checkpoint.Recovery != nil {
		t.saveProperty(recoveryProperty, checkpoint.Recovery)
	}
	t.saveRecovered(checkpoint.RecoveredChanges)
	t.saveTopicChanges(checkpoint)
	isFinal := map[string]bool{}
	for _, outcome := range checkpoint.Outcomes {
		isFinal[outcome.Event.ID] = true
	}
	for _, outcome := range checkpoint.DeferredOutcomes {
		if isFinal[outcome.Event.ID] {
			continue
		}
		t.execute(`UPDATE pending SET outcome_kind = ?, outcome_record = ?, outcome_seq = ?, outcome_is_replaced = ?,
			outcome_reason = ? WHERE event_id = ?`, outcome.Kind, encodeStoredEvent(&outcome.Event), outcome.Event.Seq,
			outcome.IsReplaced, outcome.Reason, outcome.Event.ID)
	}
	for _, outcome := range checkpoint.Outcomes {
		t.execute(`DELETE FROM pending WHERE event_id = ?`, outcome.Event.ID)
		if outcome.Kind == Dropped || outcome.Kind == Refused {
			t.insertDrop(&outcome)
		}
	}
}

func (t *sqliteTransaction) insertDrop(outcome *Outcome) {
	t.execute(`INSERT INTO drops (event_id, kind, reason) VALUES (?, ?, ?)`, outcome.Event.ID, outcome.Kind, outcome.Reason)
	t.execute(`DELETE FROM drops WHERE position <= last_insert_rowid() - ?`, eventstream.MaxDropCount)
}

func (t *sqliteTransaction) saveConfirmed(batches []confirmedBatch, retainedAfterSeq uint64) {
	t.execute(`DELETE FROM confirmed WHERE end_seq <= ?`, retainedAfterSeq)
	if len(batches) == 0 {
		return
	}
	var records [][]byte
	for _, batch := range batches {
		records = append(records, batch.records...)
	}
	t.execute(`INSERT INTO confirmed VALUES (?, ?, ?)`, batches[len(batches)-1].end.Seq, batches[0].start.String(), bytes.Join(records, nil))
}

func (t *sqliteTransaction) loadState(storeID string) *storedState {
	state := &storedState{}
	var text string
	t.scanRows(`SELECT store_id, client_id, cursor FROM device`, []any{&state.storeID, &state.clientID, &text}, func() error {
		return state.Cursor.UnmarshalText([]byte(text))
	})
	if t.err == nil && state.storeID != storeID {
		t.err = fmt.Errorf("the database belongs to store %q: %w", state.storeID, ErrInvalid)
	}
	var drop eventstream.Drop
	t.scanRows(`SELECT event_id, kind, reason FROM drops ORDER BY position`, []any{&drop.EventID, &drop.Kind, &drop.Reason}, func() error {
		state.drops = append(state.drops, drop)
		return nil
	})
	state.Pending, state.own, state.Recovered = t.loadPending(), t.loadOwnLog(), t.loadRecovered()
	t.loadProperty(identityProperty, &state.origin)
	t.loadProperty(recoveryProperty, &state.Recovery)
	t.loadProperty(abandonedProperty, &state.isAbandoned)
	t.loadProperty(deletedProperty, &state.isStoreDeleted)
	state.retained = t.loadConfirmed("confirmed", state.Cursor)
	return state
}

func (t *sqliteTransaction) loadPending() (events []syncstate.Pending) {
	var (
		data, metadataJSON, outcomeData []byte
		seq                             uint64
		row                             Outcome
	)
	t.scanRows(`SELECT record, metadata, outcome_kind, outcome_record, outcome_seq, outcome_is_replaced, outcome_reason FROM pending ORDER BY position`,
		[]any{&data, &metadataJSON, &row.Kind, &outcomeData, &seq, &row.IsReplaced, &row.Reason}, func() error {
			record, err := eventlog.DecodeStoredEvent(data)
			pending := syncstate.Pending{Event: record.Event}
			err = errors.Join(err, json.Unmarshal(metadataJSON, &pending.Metadata))
			if err == nil && row.Kind != "" {
				record, err = eventlog.DecodeStoredEvent(outcomeData)
				row.Event, row.Event.Seq = record.Event, seq
				pending.Outcome = new(row)
			}
			events = append(events, pending)
			return err
		})
	return events
}

// loadConfirmed returns the events of table that lead up to cursor with the right
// hash. The server has the others too, so damaged rows are left out.
func (t *sqliteTransaction) loadConfirmed(table string, cursor Cursor) (retained retainedLog) {
	var (
		startText string
		data      []byte
		batches   []confirmedBatch
	)
	t.scanRows(`SELECT start_cursor, records FROM `+table+` ORDER BY end_seq DESC`, []any{&startText, &data}, func() error {
		start, startErr := eventlog.ParseCursor(startText)
		records, recordsErr := eventlog.DecodeRecords(data)
		if startErr == nil && recordsErr == nil && start.Advance(data, len(records)) == cursor {
			batches = append(batches, newConfirmedBatch(start, cursor, records))
			cursor = start
		}
		return nil
	})
	for _, batch := range slices.Backward(batches) {
		retained.appendBatch(batch)
	}
	return retained
}
