package httpapi

import (
	"net/http"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/auth"
)

const exposedHeaders = "Retry-After, ETag, Content-Range, " + apiwire.StartCursorHeader + ", " + apiwire.HeadSeqHeader + ", " + apiwire.NodeHeader +
	", " + apiwire.ReceivedSizeHeader

// GuardOrigin wraps a node's root handler. It refuses the requests that policy
// forbids, implements CORS for the others, and disconnects a client that sends a
// body too slowly.
func GuardOrigin(policy *auth.OriginPolicy, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request = paceBody(response, request)
		response.Header().Set(apiwire.NodeHeader, "1")
		if err := policy.Check(request); err != nil {
			WriteError(response, err)
			return
		}
		header := response.Header()
		header.Add("Vary", "Origin")
		if origin := request.Header.Get("Origin"); origin != "" {
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", exposedHeaders)
			if request.Method == http.MethodOptions && request.Header.Get("Access-Control-Request-Method") != "" {
				header.Set("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE")
				header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID, Range, If-Range, If-None-Match, "+apiwire.UploadIDHeader)
				header.Set("Access-Control-Max-Age", "3600")
				response.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(response, request)
	})
}

// RequireAdmin passes to next only the requests with the admin right on all stores, and ends them when their token expires.
func RequireAdmin(authenticator *auth.Authenticator, next http.Handler) http.Handler {
	return RequireGrant(authenticator, (*auth.Grant).CheckClusterAdmin, next)
}

// RequireGrant is RequireAdmin for the tokens that checkGrant accepts.
func RequireGrant(authenticator *auth.Authenticator, checkGrant func(*auth.Grant) error, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		grant, err := authenticator.AuthenticateRequest(request)
		if logSubject(request, grant); err == nil {
			err = checkGrant(grant)
		}
		if err != nil {
			WriteError(response, err)
			return
		}
		ctx, cancel := WithTokenExpiry(request.Context(), grant)
		defer cancel()
		next.ServeHTTP(response, limitBodyToExpiry(request, grant).WithContext(ctx))
	})
}
