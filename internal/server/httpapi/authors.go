package httpapi

import (
	"context"
	"path"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// serveAuthors tells a device whether a copy of its storage has pushed its pending events as another client.
func (s *Server) serveAuthors(ctx context.Context, current *exchange) error {
	idPrefix := path.Base(current.request.URL.Path)
	if err := eventlog.ValidateName("event ID prefix", idPrefix); err != nil {
		return err
	}
	head, err := s.clusterLog.readHead(ctx, current.storeID)
	if err != nil {
		return err
	}
	clientIDs, err := s.config.Snapshots.ListAuthors(ctx, current.storeID, head.Seq, idPrefix)
	if err == nil {
		WriteJSON(current.response, apiwire.Authors{ClientIDs: append([]string{}, clientIDs...)})
	}
	return err
}
