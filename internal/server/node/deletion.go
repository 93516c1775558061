package node

import (
	"net/http"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// StoreDeletion is the request and the result of a deletion. The ID is not in the
// path, because a wildcard of http.ServeMux does not match every store ID.
type StoreDeletion struct {
	StoreID string `json:"store_id"`
}

func (a adminAPI) serveStoreDeletion(request *http.Request) (any, error) {
	var deletion StoreDeletion
	if err := decodeAdminBody(request, &deletion); err != nil {
		return nil, err
	}
	if err := eventlog.ValidateName("store_id", deletion.StoreID); err != nil {
		return nil, err
	}
	if err := a.backend.DeleteStore(request.Context(), deletion.StoreID); err != nil {
		return nil, err
	}
	a.logger.Warn("an operator deleted a store", "store", deletion.StoreID)
	// A node that misses this serves no new request from its cache either, because
	// each one starts with a fresh head.
	mapConcurrently(a.placement.Load().Nodes(), func(member placement.Node) error {
		_, err := a.evictStore(request.Context(), member.ID, deletion.StoreID)
		return err
	})
	return deletion, nil
}
