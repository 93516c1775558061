// Package httpapi serves the store endpoints of the HTTP API; see docs/http.md.
//
// Every request is authorized before its body is read, and ends when its token
// expires. Every read starts from a fresh head, so it includes each event that was
// acknowledged before it. Requests and their buffers count against their store's and their token's
// share of the memory budget, and a peer that transfers too slowly is disconnected. A Server
// is safe for concurrent use.
package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/logread"
)

// Prefix starts the path of every store endpoint. A Server answers other paths with 404.
const Prefix = "/v1/stores/"

const (
	// defaultBackendTimeout covers a leader election.
	defaultBackendTimeout = 5 * time.Second
	// replicaCacheSize keeps the read-ahead of a few concurrent local reads.
	replicaCacheSize = 4 << 20

	streamEndpointName = "stream"
	// codeDisconnected counts the requests whose client closed the connection or stopped reading.
	codeDisconnected = "disconnected"
)

// Replica reads the applied state of replicas, without asking a leader. The errors of
// local reads wrap backend.ErrNoReplica if the node has none of the store.
type Replica interface {
	// FindSealedBlock returns the sealed block that holds event seq if any replica knows its end, and otherwise the zero Block.
	FindSealedBlock(ctx context.Context, log eventlog.LogID, seq uint64) (eventlog.Block, error)
	// ReadLocalHistory returns only a Head and its Generation.
	ReadLocalHistory(ctx context.Context, storeID string) (backend.History, error)
	// ReadLocalBlocks is like backend.Backend.ReadBlocks.
	ReadLocalBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error)
}

// Config configures a Server. Backend, Gateway, Replica and Snapshots are required.
type Config struct {
	Backend backend.Backend
	// Gateway shares its limits, memory account, block cache and live feeds.
	Gateway       *gateway.Gateway
	Replica       Replica
	Snapshots     Snapshots
	Authenticator *auth.Authenticator
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// BackendTimeout bounds one wait for a leader or a replica. The default is 5 s.
	BackendTimeout time.Duration
}

// Server is the http.Handler for Prefix.
type Server struct {
	config Config
	// resources maps the path after the store ID, and then the method, to an endpoint.
	resources            map[string]map[string]endpoint
	clusterLog, localLog logSource
	memory               memoryUses
	// importValidators leaves cores for live traffic during an import.
	importValidators *semaphore.Weighted
	requestCounter   *prometheus.CounterVec
	streamTexts      textCache
	// unframedSockets maps each *exchange with an unfinished HTTP/1.0 body to its tcpSocket.
	unframedSockets sync.Map
	// lifetime ends with Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// exchange is an authorized request for one store, and its response.
type exchange struct {
	server   *Server
	response http.ResponseWriter
	request  *http.Request
	storeID  string
	grant    *auth.Grant
	query    apiwire.Query
	// expiresAt, unless it is zero, ends the body of the response.
	expiresAt time.Time
	// These are released at the end of the request.
	headerMemory, requestMemory, responseMemory memory.Reservation
	// hasResponded means that an error can no longer become the status.
	hasResponded bool
	// hasReportedEnd means that an endless body has told its reader why it ends.
	hasReportedEnd bool
}

// endpoint is one method of a store's resource.
type endpoint struct {
	name  string
	right auth.Right
	// parameters lists the query parameters. Any other is refused.
	parameters []string
	handle     func(context.Context, *exchange) error
	// isReader counts the request as a connection, because its client decides how long it lasts.
	isReader bool
}

// New returns a Server.
func New(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.BackendTimeout = cmp.Or(config.BackendTimeout, defaultBackendTimeout)
	account := config.Gateway.Memory()
	replica := replicaSource{config.Replica}
	s := &Server{
		streamTexts:      newTextCache(),
		config:           config,
		clusterLog:       logSource{config.Gateway.Log(), config.Backend, config.BackendTimeout},
		localLog:         logSource{logread.New(replica, nil, account, replicaCacheSize), replica, config.BackendTimeout},
		memory:           addMemoryUses(account),
		importValidators: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		requestCounter: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "lineal_http_requests_total", Help: "Finished requests to the store endpoints, by endpoint and by error code or ok.",
		}, []string{"endpoint", "code"}),
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.resources = map[string]map[string]endpoint{
		"events": {
			http.MethodGet:  {"page", auth.Topics, apiwire.PageParameters, s.servePage, true},
			http.MethodPost: {"push", auth.Write, apiwire.PushParameters, s.servePush, false},
		},
		"head":       {http.MethodGet: {"head", auth.Topics, apiwire.HeadParameters, s.serveHead, false}},
		"stream":     {http.MethodGet: {streamEndpointName, auth.Topics, apiwire.StreamParameters, s.serveStream, true}},
		"blocks":     {http.MethodGet: {"blocks", auth.Read, apiwire.BlockParameters, s.serveBlocks, true}},
		"blocks/":    {http.MethodGet: {"sealed_block", auth.Read, []string{generationParameter}, s.serveSealedBlock, true}},
		"next-block": {http.MethodGet: {"next_block", auth.Read, apiwire.BlockParameters, s.serveNextBlock, true}},
		"import":     {http.MethodPost: {"import", auth.Admin, nil, s.serveImport, false}},
		"snapshots/": {
			http.MethodGet:  {"snapshot", auth.Read, nil, s.serveManifest, true},
			http.MethodPost: {"snapshot_publication", auth.Read, nil, s.servePublication, false},
		},
		"snapshot-parts/": {
			http.MethodGet: {"snapshot_part", auth.Read, nil, s.servePart, true},
			http.MethodPut: {"snapshot_upload", auth.Read, nil, s.servePartUpload, false},
		},
		"event-count": {http.MethodGet: {"event_count", auth.Read, []string{"cursor", "client_id"}, s.serveEventCount, false}},
		"authors/":    {http.MethodGet: {"authors", auth.Read, nil, s.serveAuthors, false}},
		"drops":       {http.MethodPost: {"drops", auth.Topics, nil, s.serveDrops, false}},
		"marks":       {http.MethodGet: {"marks", auth.Topics, nil, s.serveMarks, false}},
		"schema":      {http.MethodGet: {"schema", auth.Write, nil, s.serveSchema, false}},
		"outcomes":    {http.MethodPost: {"outcomes", auth.Read, []string{"cursor"}, s.serveOutcomes, false}},
	}
	return s
}

// Close ends the running requests, streams included. It does not wait for them.
func (s *Server) Close() {
	s.endLifetime()
	s.resetUnframedSockets()
}

// EvictStore removes the blocks of a deleted store from the caches.
func (s *Server) EvictStore(storeID string) {
	s.clusterLog.Evict(storeID)
	s.localLog.Evict(storeID)
}

// EvictAll discards the cached blocks of all stores.
func (s *Server) EvictAll() {
	s.clusterLog.EvictAll()
	s.localLog.EvictAll()
}

// ServeHTTP splits the path itself, because a wildcard of http.ServeMux does not
// match every store ID.
func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var escapedStoreID, rest string
	if storePath, hasPrefix := strings.CutPrefix(request.URL.EscapedPath(), Prefix); hasPrefix {
		escapedStoreID, rest, _ = strings.Cut(storePath, "/")
	}
	storeID, _ := url.PathUnescape(escapedStoreID) // EscapedPath is always a valid encoding.
	resource, name := path.Split(rest)
	target, err := s.findEndpoint(response, request, cmp.Or(resource, name))
	if err != nil {
		WriteError(response, err)
		return
	}
	s.serveExchange(&exchange{response: response, request: request, storeID: storeID}, target.name, func(current *exchange) error {
		return s.runEndpoint(current, target)
	})
}

// serveExchange makes sure that the client sees a failure of handle as one. A cancelled
// request is no exception: its client may have closed only its sending side.
func (s *Server) serveExchange(current *exchange, endpointName string, handle func(*exchange) error) {
	current.server = s
	current.expiresAt, _ = current.request.Context().Deadline() // of RequireAdmin
	current.requestMemory = s.memory.requestBodies.NewReservation(current.storeID)
	current.responseMemory = s.memory.responseBodies.NewReservation(current.storeID)
	defer current.requestMemory.Release()
	defer current.responseMemory.Release()
	err := handle(current)
	if err == nil {
		s.requestCounter.WithLabelValues(endpointName, "ok").Inc()
		current.finishBody(true)
		return
	}
	failure := classifyError(err)
	code := failure.Code
	if current.request.Context().Err() != nil && failure.Status == http.StatusServiceUnavailable {
		code = codeDisconnected
	}
	s.requestCounter.WithLabelValues(endpointName, code).Inc()
	if code == apiwire.CodeInternal && !current.hasResponded {
		s.config.Logger.Error("HTTP request failed", "endpoint", endpointName, "store", current.storeID, "error", err)
	}
	switch {
	case current.hasResponded:
		current.finishBody(current.hasReportedEnd)
	case endpointName == streamEndpointName && failure.IsTemporary() && isEventSource(current.request):
		current.requestReconnect(failure)
	default:
		WriteError(current.response, failure)
	}
}

func (s *Server) findEndpoint(response http.ResponseWriter, request *http.Request, resource string) (endpoint, error) {
	endpoints, isFound := s.resources[resource]
	if !isFound {
		return endpoint{}, &apiwire.Error{
			Status: http.StatusNotFound, Code: apiwire.CodeNotFound,
			Message: fmt.Sprintf("no endpoint has the path %.512q; write a / in a store ID as %%2F", request.URL.EscapedPath()),
		}
	}
	target, isFound := endpoints[request.Method]
	if !isFound {
		allowedMethods := strings.Join(slices.Sorted(maps.Keys(endpoints)), ", ")
		response.Header().Set("Allow", allowedMethods)
		return endpoint{}, &apiwire.Error{
			Status: http.StatusMethodNotAllowed, Code: apiwire.CodeMethodNotAllowed,
			Message: fmt.Sprintf("method is %.32s, expected %s", request.Method, allowedMethods),
		}
	}
	return target, nil
}

func (s *Server) runEndpoint(current *exchange, target endpoint) (err error) {
	if current.grant, err = s.config.Authenticator.AuthenticateRequest(current.request); err != nil {
		return err
	}
	if err := eventlog.ValidateName("store ID", current.storeID); err != nil {
		return err
	}
	if err := current.grant.CheckStore(target.right, current.storeID); err != nil {
		return err
	}
	if current.query, err = apiwire.ParseQuery(current.request.URL.RawQuery, target.parameters); err != nil {
		return err
	}
	if target.right == auth.Topics && slices.Contains(target.parameters, "topic") {
		if err := current.grant.CheckSubscription(current.storeID, current.query.Subscription); err != nil {
			return err
		}
	}
	release, err := s.admitRequest(current, target)
	if err != nil {
		current.response.Header().Set("Connection", "close")
		return err
	}
	defer release()
	current.request, current.expiresAt = limitBodyToExpiry(current.request, current.grant), current.grant.ExpiresAt
	ctx := current.request.Context()
	if current.request.Method == http.MethodPost {
		// A client that half-closes after its body still gets the outcome. Timeouts bound the work.
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithCancelCause(admission.WithTenant(ctx, current.grant.FindTenant(current.storeID)))
	defer cancel(nil)
	defer context.AfterFunc(s.lifetime, func() { cancel(errClosing) })()
	ctx, cancelExpiry := WithTokenExpiry(ctx, current.grant)
	defer cancelExpiry()
	if err = target.handle(ctx, current); err != nil {
		return cmp.Or(context.Cause(ctx), CheckTokenExpiry(current.expiresAt), err)
	}
	return nil
}
