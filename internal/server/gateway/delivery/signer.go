package delivery

import "github.com/wistera/lineal/internal/protocol/eventlog"

// headSigner produces Heartbeat.signed_head. It keeps no cipher, which would cost each idle store 500 bytes.
type headSigner struct {
	storeID string
	key     eventlog.EpochKey
	// sentKey and sentHead are those of the latest heartbeat to all sessions.
	sentKey  eventlog.EpochKey
	sentHead eventlog.Cursor
}

// signHead returns nil for an empty store, whose position no loss can remove.
func (s *headSigner) signHead(head eventlog.Cursor) []byte {
	if head.Seq == 0 || s.key == (eventlog.EpochKey{}) {
		return nil
	}
	data, _ := eventlog.NewSigner(s.key, s.storeID).Sign(head).AppendBinary(nil) // It never fails.
	return data
}

// takeChangedHead returns nil if every session already has the result of signHead.
func (s *headSigner) takeChangedHead(head eventlog.Cursor) []byte {
	if head == s.sentHead && s.key == s.sentKey {
		return nil
	}
	s.sentKey, s.sentHead = s.key, head
	return s.signHead(head)
}
