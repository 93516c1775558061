package node

import (
	"net/http"
	"strings"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// isStorePath reports whether path can read or change a store without the admin API.
func isStorePath(path string) bool {
	return path == wire.Path || strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, AdminPrefix)
}

func (a adminAPI) serveRestoreEnd(request *http.Request, _ struct{}) (any, error) {
	_, err := a.membership.submitRequest(request.Context(), placement.Request{Action: placement.ActionEndRestore})
	if err == nil {
		a.env.Logger.Info("the restore has ended, and the cluster serves clients")
	}
	return struct{}{}, err
}
