package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/httpapi"
	"github.com/wistera/lineal/internal/server/rawsocket"
	"github.com/wistera/lineal/internal/server/statuspage"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	maxHeaderSize     = 64 << 10
)

// clientServer is everything behind the client listener.
type clientServer struct {
	node      *Node
	gateway   *gateway.Gateway
	stores    *httpapi.Server
	http      *http.Server
	snapshots *viewSnapshots
}

func newClientServer(n *Node) (*clientServer, error) {
	config := n.config
	authenticator, err := auth.New(n.ctx, config.Auth)
	if err != nil {
		return nil, err
	}
	origins, err := auth.NewOriginPolicy(config.Origins, authenticator)
	if err != nil {
		return nil, err
	}
	config.Gateway.Authenticator, config.Gateway.Logger = authenticator, n.logger
	config.Gateway.Registerer, config.Gateway.Memory = n.metrics.registry, n.memory
	config.Gateway.GetNetworkDelay = func() time.Duration { return n.transport.GetQueueDelay() }
	config.Gateway.ReadMarks = n.readMarks
	config.Gateway.GetPeerCount = func() int { return int(n.membership.nodeCount.Load()) }
	// A node answers its peers' steering whether or not it steers itself.
	if deviceSteering := newSteering(n); config.SteersDevices {
		config.Gateway.Steering = deviceSteering
	}
	s := &clientServer{node: n, gateway: gateway.New(n, config.Gateway), snapshots: newViewSnapshots(n)}
	s.stores = httpapi.New(httpapi.Config{
		Backend: n, Gateway: s.gateway, Replica: n, Snapshots: s.snapshots, Authenticator: authenticator,
		Logger: n.logger, Registerer: n.metrics.registry,
	})

	metricsHandler := promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
	if !config.HasPublicMetrics {
		metricsHandler = httpapi.RequireAdmin(authenticator, metricsHandler)
	}
	adminHandler := httpapi.RequireAdmin(authenticator, adminAPI{n}.newHandler(s.stores))
	mux := http.NewServeMux()
	mux.Handle(wire.Path, s.gateway)
	mux.Handle("/", s.stores)
	lister := newStoreLister(n, authenticator)
	mux.Handle("GET "+apiwire.StoreListPath, lister)
	mux.Handle("GET "+apiwire.StoreChangesPath, lister)
	mux.Handle(AdminPrefix, adminHandler)
	mux.Handle(profilePrefix, adminHandler)
	statuspage.Register(mux)
	mux.Handle("GET /metrics", metricsHandler)
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, request *http.Request) {
		writeProbeResult(response, request, n.checkHealth)
	})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, request *http.Request) {
		writeProbeResult(response, request, n.CheckReadiness)
	})
	s.http = &http.Server{
		Handler: httpapi.GuardOrigin(origins, httpapi.ExpandStoreParameter(mux)), ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ConnContext: httpapi.AttachConnection, ConnState: gateway.TrackIdleSocket,
		// Anyone can cause these messages, such as those about failed TLS handshakes.
		MaxHeaderBytes: maxHeaderSize, ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
	return s, nil
}

func (s *clientServer) serve() {
	n := s.node
	listener := s.gateway.LimitListener(n.config.Listener)
	if n.config.TLS != nil {
		listener = tls.NewListener(rawsocket.WrapListenerForTLS(listener), n.config.TLS)
	}
	n.goroutines.Go(s.snapshots.runCleanups)
	n.goroutines.Go(func() {
		if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.stop(fmt.Errorf("accept clients on %s: %w", listener.Addr(), err))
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
