package client

import (
	"encoding/json"
	"errors"
)

// The names in the table properties, whose values are JSON.
const (
	discardedProperty = "discarded_own_events"
	manifestProperty  = "manifest"
	viewProperty      = "view"
	identityProperty  = "identity"
	recoveryProperty  = "recovery"
	abandonedProperty = "is_abandoned"
	deletedProperty   = "is_store_deleted"

	activeTopicsProperty    = "active_topics"
	requestedTopicsProperty = "requested_topics"
)

func (t *sqliteTransaction) saveProperty(name string, value any) {
	data, err := json.Marshal(value)
	t.err = errors.Join(t.err, err)
	t.execute(`INSERT OR REPLACE INTO properties VALUES (?, ?)`, name, data)
}

// loadProperty leaves value as it is if the property is absent.
func (t *sqliteTransaction) loadProperty(name string, value any) {
	var data []byte
	t.scanRows(`SELECT value FROM properties WHERE name = ?`, []any{&data}, func() error { return json.Unmarshal(data, value) }, name)
}
