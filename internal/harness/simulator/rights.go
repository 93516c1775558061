package simulator

import (
	"errors"
	"slices"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

var errForbiddenType = errors.New("the token lacks the type")

// clientRights describes the tokens of one client ID. The zero value permits every type.
type clientRights struct {
	// Each connection forbids restrictedType with the probability forbiddenShare.
	restrictedType string
	forbiddenShare float64
}

// getRights draws the rights of a client at their first use.
func (w *world) getRights(clientID string) clientRights {
	rights, isKnown := w.rights[clientID]
	if !isKnown && w.drawChance(0.15) {
		// A note is also what a rewrite yields.
		rights = clientRights{drawItem(&w.scheduler, typeNote, history.OnConflictDrop, history.OnConflictRewrite), drawItem(&w.scheduler, 0.5, 1)}
	}
	if w.rights == nil {
		w.rights = map[string]clientRights{}
	}
	w.rights[clientID] = rights
	return rights
}

func (c *connection) drawToken() {
	if rights := c.world.getRights(c.device.clientID); rights.restrictedType != "" && c.world.drawChance(rights.forbiddenShare) {
		c.forbiddenType = rights.restrictedType
	}
}

func (c *connection) checkType(eventType string) error {
	if eventType == c.forbiddenType {
		return errForbiddenType
	}
	return nil
}

// recordForbiddenVersions gives the checker its evidence for refusals, without the gateway's code.
func (c *connection) recordForbiddenVersions(message *wire.ClientMessage) {
	for _, version := range slices.Concat(message.GetPush().GetVersions(), message.GetReplay().GetVersions()) {
		record, err := eventlog.DecodeRecord(version.GetRecord())
		if c.world.require(err); record.Type != c.forbiddenType {
			continue
		}
		c.device.recorder.RecordForbidden(record.ID)
		if message.GetReplay() != nil {
			c.world.cover("gateway: forbidden replacement")
		}
	}
}

// checkPermitted requires that no other client sees an event, even a tentative one, that no token has permitted.
func (d *device) checkPermitted(event *eventlog.Event, isConfirmed bool) {
	rights := d.world.rights[event.ClientID]
	if rights.forbiddenShare == 1 && event.Type == rights.restrictedType && (isConfirmed || event.ClientID != d.clientID) {
		d.world.fail(checker.Rights, d.store, d.name, "the reducer got event %s of type %q, which client %s may not write", event.ID, event.Type, event.ClientID)
	}
}

// getOutcomeKind tells a node's refusal from one by the client.
func getOutcomeKind(outcome *syncstate.Outcome) string {
	if outcome.Kind == syncstate.Refused && (outcome.Reason == errForbiddenType.Error() || outcome.Reason == wire.EarlierRefusal) {
		return history.Forbidden
	}
	return string(outcome.Kind)
}
