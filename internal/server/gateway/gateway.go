package gateway

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lxzan/gws"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/earlyhello"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/rawsocket"
	"github.com/wistera/lineal/internal/server/scheduler"
)

const (
	// readBufferSize is held by every idle connection. It fits a frame's header; the layer below reads ahead.
	readBufferSize = 16
	// maxUpgradeRetryAfterS spreads the return of devices that were refused before the upgrade.
	maxUpgradeRetryAfterS = 5
)

// Gateway is the http.Handler for wire.Path. It must be mounted behind an auth.OriginPolicy.
type Gateway struct {
	backend                  backend.Backend
	config                   Config
	metrics                  *metrics
	upgrader                 *gws.Upgrader
	log                      *logread.Reader
	scheduler                *scheduler.Scheduler
	poller                   *rawsocket.Poller
	admission                *admission.Controller
	notices                  noticeQueue
	limiter                  *admission.PushLimiter
	streams, filteredStreams delivery.StreamPool
	flushes                  flushQueue
	memory                   memoryUses
	shedding                 shedding
	contacts                 contactTicker
	grants                   grantRates
	// anonymous holds the connections before their Hello, and unusedSockets the sockets before their first request.
	anonymous, unusedSockets anonymousSockets
	startTime                time.Time
	handshakeRetries         retrySchedule
	// encodings maps each encodingKey to its context.CancelCauseFunc.
	encodings sync.Map
	// queuedSize is the sum of the sockets' queues.
	queuedSize atomic.Int64

	mutex       sync.Mutex
	feeds       map[string]*feed
	connections map[*connection]struct{}
	// deviceCount counts the connections whose Hello has passed the limit.
	deviceCount, httpReaderCount int
	isDraining                   bool
	readers                      sync.WaitGroup
}

// New returns a gateway to the stores of cluster.
func New(cluster backend.Backend, config Config) *Gateway {
	config = config.applyDefaults()
	coreCount := runtime.GOMAXPROCS(0)
	g := &Gateway{
		startTime: time.Now(), backend: cluster, config: config, feeds: map[string]*feed{}, connections: map[*connection]struct{}{},
		upgrader: gws.NewUpgrader(gws.BuiltinEventHandler{}, &gws.ServerOption{
			SubProtocols: []string{wire.Subprotocol}, ReadBufferSize: readBufferSize,
			// readEnvelope applies the limit, so that the device learns the reason.
			ReadMaxPayloadSize: math.MaxInt32,
			// The gateway uses no session, and the default is two objects for each connection.
			NewSession: func() gws.SessionStorage { return nil },
		}),
		scheduler: scheduler.New(),
		limiter:   admission.NewPushLimiter(config.ClientEventRate, config.StoreEventRate),
		memory:    addMemoryUses(config.Memory),
	}
	g.config.MaxConnectionCount = config.getMaxConnectionCount(g.memory.connections.GetMaxSize())
	g.flushes.maxWorkerCount, g.poller = coreCount, rawsocket.NewPoller(g.scheduler.RecordRead)
	g.admission = admission.New(g.scheduler, coreCount)
	g.grants = newGrantRates(coreCount)
	g.log = logread.New(cluster, g.admission, config.Memory, 0)
	g.lendMemoryToCache()
	g.streams, g.filteredStreams = &streamPool{use: g.memory.streams}, &streamPool{use: g.memory.filteredStreams, isFiltered: true}
	g.metrics = newMetrics(g)
	g.scheduleIdleSweep()
	return g
}

// Log returns the node's reader of confirmed events.
func (g *Gateway) Log() *logread.Reader { return g.log }

// Memory returns the node's account.
func (g *Gateway) Memory() *memory.Account { return g.config.Memory }

// Scheduler returns the node's scheduler, which runs until Close.
func (g *Gateway) Scheduler() *scheduler.Scheduler { return g.scheduler }

// Admission returns the node's admission control, which runs until Close.
func (g *Gateway) Admission() *admission.Controller { return g.admission }

// AdmitPush charges a push of eventCount events and size bytes to the rate limits
// of its client and store. It returns 0, or the delay after which to try again.
func (g *Gateway) AdmitPush(storeID, clientID string, eventCount, size int) (retryAfter time.Duration) {
	if retryAfter = g.limiter.Admit(time.Now(), storeID, clientID, eventCount, size); retryAfter > 0 {
		g.metrics.refusals.WithLabelValues(wire.CodeRateLimited).Inc()
	}
	return retryAfter
}

// ReserveRateWaiver lets a push that AdmitPush has refused try its turn, or returns nil. Call release after any ChargePush.
func (g *Gateway) ReserveRateWaiver(storeID, clientID string, eventCount, size int) (release func()) {
	return g.limiter.ReserveWaiver(time.Now(), storeID, clientID, eventCount, size)
}

// ChargePush counts a push that has committed with its turn although AdmitPush had refused it.
func (g *Gateway) ChargePush(storeID, clientID string, eventCount, size int) {
	g.limiter.Charge(time.Now(), storeID, clientID, eventCount, size)
}

// ConnectionCount returns the number of connected devices.
func (g *Gateway) ConnectionCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.connections)
}

// ServeHTTP upgrades request to the device protocol. It returns without waiting
// for the connection to end, which frees the HTTP server's buffers.
func (g *Gateway) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if !isUpgrade(request) {
		g.refuseUpgrade(response, http.StatusBadRequest, wire.CodeInvalidRequest, "expected a WebSocket upgrade with the subprotocol "+wire.Subprotocol)
		return
	}
	accepted := &connection{gateway: g, hasTLS: request.TLS != nil}
	if err := g.addConnection(accepted); err != nil {
		response.Header().Set("Retry-After", strconv.Itoa(1+rand.IntN(maxUpgradeRetryAfterS)))
		g.refuseUpgrade(response, http.StatusServiceUnavailable, encodeError(err).GetCode(), err.Error())
		return
	}
	conn, _, err := http.NewResponseController(response).Hijack()
	if err != nil {
		g.removeConnection(accepted)
		g.refuseUpgrade(response, http.StatusBadRequest, wire.CodeInvalidRequest, "WebSocket requires HTTP/1.1")
		return
	}
	accepted.openSocket(conn)
	if accepted.websocket, err = g.upgrader.UpgradeFromConn(&accepted.socket, &accepted.input.reader, request); err != nil {
		g.removeConnection(accepted)
		return
	}
	g.anonymous.add(&accepted.anonymous, accepted.socket.abort)
	go accepted.runHandshake(earlyhello.Decode(request.Header))
}

func isUpgrade(request *http.Request) bool {
	isSupported := func(subprotocol string) bool { return strings.TrimSpace(subprotocol) == wire.Subprotocol }
	return strings.EqualFold(request.Header.Get("Upgrade"), "websocket") &&
		slices.ContainsFunc(strings.Split(request.Header.Get("Sec-WebSocket-Protocol"), ","), isSupported)
}

func (g *Gateway) refuseUpgrade(response http.ResponseWriter, status int, code, reason string) {
	g.metrics.refusals.WithLabelValues(code).Inc()
	response.Header().Set("Connection", "close")
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(apiwire.ErrorResponse{Error: &apiwire.Error{Code: code, Message: reason}})
}

func (g *Gateway) addConnection(added *connection) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isDraining {
		return errDraining
	}
	if err := g.checkSocketCount(); err != nil {
		return err
	}
	use := g.memory.connections
	if g.measureOccupancy().IsFull() {
		use = g.memory.idleSockets // The limit may be that of the other use.
	}
	added.reservation = use.NewReservation(unknownStoreID)
	if err := added.reservation.GrowTo(connectionSize); err != nil {
		if !g.anonymous.evictOldest() {
			return err
		}
		added.reservation.Resize(connectionSize)
	}
	g.connections[added] = struct{}{}
	g.readers.Add(1)
	return nil
}

func (g *Gateway) removeConnection(removed *connection) {
	g.anonymous.remove(&removed.anonymous)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if delete(g.connections, removed); removed.isDevice {
		g.deviceCount--
	}
	removed.reservation.Release()
	g.readers.Done()
}

// HTTPReader is an HTTP read that counts as a connection.
type HTTPReader struct {
	gateway     *Gateway
	reservation memory.Reservation
}

// AdmitReader counts request against owner, usually its store, and against the group of its
// token. Unless it fails, Release must follow.
func (g *Gateway) AdmitReader(owner, group string, request *http.Request) (*HTTPReader, error) {
	reader := &HTTPReader{g, g.memory.connections.NewGroupReservation(owner, group)}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := reader.reserve(EstimateRequestSize(request)); err != nil {
		g.metrics.refusals.WithLabelValues(wire.CodeOverloaded).Inc()
		return nil, err
	}
	g.httpReaderCount++
	return reader, nil
}

// reserve requires Gateway.mutex.
func (r *HTTPReader) reserve(size int) error {
	if r.gateway.measureOccupancy().IsFull() {
		return r.gateway.newLimitError()
	}
	if err := r.gateway.checkSocketCount(); err != nil {
		return err
	}
	return r.reservation.GrowTo(size)
}

// Grow reserves size further bytes for the rest of the request.
func (r *HTTPReader) Grow(size int) error { return r.reservation.GrowTo(r.reservation.Size() + size) }

// Release ends the read.
func (r *HTTPReader) Release() {
	r.reservation.Release()
	r.gateway.mutex.Lock()
	defer r.gateway.mutex.Unlock()
	r.gateway.httpReaderCount--
}

func (g *Gateway) countHTTPReaders() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.httpReaderCount
}

func (g *Gateway) startDrain() []*connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isDraining = true
	return slices.Collect(maps.Keys(g.connections))
}

// Drain refuses new devices and asks the connected ones to reconnect elsewhere,
// evenly over period. Once ctx ends, it asks all the remaining ones.
func (g *Gateway) Drain(ctx context.Context, period time.Duration) {
	connections, start := g.startDrain(), time.Now()
	for index, drained := range connections {
		if delay := time.Until(start.Add(period / time.Duration(len(connections)) * time.Duration(index))); delay > 0 {
			_ = sleep(ctx, delay)
		}
		drained.fail(errDraining)
	}
}

// Close ends all connections and followers. It returns when no connection uses the backend.
func (g *Gateway) Close() {
	defer g.scheduler.Close()
	defer g.poller.Close()
	defer g.admission.Close()
	for _, closed := range g.startDrain() {
		closed.fail(errDraining)
		closed.socket.abort()
	}
	g.readers.Wait()
	g.mutex.Lock()
	feeds := slices.Collect(maps.Values(g.feeds))
	g.mutex.Unlock()
	for _, closed := range feeds {
		closed.mutex.Lock()
		closed.fail(errDraining)
		closed.mutex.Unlock()
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
