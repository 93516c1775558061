package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/httpapi"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/export"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/server/node/steering"
	"github.com/wistera/lineal/internal/server/node/viewsnapshots"
	"github.com/wistera/lineal/internal/server/rawsocket"
	"github.com/wistera/lineal/internal/server/schemas"
	"github.com/wistera/lineal/internal/server/statuspage"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	maxHeaderSize     = 64 << 10
)

var (
	errLoopStalled = fmt.Errorf("the node loop has not run for %v: %w", inspection.ProbeTimeout, backend.ErrUnavailable)
	errRepairing   = backend.UnavailableError("the node is repairing its database")
)

// clientServer is everything behind the client listener.
type clientServer struct {
	env           *nodeenv.Environment
	config        Config
	authenticator *auth.Authenticator
	mux           *http.ServeMux
	gateway       *gateway.Gateway
	steering      *steering.Steering
	stores        *httpapi.Server
	http          *http.Server
	snapshots     *viewsnapshots.Service
	acceptOnce    sync.Once
	requests      requestTracker
	compactions   datadir.CompactionWaiter
	// waitReason is set while the node accepts connections but has no engine.
	waitReason atomic.Pointer[error]
}

func newClientServer(
	config Config, b *Backend, calls *rpc.Calls, replicas *reads.LocalReader, marks *eventmarks.Service, snapshots *viewsnapshots.Service,
	registry *prometheus.Registry, account *memory.Account,
) (*clientServer, error) {
	authenticator, err := auth.New(b.env.Context, config.Auth)
	if err != nil {
		return nil, err
	}
	origins, err := auth.NewOriginPolicy(config.Origins, authenticator)
	if err != nil {
		return nil, err
	}
	config.Gateway.Authenticator, config.Gateway.Logger = authenticator, b.env.Logger
	config.Gateway.Registerer, config.Gateway.Memory = registry, account
	config.Gateway.Schemas = schemas.NewRegistry(func() (placement.Schemas, uint64) {
		current := b.env.Placement.Load()
		return current.Schemas(), current.Version
	})
	config.Gateway.ReadMarks = marks.ReadMarks
	config.Gateway.GetPeerCount = func() int { return int(b.env.NodeCount.Load()) }
	s := &clientServer{env: b.env, config: config, snapshots: snapshots, authenticator: authenticator, mux: http.NewServeMux()}
	s.compactions.MaxBlocksSize, config.Gateway.WaitForStorage = int(config.MemoryBudget/sublevelBlocksDivisor), s.compactions.WaitForCompactions
	if s.steering = steering.New(b.loop, calls, func() *gateway.Gateway { return s.gateway }); !config.DisablesSteering {
		config.Gateway.Steering, config.Gateway.HasReachableURLs = s.steering, config.SteersDevices
	}
	config.Gateway.FetchStream = reads.RegisterStreamProcedure(b.env, calls, func() *gateway.Gateway { return s.gateway })
	config.Gateway.GetTimeoutExtension = func() time.Duration { return b.env.Health.GetVerdict().TimeoutExtension }
	s.gateway = gateway.New(b, config.Gateway)
	s.stores = httpapi.New(httpapi.Config{
		Backend: b, Gateway: s.gateway, Replica: b, Snapshots: s.snapshots, Authenticator: authenticator,
		Logger: b.env.Logger, Registerer: registry,
	})

	metricsHandler := promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
	if !config.HasPublicMetrics {
		metricsHandler = httpapi.RequireGrant(authenticator, (*auth.Grant).CheckMetrics, metricsHandler)
	}
	mux := s.mux
	mux.Handle(wire.Path, s.gateway)
	mux.Handle("/", s.stores)
	export.Register(mux, export.Config{
		Loop: b.loop, Calls: calls, Leaders: b.Client, Replicas: replicas, Gateway: s.gateway, Authenticator: authenticator, FindLeaderID: b.FindLeaderID,
	})
	statuspage.Register(mux)
	mux.Handle("GET /metrics", metricsHandler)
	guarded := httpapi.GuardOrigin(origins, s.guardStart(s.requests.trackRequests(httpapi.TrackUploads(httpapi.ExpandStoreParameter(mux)))))
	s.http = &http.Server{
		Handler:           httpapi.LogAdminRequests(b.env.Logger, authenticator, []string{apiwire.AdminPrefix, adminapi.ProfilePrefix}, guarded),
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ConnContext: httpapi.AttachConnection, ConnState: gateway.TrackIdleSocket,
		// Anyone can cause these messages, such as those about failed TLS handshakes.
		MaxHeaderBytes: maxHeaderSize, ErrorLog: slog.NewLogLogger(b.env.Logger.Handler(), slog.LevelDebug),
	}
	return s, nil
}

// addOperatorRoutes must be called before serve.
func (s *clientServer) addOperatorRoutes(admin *adminapi.Server) {
	s.mux.Handle("POST "+adminapi.InitPath, httpapi.RequireAdmin(s.authenticator, admin.NewInitHandler()))
	adminHandler := httpapi.RequireAdmin(s.authenticator, admin.NewHandler())
	s.mux.Handle(apiwire.AdminPrefix, adminHandler)
	s.mux.Handle(adminapi.ProfilePrefix, adminHandler)
	s.mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, request *http.Request) {
		writeProbeResult(response, request, admin.Status.CheckHealth)
	})
	s.mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, request *http.Request) {
		writeProbeResult(response, request, func(ctx context.Context) error {
			return cmp.Or(admin.Status.CheckReadiness(ctx), s.authenticator.CheckKeys())
		})
	})
}

func (s *clientServer) evictStore(_ context.Context, storeID string) (struct{}, error) {
	s.stores.EvictStore(storeID)
	return struct{}{}, nil
}

// guardStart answers in the place of next while the node has no engine, or its stores are incomplete.
func (s *clientServer) guardStart(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		reason := s.waitReason.Load()
		if reason == nil && isStorePath(request.URL.Path) && s.env.Placement.Load().IsRestoring() {
			reason = new(error(nodeenv.ErrRestoring))
		}
		switch {
		case reason == nil || (request.URL.Path == adminapi.InitPath && request.Method == http.MethodPost):
			next.ServeHTTP(response, request)
		case request.URL.Path == "/healthz":
			writeProbeResult(response, request, func(context.Context) error { return nil })
		case request.Header.Get("Accept") == apiwire.StreamContentType:
			// A 503 would stop an EventSource for good. It handles this like a stopped node.
			panic(http.ErrAbortHandler)
		default:
			httpapi.WriteError(response, backend.UnavailableError((*reason).Error()))
		}
	})
}

func (s *clientServer) serve() {
	s.env.Goroutines.Go(s.snapshots.RunCleanups)
	if !s.config.DisablesSteering {
		s.env.Goroutines.Go(s.steering.SteerPeriodically)
	}
	s.waitReason.Store(nil)
	s.acceptOnce.Do(s.acceptConnections)
}

// reportWait may precede serve, so that no supervisor takes a long start for a hung process.
func (s *clientServer) reportWait(reason error) {
	s.waitReason.Store(&reason)
	s.acceptOnce.Do(s.acceptConnections)
}

func (s *clientServer) acceptConnections() {
	listener := s.gateway.LimitListener(s.config.Listener)
	if s.config.TLS != nil {
		listener = tls.NewListener(rawsocket.WrapListenerForTLS(listener), s.gateway.AdmitTLS(s.config.TLS))
	}
	s.env.Goroutines.Go(func() {
		if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.env.Stop(fmt.Errorf("accept clients on %s: %w", listener.Addr(), err))
		}
	})
}

// shutDown waits for running requests until ctx ends. Streams last that long.
func (s *clientServer) shutDown(ctx context.Context) {
	_ = s.http.Shutdown(ctx) // close ends whatever remains.
}

func (s *clientServer) close() {
	s.stores.Close()
	s.http.Close()
	s.gateway.Close()
}

// isStorePath reports whether path can read or change a store without the admin API.
func isStorePath(path string) bool {
	return path == wire.Path || strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, apiwire.AdminPrefix)
}

func writeProbeResult(response http.ResponseWriter, request *http.Request, check func(context.Context) error) {
	ctx, cancel := context.WithTimeoutCause(request.Context(), inspection.ProbeTimeout, errLoopStalled)
	defer cancel()
	if err := check(ctx); err != nil {
		httpapi.WriteError(response, err)
		return
	}
	httpapi.WriteJSON(response, map[string]string{"status": "ok"})
}
