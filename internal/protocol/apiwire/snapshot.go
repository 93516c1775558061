package apiwire

import (
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

// PartContentType is the media type of a snapshot's part.
const PartContentType = "application/gzip"

// LatestSnapshot answers a search for a snapshot. Snapshot is nil if there is none.
type LatestSnapshot struct {
	Snapshot *viewsnapshot.Manifest `json:"snapshot"`
	HeadSeq  uint64                 `json:"head_seq"`
}

// PublishResult lists the parts without which a snapshot cannot be published. Missing is never nil.
type PublishResult struct {
	Missing []viewsnapshot.PartID `json:"missing"`
}

// StoredPart confirms the upload of a part.
type StoredPart struct {
	ID viewsnapshot.PartID `json:"id"`
}

// OutcomeRequest asks which events of a client are in the log.
type OutcomeRequest struct {
	ClientID string   `json:"client_id"`
	IDs      []string `json:"ids"`
}

// OutcomeResponse answers an OutcomeRequest, in its order. Outcomes is never nil.
type OutcomeResponse struct {
	Outcomes []LoggedEvent `json:"outcomes"`
}

// EventCount describes the events of some clients. Events is never nil.
type EventCount struct {
	Events *eventlog.EventRange `json:"events"`
}

// LoggedEvent is the position of a confirmed event.
type LoggedEvent struct {
	ID  string `json:"id"`
	Seq uint64 `json:"seq"`
}

// DropResponse lists the events of an OutcomeRequest that have a tombstone, in its order. Drops is never nil.
type DropResponse struct {
	Drops []Drop `json:"drops"`
}

// Drop is an event that will never be confirmed.
type Drop struct {
	ID        string `json:"id"`
	IsRefused bool   `json:"refused"`
}

// MaxIDPrefixCount bounds the prefixes in one request for Authors. The SDKs' prefixes then take 1.7 KB of the URL.
const MaxIDPrefixCount = 128

// Authors lists the clients that have used one of the requested prefixes of event IDs. ClientIDs is never nil.
type Authors struct {
	ClientIDs []string `json:"client_ids"`
}

// Marks lists the events that an operator has marked. Seqs is never nil.
type Marks struct {
	Seqs []uint64 `json:"seqs"`
}
