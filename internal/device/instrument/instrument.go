// Package instrument gives the harness a setting of the Go SDK that apps must not have.
package instrument

import "github.com/wistera/lineal/internal/device/decoding"

// ShareEvents makes the store of options, a *client.Options, pass events and values to
// the app without copies, and share decoded messages through cache, which may be nil.
// The package client sets it.
var ShareEvents func(options any, cache *decoding.Cache)
