package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/server/auth"
)

type adminRecordKey struct{}

// adminRecord is the log record of one admin request, which its handlers complete.
type adminRecord struct {
	http.ResponseWriter
	status     int
	subject    string
	attributes []any
}

func (r *adminRecord) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap lets an http.ResponseController reach the connection.
func (r *adminRecord) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// LogAdminRequests writes one record for each request below one of pathPrefixes, when it ends.
// It must wrap a node's root handler, because any guard within may refuse a request.
func LogAdminRequests(logger *slog.Logger, authenticator *auth.Authenticator, pathPrefixes []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !slices.ContainsFunc(pathPrefixes, func(prefix string) bool { return strings.HasPrefix(request.URL.Path, prefix) }) {
			next.ServeHTTP(response, request)
			return
		}
		record, start := &adminRecord{ResponseWriter: response, status: http.StatusOK}, time.Now()
		// The query may hold a token.
		const maxPathSize = 1024
		path := request.URL.EscapedPath()
		defer func() {
			if record.subject == "" {
				record.subject = authenticator.ReadSubject(request)
			}
			logger.Info("admin request", append([]any{
				"method", request.Method, "path", path[:min(len(path), maxPathSize)], "status", record.status,
				"remote_address", request.RemoteAddr, "duration", time.Since(start), "subject", record.subject,
			}, record.attributes...)...)
		}()
		next.ServeHTTP(record, request.WithContext(context.WithValue(request.Context(), adminRecordKey{}, record)))
	})
}

// AddLogAttributes adds slog attributes to the record of an admin request. Only the request's goroutine may call it.
func AddLogAttributes(request *http.Request, attributes ...any) {
	if record, isLogged := request.Context().Value(adminRecordKey{}).(*adminRecord); isLogged {
		record.attributes = append(record.attributes, attributes...)
	}
}

func logSubject(request *http.Request, grant *auth.Grant) {
	if record, isLogged := request.Context().Value(adminRecordKey{}).(*adminRecord); isLogged && grant != nil {
		record.subject = grant.Subject
	}
}
