package client

import (
	"context"
	"slices"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// listOtherAuthors returns the clients under whose IDs a copy of the storage has pushed events with one of prefixes.
func (s *Store) listOtherAuthors(ctx context.Context, prefixes []string) (clientIDs []string, err error) {
	for chunk := range slices.Chunk(prefixes, apiwire.MaxIDPrefixCount) {
		authors, err := s.endpoint.getAPI().ListAuthors(ctx, s.options.StoreID, chunk)
		if err != nil {
			return nil, err
		}
		clientIDs = append(clientIDs, authors...)
	}
	return slices.DeleteFunc(clientIDs, func(id string) bool { return id == s.options.ClientID }), nil
}

// startCopyCheck runs beside the connection. Unless it succeeds, the events wait for the head.
func (s *Store) startCopyCheck() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.SetCopiesExcluded(false)
	prefixes, needsCheck := s.machine.ListCopyablePrefixes()
	if !needsCheck {
		return
	}
	session := s.session
	s.syncer.Go(func() {
		clientIDs, err := s.listOtherAuthors(session, prefixes)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err == nil && len(clientIDs) == 0 && session.Err() == nil {
			s.machine.SetCopiesExcluded(true)
			s.flushIfConnected()
		}
	})
}
