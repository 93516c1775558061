package httpapi

import (
	"fmt"
	"net/http"
	"path"
	"regexp"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// cursorSigner signs the cursors of one response. The zero value leaves them unsigned.
type cursorSigner struct {
	*eventlog.Signer
	key eventlog.EpochKey
	// subscription, if not nil, masks them instead. A signed masked cursor would prove a loss that has not happened.
	subscription *eventlog.Subscription
}

// Sign returns the token that the reader gets for position.
func (s cursorSigner) Sign(position eventlog.Cursor) eventlog.SignedCursor {
	if s.subscription != nil {
		return eventlog.SignedCursor{Cursor: s.subscription.MaskCursor(position)}
	}
	return s.Signer.Sign(position)
}

func newCursorSigner(key eventlog.EpochKey, storeID string) cursorSigner {
	return cursorSigner{Signer: eventlog.NewSigner(key, storeID), key: key}
}

// toolUserAgent matches HTTP clients on which no SDK runs.
var toolUserAgent = regexp.MustCompile(`^(?i:curl|wget|httpie|python-urllib)/`)

// acceptsSignedCursors is false for every URL that an SDK of 0.3.0 requests, because those fail on a token
// with a signature. A read of the head has no parameter to tell them by, so there the client must name itself.
func (e *exchange) acceptsSignedCursors() bool {
	switch query, resource := &e.query, path.Base(e.request.URL.Path); {
	case query.IsSigned || query.Signature != eventlog.Signature{}:
		return true
	case resource == "events":
		return !query.HasEventCursors && query.UntilSeq == nil
	case resource == "stream":
		return !query.HasSignals
	default:
		return resource == "head" && toolUserAgent.MatchString(e.request.UserAgent())
	}
}

// newCutError refuses a sequence number that a client may have read from a lost history.
func newCutError(storeID, parameter, replacement string, seq, cutSeq uint64) error {
	return &apiwire.Error{
		Status: http.StatusConflict, Code: apiwire.CodeCursorRequired,
		Message: fmt.Sprintf("%s is %d, but after a restore or a data loss, the numbers of store %q beyond %d may name other events than before; "+
			"read again from there and pass %s instead, or have an operator run: lineal admin trust-sequence-numbers", parameter, seq, storeID, cutSeq, replacement),
	}
}
