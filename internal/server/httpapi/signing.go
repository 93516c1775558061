package httpapi

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// cursorSigner signs the cursors of one response. The zero value leaves them unsigned.
type cursorSigner struct {
	*eventlog.Signer
	key eventlog.EpochKey
}

func newCursorSigner(key eventlog.EpochKey, storeID string) cursorSigner {
	return cursorSigner{eventlog.NewSigner(key, storeID), key}
}

// acceptsSignedCursors is false for every request that an SDK of 0.3.0 may have sent. Those fail on a
// token with a signature, and do not identify themselves. Any other client only gets a cursor that proves no loss.
func (e *exchange) acceptsSignedCursors() bool {
	header, query := e.request.Header, &e.query
	// The SDKs use fetch or net/http with their default headers.
	isSDKTransport := strings.Contains(header.Get("Accept-Encoding"), "gzip") || header.Get("Sec-Fetch-Mode") != "" ||
		strings.HasPrefix(header.Get("User-Agent"), "Go-http-client/")
	isPageOrStream := strings.HasSuffix(e.request.URL.Path, "/events") || strings.HasSuffix(e.request.URL.Path, "/stream")
	isSDKQuery := !isPageOrStream || query.HasEventCursors || query.HasSignals || query.UntilSeq != nil
	accept := header.Get("Accept")
	return !isSDKTransport || !isSDKQuery || accept != "" && accept != "*/*" || query.Signature != eventlog.Signature{}
}

// newCutError refuses a sequence number that a client may have read from a lost history.
func newCutError(storeID, parameter, replacement string, seq, cutSeq uint64) error {
	return &apiwire.Error{
		Status: http.StatusConflict, Code: apiwire.CodeCursorRequired,
		Message: fmt.Sprintf("%s is %d, but after a restore or a data loss, the numbers of store %q beyond %d may name other events than before; "+
			"read again from there and pass %s instead, or have an operator run: lineal admin trust-sequence-numbers", parameter, seq, storeID, cutSeq, replacement),
	}
}
