package node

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
	maxAdminBodySize = 64 << 10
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
		err = json.Unmarshal(body, result, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return fmt.Errorf("decode the request body (%w): %w", err, eventlog.ErrInvalid)
	}
	return nil
}

// checkCallerIsConnected follows decodeAdminBody if the order of requests matters. After a pause or a
// partition, a node receives requests that their callers have abandoned, and may have reversed since.
func checkCallerIsConnected(request *http.Request) error {
	select {
	case <-request.Context().Done():
	case <-time.After(closeDetectionDelay):
	}
	return request.Context().Err()
}

// refuseFields is for an endpoint that takes no body. Each of them changes the state of nodes.
func refuseFields(handle func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		if err := decodeAdminBody(request, &struct{}{}); err != nil {
			return nil, err
		}
		if err := checkCallerIsConnected(request); err != nil {
			return nil, err
		}
		return handle(request)
	}
}
