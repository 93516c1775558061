package eventstream

import "github.com/wistera/lineal/internal/device/syncstate"

// MaxDropCount is how many of its latest drops a device remembers. The server knows the others.
const MaxDropCount = 4096

// Drop is the stored outcome of an event that was dropped or refused.
type Drop struct {
	EventID string
	Kind    syncstate.OutcomeKind
	Reason  string
}
