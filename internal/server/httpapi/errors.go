package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
)

var (
	errOverloaded = errors.New("node is overloaded")
	errClosing    = fmt.Errorf("node is shutting down: %w", backend.ErrUnavailable)
	// errTokenExpired is not a 401, which would promise that a push had no effect.
	errTokenExpired = &apiwire.Error{Status: http.StatusServiceUnavailable, Code: wire.CodeUnauthenticated, Message: "token expired during the request"}
)

var errorClasses = []struct {
	sentinel error
	status   int
	code     string
}{
	{auth.ErrUnauthenticated, http.StatusUnauthorized, wire.CodeUnauthenticated},
	{auth.ErrNoKeys, http.StatusServiceUnavailable, wire.CodeUnavailable},
	{auth.ErrTopicForbidden, http.StatusForbidden, wire.CodeTopicForbidden},
	{auth.ErrForbidden, http.StatusForbidden, wire.CodeForbidden},
	{backend.ErrStoreDeleted, http.StatusGone, wire.CodeStoreDeleted},
	{backend.ErrNoReplica, http.StatusNotFound, apiwire.CodeNoReplica},
	{backend.ErrUnavailable, http.StatusServiceUnavailable, wire.CodeUnavailable},
	{eventlog.ErrHistoryMismatch, http.StatusConflict, wire.CodeHistoryMismatch},
	{eventlog.ErrTooLarge, http.StatusRequestEntityTooLarge, wire.CodeTooLarge},
	{eventlog.ErrInvalid, http.StatusBadRequest, wire.CodeInvalidRequest},
	{memory.ErrExhausted, http.StatusServiceUnavailable, wire.CodeOverloaded},
	{gateway.ErrConnectionLimit, http.StatusServiceUnavailable, wire.CodeOverloaded},
	{errOverloaded, http.StatusServiceUnavailable, wire.CodeOverloaded},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, wire.CodeUnavailable},
	{context.Canceled, http.StatusServiceUnavailable, wire.CodeUnavailable},
}

// classifyError makes an unknown error a 503 too: the outcome is unknown, and
// another node may succeed.
func classifyError(err error) *apiwire.Error {
	if failure, isMatch := errors.AsType[*apiwire.Error](err); isMatch {
		return failure
	}
	for _, class := range errorClasses {
		if errors.Is(err, class.sentinel) {
			return &apiwire.Error{Status: class.status, Code: class.code, Message: err.Error()}
		}
	}
	return &apiwire.Error{Status: http.StatusServiceUnavailable, Code: apiwire.CodeInternal, Message: err.Error()}
}

// WriteError responds with err, which is an *apiwire.Error or wraps a sentinel
// error of the packages auth, backend or eventlog.
func WriteError(response http.ResponseWriter, err error) {
	failure := classifyError(err)
	switch failure.Status {
	case http.StatusUnauthorized:
		response.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		response.Header().Set("Retry-After", strconv.Itoa(getRetryAfterS(failure)))
	}
	writeJSONStatus(pacedWriter{ResponseWriter: response}, failure.Status, apiwire.ErrorResponse{Error: failure})
}

func getRetryAfterS(failure *apiwire.Error) int {
	return max(1, int(math.Ceil(failure.RetryAfter.Seconds())))
}

// WriteJSON responds with value and the status 200.
func WriteJSON(response http.ResponseWriter, value any) {
	writeJSONStatus(pacedWriter{ResponseWriter: response}, http.StatusOK, value)
}

// WriteJSONUntil is WriteJSON for a large value, whose transfer ends with grant.
func WriteJSONUntil(response http.ResponseWriter, value any, grant *auth.Grant) {
	writeJSONStatus(pacedWriter{ResponseWriter: response, expiresAt: grant.ExpiresAt, key: grant.Key}, http.StatusOK, value)
}

func writeJSONStatus(response pacedWriter, status int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		WriteError(response.ResponseWriter, fmt.Errorf("encode %T: %w", value, err))
		return
	}
	body = append(body, '\n')
	setContentHeaders(response, jsonContentType)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	response.WriteHeader(status)
	_, _ = response.Write(body) // It fails only if the client is gone.
}

const jsonContentType = "application/json"

func setContentHeaders(response http.ResponseWriter, contentType string) {
	header := response.Header()
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
}
