package apiclient

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A proxy, a captive portal or another server can answer with any status. Such a
// response says nothing about the request, so it is a temporary failure.

const maxErrorBodySize = 64 << 10

func decodeError(response *http.Response) *apiwire.Error {
	var body apiwire.ErrorResponse
	err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&body)
	if err != nil || body.Error == nil || body.Error.Code == "" || response.Header.Get(apiwire.NodeHeader) == "" {
		body.Error = &apiwire.Error{
			Code:    apiwire.CodeHTTPError,
			Message: fmt.Sprintf("%s from %s, without a node's error body or its header %s", response.Status, response.Request.URL.Host, apiwire.NodeHeader),
		}
	}
	body.Error.Status = response.StatusCode
	body.Error.RetryAfter = ParseRetryAfter(response.Header)
	return body.Error
}

// ParseRetryAfter limits the delay that a proxy demands, because that says nothing about the other URLs.
func ParseRetryAfter(header http.Header) time.Duration {
	const maxProxyDelay = 5 * time.Second
	seconds, _ := strconv.ParseUint(header.Get("Retry-After"), 10, 16) // It is 0 without a number.
	delay := time.Duration(seconds) * time.Second
	if header.Get(apiwire.NodeHeader) == "" {
		return min(delay, maxProxyDelay)
	}
	return delay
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
