package apiclient

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A proxy, a captive portal or another server can answer with any status. Such a
// response says nothing about the request, so it is a temporary failure.

const maxErrorBodySize = 64 << 10

// The codes of the nodes that lack apiwire.NodeHeader. A gateway may use the generic ones too.
var (
	genericCodes = []string{
		wire.CodeInvalidRequest, wire.CodeUnauthenticated, wire.CodeForbidden, wire.CodeTooLarge, apiwire.CodeNotFound, apiwire.CodeMethodNotAllowed,
	}
	// otherCodes are specific to Lineal, or temporary anyway.
	otherCodes = []string{
		wire.CodeServerAhead, wire.CodeEventIDConflict, wire.CodeEventDropped, wire.CodeEventRefused, wire.CodeHistoryMismatch, wire.CodeStoreDeleted,
		wire.CodeRateLimited, wire.CodeUnavailable, wire.CodeOverloaded, apiwire.CodeNoReplica, apiwire.CodeInternal,
	}
)

// isNodeError trusts a generic code without the header only if no node has sent that header yet,
// and the response forbids caching, as every error of a released node does.
func isNodeError(response *http.Response, code string, hasSeenNodeHeader bool) bool {
	mayBeReleasedNode := !hasSeenNodeHeader && strings.Contains(strings.Join(response.Header.Values("Cache-Control"), ","), "no-store")
	return (code != "" && response.Header.Get(apiwire.NodeHeader) != "") ||
		slices.Contains(otherCodes, code) || (mayBeReleasedNode && slices.Contains(genericCodes, code))
}

func decodeError(response *http.Response, hasSeenNodeHeader bool) *apiwire.Error {
	var body apiwire.ErrorResponse
	err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&body)
	if err != nil || body.Error == nil || !isNodeError(response, body.Error.Code, hasSeenNodeHeader) {
		body.Error = &apiwire.Error{
			Code:    apiwire.CodeHTTPError,
			Message: fmt.Sprintf("%s from %s, without a node's error body", response.Status, response.Request.URL.Host),
		}
	}
	body.Error.Status = response.StatusCode
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		body.Error.RetryAfter = time.Duration(seconds) * time.Second
	}
	return body.Error
}

// decodeKnownMembers is json.Unmarshal, but fails if body has no member of result.
// It cannot require all, because the node may be of another release.
func decodeKnownMembers(body []byte, result any) error {
	if result == nil {
		return nil
	}
	var expected, actual map[string]json.RawMessage
	if encoded, err := json.Marshal(result); err != nil || json.Unmarshal(encoded, &expected) != nil || len(expected) == 0 {
		return json.Unmarshal(body, result) // result is no object with required members.
	}
	if err := json.Unmarshal(body, &actual); err != nil {
		return err
	}
	for name := range expected {
		if actual[name] != nil {
			return json.Unmarshal(body, result)
		}
	}
	return fmt.Errorf("the body %.100q has no expected member", body)
}

func requireCursor(cursor *eventlog.Cursor) func() error {
	return func() error {
		if *cursor == (eventlog.Cursor{}) {
			return errors.New("the body has no cursor")
		}
		return nil
	}
}
