// Package client is the Go SDK of Lineal.
package client

import (
	"context"
	"errors"
	"iter"
)

// ConnectionState describes a Store's contact with the server.
type ConnectionState string

// The connection states.
const (
	StateOffline         ConnectionState = "offline"
	StateConnecting      ConnectionState = "connecting"
	StateUnauthenticated ConnectionState = "unauthenticated"
	StateCatchingUp      ConnectionState = "catching_up"
	StateLive            ConnectionState = "live"
	StateStale           ConnectionState = "stale"
	StateStopped         ConnectionState = "stopped"
)

// Status describes the progress of sync.
type Status struct {
	State           ConnectionState
	URL             string
	Cursor          Cursor
	HeadSeq         uint64
	Lag             uint64
	CatchUpProgress float64
	PendingCount    int
	LastError       error
}

// The declarations below fix the API while the sync core is being written.
type (
	Storage interface{}
	Store   struct{}
	Reader  struct{}
	Receipt struct{ ID string }
)

var errUnimplemented = errors.ErrUnsupported

func SQLite(path string) Storage                                 { return nil }
func InMemory() Storage                                          { return nil }
func Open(options Options) (*Store, error)                       { return nil, errUnimplemented }
func NewReader(storeID string, server Server) (*Reader, error)   { return nil, errUnimplemented }
func (r *Receipt) Wait(ctx context.Context) (Outcome, error)     { return Outcome{}, errUnimplemented }
func (s *Store) Commit(event Event) (*Receipt, error)            { return nil, errUnimplemented }
func (s *Store) CommitAll(events []Event) ([]*Receipt, error)    { return nil, errUnimplemented }
func (s *Store) ClientID() string                                { return "" }
func (s *Store) Query(query func(view View))                     {}
func (s *Store) QueryConfirmed(query func(view View, at Cursor)) {}
func (s *Store) Status() Status                                  { return Status{} }
func (s *Store) Changes(ctx context.Context) iter.Seq[Status]    { return nil }
func (s *Store) WaitUntilSynced(ctx context.Context) error       { return errUnimplemented }
func (s *Store) GoOffline()                                      {}
func (s *Store) GoOnline()                                       {}
func (s *Store) NotifyNetworkAvailable()                         {}
func (s *Store) Close() error                                    { return errUnimplemented }
func (r *Reader) Close()                                         {}

func (s *Store) Stream(ctx context.Context, options StreamOptions) iter.Seq2[Message, error] {
	return nil
}
func (r *Reader) Stream(ctx context.Context, options StreamOptions) iter.Seq2[Message, error] {
	return nil
}
func (s *Store) ReadPage(ctx context.Context, options PageOptions) (Page, error) {
	return Page{}, errUnimplemented
}
func (r *Reader) ReadPage(ctx context.Context, options PageOptions) (Page, error) {
	return Page{}, errUnimplemented
}
