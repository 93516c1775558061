package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/peer"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// identifyTimeout bounds the delay that a silent node adds to each attempt.
	identifyTimeout = 3 * time.Second
	// The interval between two attempts doubles from minStartInterval.
	minStartInterval, maxStartInterval = 10 * time.Millisecond, 500 * time.Millisecond
	waitLogInterval                    = 30 * time.Second
	// maxCallerCount bounds the addresses that a starting node learns from connections.
	maxCallerCount = 64
)

var errNoDatabase = &startup.Error{Code: startup.CodeWaiting, Message: "the node has not opened its database"}

// sendStartRequest returns the answer of the node with the peer address, or one with startup.CodeUnreachable.
func sendStartRequest(ctx context.Context, address string, tlsConfig *tls.Config, request startup.Request) (response startup.Response) {
	if request.Kind == startup.KindIdentify {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, identifyTimeout)
		defer cancel()
	}
	data, err := json.Marshal(request)
	if err == nil {
		data, err = peer.SendRequest(ctx, address, tlsConfig, data)
	}
	if err == nil {
		err = json.Unmarshal(data, &response)
	}
	if err != nil {
		return startup.Response{Error: &startup.Error{Code: startup.CodeUnreachable, Message: err.Error()}}
	}
	return response
}

func serveStartRequest(data []byte, answer func(startup.Request) startup.Response) ([]byte, error) {
	var request startup.Request
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, fmt.Errorf("decode a starting node's request: %w", err)
	}
	return json.Marshal(answer(request))
}

// newStartEnvironment returns one whose requests end with ctx.
func newStartEnvironment(ctx context.Context, env *nodeenv.Environment, config Config) startup.Environment {
	config.Self = env.DescribeSelf()
	return startup.Environment{
		Settings:       config.Settings,
		Random:         rand.Reader,
		DeletePeerFile: func() error { return os.Remove(config.PeerFile) },
		Send: func(request startup.Request, addresses ...string) []startup.Response {
			return nodeenv.MapConcurrently(addresses, func(address string) startup.Response { return sendStartRequest(ctx, address, config.PeerTLS, request) })
		},
	}
}

// caller is a node that has dialed this process from address, and took it for nodeID.
type caller struct {
	address string
	nodeID  uint64
}

// Starter runs a startup.Starter, and serves the peer port while the node has no engine.
type Starter struct {
	env    *nodeenv.Environment
	config Config
	// Without a cluster ID, the transport accepts no connection for messages.
	peer.Handler
	// reportWait tells clients why the node does not serve.
	reportWait func(reason error)
	// steps is nil until the database is open. changed is signaled when a request may have changed it.
	steps   atomic.Pointer[startup.Starter]
	changed chan struct{}

	// sharedListener and transport are nil unless the start has needed other nodes.
	listenOnce     sync.Once
	sharedListener *peer.SharedListener
	transport      *peer.Transport

	mutex   sync.Mutex
	callers []caller
}

func NewStarter(env *nodeenv.Environment, config Config, reportWait func(reason error)) *Starter {
	return &Starter{env: env, config: config, reportWait: reportWait, changed: make(chan struct{}, 1)}
}

// EstablishIdentity opens the database and establishes which node of which cluster this is.
func (s *Starter) EstablishIdentity(ctx context.Context, disk *datadir.Disk, options datadir.Options) (member startup.Member, _ error) {
	env := newStartEnvironment(ctx, s.env, s.config)
	send := env.Send
	env.ListCallers = s.listCallers
	if env.PeerRecord, env.PeerFileErr = readPeerFile(s.config.PeerFile); env.PeerFileErr != nil {
		s.env.Logger.Warn("ignoring the peer file", "error", env.PeerFileErr)
	}
	env.Send = func(request startup.Request, addresses ...string) []startup.Response {
		s.listenOnce.Do(s.servePeers)
		return send(request, addresses...)
	}
	defer func() {
		if s.listenOnce.Do(func() {}); s.transport != nil {
			s.transport.Close()
		}
	}()
	stored, err := disk.Open(ctx, options, func(known storage.Identity, salvage *outage.Salvage) error {
		ctx, cancel := context.WithTimeout(ctx, s.config.RebuildTimeout)
		defer cancel()
		return s.repeatWhileWaiting(ctx, func() error { return env.RequestRebuild(known, salvage) })
	})
	if err != nil {
		return member, err
	}
	env.PeerFileErr = cmp.Or(env.PeerFileErr, checkVolumeMounted(s.config.PeerFile, s.config.DataDirectory))
	steps, err := startup.NewStarter(env, disk.DB, stored)
	if err != nil {
		return member, err
	}
	s.steps.Store(steps)
	err = s.repeatWhileWaiting(ctx, func() (err error) {
		member, err = steps.TryStart()
		return err
	})
	return member, err
}

// repeatWhileWaiting returns the last reason to wait if ctx ends.
func (s *Starter) repeatWhileWaiting(ctx context.Context, attempt func() error) (reason error) {
	logLimiter := rate.Sometimes{Interval: waitLogInterval}
	for interval := minStartInterval; ; interval = min(2*interval, maxStartInterval) {
		err := attempt()
		if !startup.HasCode(err, startup.CodeWaiting) {
			return err
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		s.reportWait(reason)
		logLimiter.Do(func() { s.env.Logger.Warn("waiting for the cluster", "reason", reason) })
		select {
		case <-time.After(interval):
		case <-s.changed:
			interval = minStartInterval
		case <-ctx.Done():
			return reason
		case <-s.env.Context.Done():
			return context.Cause(s.env.Context)
		}
	}
}

func (s *Starter) servePeers() {
	if s.config.PeerListener != nil {
		s.sharedListener = peer.NewSharedListener(s.env.Context, s.config.PeerListener)
		s.transport = peer.NewTransport(peer.Config{TLS: s.config.PeerTLS, Handler: s, Logger: s.env.Logger, ObserveCaller: s.recordCaller})
		s.transport.Serve(s.sharedListener.Open())
	}
}

// OpenPeerListener returns nil if the node has no peer port.
func (s *Starter) OpenPeerListener() net.Listener {
	if s.sharedListener == nil {
		return s.config.PeerListener
	}
	return s.sharedListener.Open()
}

func (s *Starter) OnRequest(_ context.Context, data []byte) ([]byte, error) {
	return serveStartRequest(data, s.AnswerRequest)
}

// AnswerRequest also serves clients' requests to initialize the cluster, before and after the start.
func (s *Starter) AnswerRequest(request startup.Request) startup.Response {
	steps := s.steps.Load()
	if steps == nil {
		return startup.Response{Error: errNoDatabase}
	}
	response := steps.Answer(request)
	if request.Kind != startup.KindIdentify && response.Error == nil {
		nodeenv.Signal(s.changed)
	}
	return response
}

func (s *Starter) recordCaller(address string, nodeID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if observed := (caller{address, nodeID}); address != "" && len(s.callers) < maxCallerCount && !slices.Contains(s.callers, observed) {
		s.callers = append(s.callers, observed)
	}
}

func (s *Starter) listCallers(nodeID uint64) (addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, observed := range s.callers {
		if observed.nodeID == nodeID {
			addresses = append(addresses, observed.address)
		}
	}
	return addresses
}

// RequestInit sends request to the node with the peer address, until that accepts or refuses it. It needs no token.
func RequestInit(ctx context.Context, address string, tlsConfig *tls.Config, request startup.InitRequest) (clusterID string, _ error) {
	request.RequestID = rand.Text()
	for interval := minStartInterval; ; interval = min(2*interval, maxStartInterval) {
		response := sendStartRequest(ctx, address, tlsConfig, startup.Request{Kind: startup.KindInit, Init: request})
		if response.Error == nil {
			return response.Identity.ClusterID, nil
		}
		if code := response.Error.Code; ctx.Err() != nil || (code != startup.CodeWaiting && code != startup.CodeUnreachable) {
			return "", response.Error
		}
		time.Sleep(interval)
	}
}
