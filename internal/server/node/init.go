package node

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/httpapi"
)

// InitPath accepts a startup.InitRequest, also while the node waits for its cluster.
const InitPath = AdminPrefix + "init"

// InitResult answers a startup.InitRequest.
type InitResult struct {
	ClusterID string `json:"cluster_id"`
}

// serveInit goes through acceptChange, because an abandoned request must not create a cluster.
func (s *starter) serveInit(response http.ResponseWriter, request *http.Request) {
	result, err := acceptChange(func(_ *http.Request, body startup.InitRequest) (any, error) {
		answer := s.answerRequest(startup.Request{Kind: startup.KindInit, Init: body})
		switch failure := answer.Error; {
		case failure == nil:
			s.env.Logger.Info("created a cluster", "cluster_id", answer.Identity.ClusterID)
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

// RequestInit sends request to the node with the peer address, until that accepts or refuses it. It needs no token.
func RequestInit(ctx context.Context, address string, tlsConfig *tls.Config, request startup.InitRequest) (clusterID string, _ error) {
	request.RequestID = rand.Text()
	for interval := minStartInterval; ; interval = min(2*interval, maxStartInterval) {
		response := sendStartRequest(ctx, address, tlsConfig, startup.Request{Kind: startup.KindInit, Init: request})
		if response.Error == nil {
			return response.Identity.ClusterID, nil
		}
		if code := response.Error.Code; ctx.Err() != nil || (code != startup.CodeWaiting && code != startup.CodeUnreachable) {
			return "", response.Error
		}
		time.Sleep(interval)
	}
}
