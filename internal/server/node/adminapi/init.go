package adminapi

import (
	"net/http"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/httpapi"
)

// InitPath accepts a startup.InitRequest, also while the node waits for its cluster.
const InitPath = apiwire.AdminPrefix + "init"

// InitResult answers a startup.InitRequest.
type InitResult struct {
	ClusterID string `json:"cluster_id"`
}

// NewInitHandler serves InitPath. The caller checks the admin right.
func (s *Server) NewInitHandler() http.Handler {
	return refuseParameters(http.HandlerFunc(s.serveInit))
}

// serveInit goes through acceptChange, because an abandoned request must not create a cluster.
func (s *Server) serveInit(response http.ResponseWriter, request *http.Request) {
	result, err := acceptChange(func(_ *http.Request, body startup.InitRequest) (any, error) {
		answer := s.Starter.AnswerRequest(startup.Request{Kind: startup.KindInit, Init: body})
		switch failure := answer.Error; {
		case failure == nil:
			s.Env.Logger.Info("created a cluster", "cluster_id", answer.Identity.ClusterID)
			return InitResult{answer.Identity.ClusterID}, nil
		case failure.Code == startup.CodeInitialized:
			return nil, &apiwire.Error{Status: http.StatusConflict, Code: apiwire.CodeAlreadyInitialized, Message: failure.Message}
		case failure.Code == startup.CodeRefused:
			return nil, &apiwire.Error{Status: http.StatusBadRequest, Code: wire.CodeInvalidRequest, Message: failure.Message}
		}
		return nil, backend.UnavailableError(answer.Error.Message)
	})(request)
	if err != nil {
		httpapi.WriteError(response, err)
	} else {
		httpapi.WriteJSON(response, result)
	}
}
