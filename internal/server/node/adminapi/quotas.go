package adminapi

import (
	"net/http"

	"github.com/wistera/lineal/internal/core/placement"
)

// QuotaChange sets or removes a quota.
type QuotaChange struct {
	placement.Quota
	NodeChange
}

func (s *Server) newQuotaHandler(action placement.Action) func(*http.Request) (any, error) {
	return acceptChange(func(request *http.Request, change QuotaChange) (any, error) {
		if err := change.checkPresence(); err != nil {
			return nil, err
		}
		if _, err := s.Membership.SubmitRequest(request.Context(), placement.Request{Action: action, Quota: change.Quota, BaseVersion: change.BaseVersion}); err != nil {
			return nil, err
		}
		s.Env.Logger.Info("an operator changed a quota", "action", action, "kind", change.Kind, "name", change.Name, "max_bytes", change.MaxBytes)
		return change.Quota, nil
	})
}
