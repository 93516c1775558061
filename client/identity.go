package client

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/wistera/lineal/internal/device/eventstream"
)

// randomIDPattern matches the results of newRandomID.
var randomIDPattern = regexp.MustCompile(`^[\w-]{12}$`)

// identityOrigin says where the client ID of a storage came from.
type identityOrigin struct {
	// IsChosen reports that the app set the ID.
	IsChosen bool `json:"is_chosen"`
	// FormerClientID is the random ID that the chosen one has replaced.
	FormerClientID string `json:"former_client_id,omitempty"`
}

// adoptClientID lets Options.ClientID replace a random ID, which a token may not
// permit. A chosen ID is never replaced: its events might pass for another user's.
func (t *sqliteTransaction) adoptClientID(state, initial *storedState) {
	var origin *identityOrigin
	if t.loadProperty(identityProperty, &origin); origin == nil {
		origin = &identityOrigin{IsChosen: isMigratedIDChosen(state.clientID, initial)}
		t.saveProperty(identityProperty, origin)
	}
	state.origin = *origin
	switch {
	case t.err != nil || !initial.hasClientIDOption || initial.clientID == state.clientID:
	case !initial.origin.IsChosen && initial.clientID == origin.FormerClientID:
		// A later recovery snapshot has the random ID that this storage has replaced.
	case state.origin.IsChosen || !initial.origin.IsChosen || !randomIDPattern.MatchString(state.clientID):
		t.err = fmt.Errorf("the storage belongs to client %q, not %q: %w", state.clientID, initial.clientID, ErrInvalid)
	default:
		state.clientID, state.origin = initial.clientID, identityOrigin{IsChosen: true, FormerClientID: state.clientID}
		t.execute(`UPDATE device SET client_id = ?`, state.clientID)
		t.saveProperty(identityProperty, state.origin)
	}
}

// markCopyableEvents marks the pending events that a copy of the file, which has kept the random ID
// or replaced it with another, may push too. A recovery snapshot does not say which client ID an event had.
func markCopyableEvents(state *storedState) {
	for index := range state.Pending {
		pending, formerID := &state.Pending[index], state.origin.FormerClientID
		hasRandomID := (formerID != "" && (pending.Event.ClientID == formerID || pending.BaseSeq == nil)) ||
			(!state.origin.IsChosen && randomIDPattern.MatchString(state.clientID))
		pending.MayHaveOtherClientID = hasRandomID && eventstream.IsGeneratedID(pending.Event.ID)
	}
}

// isMigratedIDChosen infers the origin that schema version 2 did not record. An app that chose clientID
// passes it. If it passes another, clientID counts as random only with letters of both cases, as 99.6% have.
func isMigratedIDChosen(clientID string, initial *storedState) bool {
	if !initial.hasClientIDOption {
		return false
	}
	return initial.clientID == clientID || strings.ToLower(clientID) == clientID || strings.ToUpper(clientID) == clientID
}

// delayFormerEvents makes the events that were committed under the former client ID
// wait for the current head. The log may hold them under that ID, and the server
// would not recognize them as duplicates.
func (s *Store) delayFormerEvents(ctx context.Context) error {
	s.mutex.Lock()
	// A restore may have removed the head that an earlier session has read.
	needsHead := s.hasFormerEvents || s.machine.ArePushesDelayed()
	s.mutex.Unlock()
	if !needsHead {
		return nil
	}
	head, err := s.endpoint.getAPI().ReadHead(ctx, s.options.StoreID)
	if err != nil {
		return exposeServerError(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.DelayPushes(head.Seq)
	s.hasFormerEvents = false
	return nil
}
