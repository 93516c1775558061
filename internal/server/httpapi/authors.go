package httpapi

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// serveAuthors tells a device whether a copy of its storage has pushed its pending events as another client.
func (s *Server) serveAuthors(ctx context.Context, current *exchange) error {
	idPrefixes := strings.SplitN(path.Base(current.request.URL.Path), ",", apiwire.MaxIDPrefixCount+1)
	if len(idPrefixes) > apiwire.MaxIDPrefixCount {
		return fmt.Errorf("the path has more than %d event ID prefixes: %w", apiwire.MaxIDPrefixCount, eventlog.ErrTooLarge)
	}
	for _, idPrefix := range idPrefixes {
		if err := eventlog.ValidateName("event ID prefix", idPrefix); err != nil {
			return err
		}
	}
	_, history, err := s.clusterLog.openLog(ctx, current.storeID)
	if err != nil {
		return err
	}
	clientIDs, err := s.config.Snapshots.ListAuthors(ctx, current.storeID, history.Head.Seq, idPrefixes)
	if err == nil {
		WriteJSON(current.response, apiwire.Authors{ClientIDs: append([]string{}, clientIDs...)})
	}
	return err
}
