package client

import (
	"fmt"
	"regexp"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// randomIDPattern matches the results of newRandomID.
var randomIDPattern = regexp.MustCompile(`^[\w-]{12}$`)

// identityOrigin says where the client ID of a storage came from. Schema version 2 did not record it.
type identityOrigin struct {
	// IsChosen reports that the app set the ID.
	IsChosen bool `json:"is_chosen"`
	// FormerClientID is the random ID that the chosen one has replaced, in schema version 3.
	// The log may have events under either.
	FormerClientID string `json:"former_client_id,omitempty"`
}

// checkClientID refuses another ID than the stored one, because the events could pass for another user's.
func checkClientID(state, initial *storedState) error {
	if initial.hasClientIDOption && initial.clientID != state.clientID {
		return fmt.Errorf("the storage belongs to client %q, not to client %q; omit ClientID or use another storage: %w",
			state.clientID, initial.clientID, ErrInvalid)
	}
	return nil
}

// isCopyable reports whether an SDK of schema version 3 can have given a copy of the
// storage another client ID, under which that pushes the event too.
func (s *Store) isCopyable(eventID string) bool {
	return eventlog.IsLegacyID(eventID) && (s.origin.FormerClientID != "" || (!s.origin.IsChosen && randomIDPattern.MatchString(s.options.ClientID)))
}
