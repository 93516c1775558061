package eventstream

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	tokenFormatVersion = 1
	// packedTokenFormatVersion has the lists as packed ranges.
	packedTokenFormatVersion = 2
	// tokenDigestCount is how many shown versions a token identifies one by one.
	tokenDigestCount = 8
	// maxTokenIDCount bounds the work that a damaged token can cause.
	maxTokenIDCount = 1 << 24
)

// Position is what a consumer holds: a confirmed prefix followed by pending
// events. Advance modifies it in place, so it must not be copied.
type Position struct {
	Confirmed eventlog.Cursor
	// IsLocal reports that Confirmed is a position of a syncstate.HeldLog. It is not part of the token.
	IsLocal bool
	// shown lists the pending events that the consumer holds.
	shown segmentedList
	// digests identifies the versions in shown. After ParsePosition it may cover
	// only the first tokenDigestCount, until Advance restores the others.
	digests []uint64
	// digestSum is the sum of the digests of all versions in shown.
	digestSum uint64
	// shownRecords is the Device.Pending that shown stands for, or nil. It spares each commit the digests of all earlier ones.
	shownRecords []eventlog.Record
	// open lists the events that were shown and have had no final message.
	open segmentedList
}

// pendingToken is the part of a token that follows the confirmed cursor and a dot,
// as JSON in unpadded base64url.
type pendingToken struct {
	Version     int           `json:"v"`
	Shown       IDList        `json:"s,omitempty"`
	Open        IDList        `json:"o,omitempty"`
	PackedShown []packedRange `json:"ps,omitempty"`
	PackedOpen  []packedRange `json:"po,omitempty"`
	// Digests holds big-endian 64-bit values: the sum, then the first digests.
	Digests []byte `json:"d"`
}

var tokenBuffers = sync.Pool{New: func() any { return new([]byte) }}

// String returns the token of p. Without open events it is that of p.Confirmed.
func (p *Position) String() string {
	// A stream needs a token for every message, so this avoids json.Marshal and its copies.
	buffer := tokenBuffers.Get().(*[]byte)
	defer tokenBuffers.Put(buffer)
	pending := (*buffer)[:0]
	if p.open.idCount > 0 {
		pending = p.appendPendingToken(pending)
	}
	text, _ := p.Confirmed.AppendText(pending) // It never fails.
	if len(pending) > 0 {
		text = base64.RawURLEncoding.AppendEncode(append(text, '.'), pending)
	}
	*buffer = text
	return string(text[len(pending):])
}

// appendPendingToken appends the JSON form of a pendingToken.
func (p *Position) appendPendingToken(text []byte) []byte {
	digests := binary.BigEndian.AppendUint64(make([]byte, 0, 8*(1+tokenDigestCount)), p.digestSum)
	for _, digest := range p.digests[:min(len(p.digests), tokenDigestCount)] {
		digests = binary.BigEndian.AppendUint64(digests, digest)
	}
	if max(p.shown.countRanges(), p.open.countRanges()) > maxPlainRangeCount {
		text = strconv.AppendInt(append(text, `{"v":`...), packedTokenFormatVersion, 10)
		if p.shown.idCount > 0 {
			text = p.shown.appendPackedJSON(append(text, `,"ps":`...))
		}
		text = p.open.appendPackedJSON(append(text, `,"po":`...))
	} else {
		text = strconv.AppendInt(append(text, `{"v":`...), tokenFormatVersion, 10)
		if p.shown.idCount > 0 {
			text = p.shown.listRanges().appendJSON(append(text, `,"s":`...))
		}
		text = p.open.listRanges().appendJSON(append(text, `,"o":`...))
	}
	return append(base64.StdEncoding.AppendEncode(append(text, `,"d":"`...), digests), `"}`...)
}

// ParsePosition parses the result of Position.String.
func ParsePosition(text string) (*Position, error) {
	confirmedText, pendingText, hasPending := strings.Cut(text, ".")
	confirmed, err := eventlog.ParseCursor(confirmedText)
	if err != nil {
		return nil, err
	}
	position := &Position{Confirmed: confirmed}
	if !hasPending {
		return position, nil
	}
	var token pendingToken
	encoded, err := base64.RawURLEncoding.DecodeString(pendingText)
	if err != nil || json.Unmarshal(encoded, &token) != nil || !token.unpackLists() || !token.isValid() {
		return nil, fmt.Errorf("cursor %.64q is not a stream cursor of version %d or %d: %w", text, tokenFormatVersion, packedTokenFormatVersion, eventlog.ErrInvalid)
	}
	position.shown, position.open, position.digestSum = newSegmentedList(token.Shown), newSegmentedList(token.Open), binary.BigEndian.Uint64(token.Digests)
	for digest := range slices.Chunk(token.Digests[8:], 8) {
		position.digests = append(position.digests, binary.BigEndian.Uint64(digest))
	}
	return position, nil
}

// unpackLists gives a packed token the lists and the version of a plain one.
func (t *pendingToken) unpackLists() (isValid bool) {
	if t.Version != packedTokenFormatVersion {
		return true
	}
	shown, isShownValid := unpackRanges(t.PackedShown)
	open, isOpenValid := unpackRanges(t.PackedOpen)
	t.Version, t.Shown, t.Open = tokenFormatVersion, shown, open
	return isShownValid && isOpenValid && len(open) > 0
}

func (t *pendingToken) isValid() bool {
	for _, list := range []IDList{t.Shown, t.Open} {
		for _, part := range list {
			if part.First < noCounter || part.Count < 1 || part.Count > maxTokenIDCount || (part.First == noCounter && part.Count > 1) {
				return false
			}
		}
		if list.countIDs() > maxTokenIDCount {
			return false
		}
	}
	return t.Version == tokenFormatVersion && len(t.Digests) == 8*(1+min(t.Shown.countIDs(), tokenDigestCount))
}
