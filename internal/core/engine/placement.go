package engine

import (
	"encoding/json"
	"fmt"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

const placementValueName = "placement"

// StorePlacement saves m, so that the node can restart and find its peers while the
// metadata group is down. It waits for an fsync, and may run on any goroutine.
func StorePlacement(db *storage.DB, m *placement.Map) error {
	data, err := json.Marshal(m)
	if err == nil {
		err = db.WriteNodeValue(placementValueName, data)
	}
	if err != nil {
		return fmt.Errorf("store placement version %d: %w", m.Version, err)
	}
	return nil
}

// LoadPlacement returns the map that StorePlacement saved, or nil.
func LoadPlacement(db *storage.DB) (*placement.Map, error) {
	data, err := db.ReadNodeValue(placementValueName)
	if err != nil || data == nil {
		return nil, err
	}
	m := &placement.Map{}
	if err := json.Unmarshal(data, m); err != nil {
		return nil, err
	}
	return m, nil
}
