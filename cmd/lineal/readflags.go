package main

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// readFlags is embedded by the subcommands that select events of a store.
type readFlags struct {
	Cursor      *eventlog.SignedCursor `xor:"start" env:"-" placeholder:"CURSOR" help:"Start after this cursor."`
	AfterSeq    *uint64                `xor:"start" env:"-" placeholder:"SEQ" help:"Start after this sequence number."`
	Since       *time.Time             `xor:"start" env:"-" placeholder:"TIME" help:"Start with the first event that was committed at or after this time, such as 2027-01-10T08:00:00Z."`
	Type        []string               `sep:"none" env:"-" help:"Only events of this type. Repeatable."`
	ClientID    []string               `sep:"none" env:"-" help:"Only events of this client. Repeatable."`
	ConflictKey []string               `sep:"none" env:"-" help:"Only events that name this conflict key. Repeatable."`
}

func (f *readFlags) getQuery() apiwire.Query {
	query := apiwire.Query{AfterSeq: f.AfterSeq, Since: f.Since, Filter: apiwire.Filter{Types: f.Type, ClientIDs: f.ClientID, ConflictKeys: f.ConflictKey}}
	if f.Cursor != nil {
		return query.ResumeAtSigned(*f.Cursor)
	}
	return query
}

func (f *readFlags) getStartSeq() uint64 {
	switch {
	case f.Cursor != nil:
		return f.Cursor.Seq
	case f.AfterSeq != nil:
		return *f.AfterSeq
	}
	return 0
}
