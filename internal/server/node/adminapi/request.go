package adminapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/httpapi"
)

const (
	// maxAdminBodySize fits the largest schema with whitespace.
	maxAdminBodySize = 2 << 20
	// maxLoggedBodySize fits the store or node that a request concerns.
	maxLoggedBodySize = 1 << 10
	// closeDetectionDelay lets the HTTP server read the end of a connection that directly follows a request.
	closeDetectionDelay = 100 * time.Millisecond
)

// refuseParameters keeps a guessed option, such as dry_run, from being ignored.
func refuseParameters(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if _, err := apiwire.ParseQuery(request.URL.RawQuery, nil); err != nil {
			httpapi.WriteError(response, err)
		} else {
			next.ServeHTTP(response, request)
		}
	})
}

// decodeAdminBody takes an empty body for an empty object. Unlike encoding/json, it refuses
// unknown and repeated fields, text after the object, and strings that are not UTF-8.
func decodeAdminBody(request *http.Request, result any) error {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxAdminBodySize+1))
	if len(body) > maxAdminBodySize {
		return fmt.Errorf("the request body exceeds %d bytes: %w", maxAdminBodySize, eventlog.ErrTooLarge)
	}
	if err == nil && len(bytes.TrimSpace(body)) > 0 {
		httpapi.AddLogAttributes(request, "body", string(body[:min(len(body), maxLoggedBodySize)]))
		err = json.Unmarshal(body, result, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return fmt.Errorf("decode the request body (%w): %w", err, eventlog.ErrInvalid)
	}
	return nil
}

// acceptChange decodes the body for an endpoint whose requests do not commute. After a pause, a node receives
// requests that their callers have abandoned. Only the closed connection shows that for one without a condition.
func acceptChange[Body any](handle func(*http.Request, Body) (any, error)) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		var body Body
		if err := decodeAdminBody(request, &body); err != nil {
			return nil, err
		}
		select {
		case <-request.Context().Done():
		case <-time.After(closeDetectionDelay):
		}
		if err := request.Context().Err(); err != nil {
			return nil, err
		}
		return handle(request, body)
	}
}
