package client

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
)

const (
	defaultRetainedSize   = 1 << 20
	defaultMaxPendingSize = 256 << 20
	defaultRecoverySize   = 16 << 20
)

// Server says how to reach a cluster.
type Server struct {
	// URLs lists nodes or load balancers, such as "https://sync.example.com". The
	// first is chosen at random and the others follow after failures. A Store
	// moves to its store's leader if that is listed, or if the cluster advertises
	// its nodes, and returns there after a restart. Without URLs it stays offline.
	URLs []string
	// RestrictToURLs ignores the nodes that the cluster advertises, unless URLs lists them.
	RestrictToURLs bool
	// Token, if not nil, returns an access token. It is called for the first
	// request, before the token expires, before a push or a subscription that the
	// token forbids, and after a node rejects it. Errors are
	// retried with backoff.
	Token func(ctx context.Context) (string, error)
	// Dial opens TCP connections. The default is a net.Dialer, through the proxy
	// that the environment names.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLSConfig applies to https URLs. Nil trusts the system's roots.
	TLSConfig *tls.Config
}

// Options configures a Store. StoreID and Storage are required.
//
// Reduce, Rebase and SkipEvent run while the Store is locked and must not call
// it. OnConfirmed and OnOutcome may call every method except Close and those that
// wait for the server. They run one at a time, and sync waits for them. After a
// panic, the same call is repeated with backoff, and Status.LastError is ErrCallback.
type Options struct {
	StoreID string
	// ClientID identifies the device. The default is random. The storage keeps it,
	// and Open fails with ErrInvalid for another.
	ClientID string
	// Storage is SQLite(path) or InMemory().
	Storage Storage
	Server  Server

	// Topics, if not nil, is the part of the store to follow, as with SetTopics. Nil keeps
	// the storage's topics. A new storage follows the whole store.
	Topics *Topics

	// Reduce builds the view. Nil leaves the view as it is.
	Reduce Reducer
	// ReducerVersion is the version of Reduce. The default is 1. A storage of another
	// version rebuilds its view; see Status.IsViewOutdated.
	ReducerVersion int
	// Rebase checks each pending event against the events before it. Nil keeps all.
	Rebase RebaseFunc
	// SkipEvent is asked whether to pass a confirmed event on which Reduce failed.
	// err is a *ReducerError, with which sync stops before that event by default.
	SkipEvent func(event *Event, err error) bool

	// OnConfirmed receives each batch of confirmed events, in log order, once the
	// view includes it. The slice is valid until it returns. After a crash, the
	// events since the last checkpoint arrive again. After a published snapshot it
	// lags behind the view and OnOutcome; see Status.CallbackLag.
	OnConfirmed func(records []Record)
	// OnOutcome receives the outcome of every commit, in commit order, including
	// commits from before a restart. An outcome is forgotten only after OnOutcome
	// has returned, so a crash can repeat the latest outcomes but never loses one.
	OnOutcome func(outcome Outcome)

	// Start is the initial state of a new storage. An existing storage uses it only for a rebuild or a recovery.
	Start *Snapshot
	// StartOffline defers the first connection until GoOnline.
	StartOffline bool
	// ContactInterval is the initial value of Store.SetContactInterval.
	ContactInterval time.Duration
	// RetainedSize is how many bytes of the latest confirmed events the device
	// keeps, in memory and in its storage, for offline streams.
	// The default is 1 MiB. A negative value keeps none.
	RetainedSize int
	// RecoverySize is how many bytes of its own confirmed events the device keeps
	// besides those, for Recover. The default is 16 MiB, or RetainedSize if
	// that is larger. A negative value keeps none.
	RecoverySize int
	// MaxPendingSize bounds the pending events, in bytes. The default is 256 MiB.
	MaxPendingSize int
	// IsViewShared states that all devices and snapshot workers with this ReducerVersion build the same view,
	// whoever their user is. Only then does the Store take published snapshots; see Cluster.RunSnapshotWorker.
	IsViewShared bool
	// MinSnapshotBacklog is the number of missing events from which the Store asks for a snapshot, which
	// it takes if that is the smaller download. The default is 10,000. A positive value implies
	// IsViewShared. With a negative value, the Store always reads the log.
	MinSnapshotBacklog int
	// isolateFunctions derives these from Reduce, Rebase and SkipEvent.
	reduce    syncstate.Reducer
	rebase    syncstate.RebaseFunc
	skipEvent func(event *LogEvent, err error) bool
	// Only package instrument sets these.
	lastURL         string
	observeSnapshot func(at Cursor, view []keyvalue.Entry)
	sharesEvents    bool
	decodeCache     *decoding.Cache
}

// Snapshot is a state from which a Store can start without reading the log up to it.
type Snapshot struct {
	// Cursor is the confirmed position. The zero value is the start of the log.
	Cursor Cursor
	// View is the reducer's state at Cursor. Open copies it.
	View map[string][]byte
	// ReducerVersion is the version that built View. If it is 0, a new storage assumes
	// Options.ReducerVersion. A rebuild needs it to start from Cursor.
	ReducerVersion int
	// Pending holds this client's events that follow Cursor, with their IDs. They
	// are pushed once the Store has reached the head of the log.
	Pending []LogEvent
}

// Filter selects events. An event must match one value of each non-empty list.
type Filter struct {
	Types     []string
	ClientIDs []string
	// ConflictKeys matches the events that name one of these keys.
	ConflictKeys []string
}

// StreamOptions configures a stream. The zero value reads all confirmed events
// and ends at the head.
type StreamOptions struct {
	// After is a Message.Cursor, a Page.Cursor, a Cursor's token or Head. Empty
	// means the start of the log.
	After string
	// IsLive makes the stream wait for new events instead of ending at the head.
	IsLive bool
	// IncludePending adds the device's pending events. It needs a Store.
	IncludePending bool
	Filter         Filter
	// Topics, if not nil, selects the events that Filter narrows, with up to 64 names. Cursors belong to it. It needs a Reader.
	Topics *Topics
}

// Head, used as a cursor, stands for the end of the confirmed log.
const Head = "head"

// PageOptions configures a page. The zero value is the first 100 confirmed events.
type PageOptions struct {
	// After is the start of a forward page, as in StreamOptions.
	After string
	// Before, a cursor or Head, asks for a backward page instead: the confirmed
	// events up to that position, newest first.
	Before string
	// Limit bounds the number of messages. The default is 100.
	Limit int
	// IncludePending adds the device's pending events to a forward page. It needs a Store.
	IncludePending bool
	Filter         Filter
	// Topics, if not nil, selects the events that Filter narrows, with up to 64 names. Cursors belong to it. It needs a Reader.
	Topics *Topics
}

// Page is a bounded part of a stream. It may be short, or even empty, before the end.
type Page struct {
	Messages []Message `json:"messages"`
	// Cursor is the After, or for a backward page the Before, of the next page.
	Cursor string `json:"cursor"`
	// IsEnd reports that the page reached the head, or for a backward page the start.
	IsEnd bool `json:"is_end"`
}
