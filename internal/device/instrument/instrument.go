// Package instrument gives the harness settings of the Go SDK that apps must not have.
package instrument

import (
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ShareEvents makes the store of options, a *client.Options, use reduce and rebase, pass events and
// values to the app without copies, and share decoded messages through cache, which may be nil.
// The package client sets it.
var ShareEvents func(options any, reduce syncstate.Reducer, rebase syncstate.RebaseFunc, cache *decoding.Cache)

// ObserveView makes the OnConfirmed of options, a *client.Options, receive exactly the events that
// the view applies, and observeSnapshot each snapshot that it installs. The store then downloads
// what it would without OnConfirmed. observeSnapshot runs while the store is locked.
var ObserveView func(options any, observeSnapshot func(at eventlog.Cursor, view []keyvalue.Entry))

// SetLastURL makes the store of options, a *client.Options, start as if an earlier run had used the node at url last.
var SetLastURL func(options any, url string)
