package eventstream

import "github.com/wistera/lineal/internal/device/syncstate"

// MaxDropCount is how many of its latest drops a device remembers one by one.
const MaxDropCount = 4096

// Drop is the stored outcome of an event that was dropped or refused.
type Drop struct {
	EventID string
	Kind    syncstate.OutcomeKind
	Reason  string
}

// CompactDrops returns the latest MaxDropCount drops and, before them, the last of each ID prefix.
// That one proves that this storage has resolved the prefix's earlier events. drops is not modified.
func CompactDrops(drops []Drop) []Drop {
	excessCount := len(drops) - MaxDropCount
	if excessCount <= 0 {
		return drops
	}
	var kept []Drop
	for index, drop := range drops[:excessCount] {
		if !IsLaterID(drops[index+1].EventID, drop.EventID) {
			kept = append(kept, drop)
		}
	}
	return append(kept, drops[excessCount:]...)
}
