package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/growstack"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

const (
	// The processor time of a TLS handshake, and of an upgrade with its Hello.
	tlsHandshakeCost, helloCost = 550 * time.Microsecond, 400 * time.Microsecond
	// handshakeAdmissionTimeout is below the time after which a device abandons an attempt.
	handshakeAdmissionTimeout = 3 * time.Second
	// Refused devices return after a delay in these bounds.
	minRetryAfter, maxRetryAfter = 250 * time.Millisecond, 30 * time.Second
)

var errTooManyHandshakes = &refusal{code: wire.CodeOverloaded, reason: "too many devices are connecting"}

// getHandshakeSlotCount gives openings about half of the processors, because a key exchange is about half of an opening.
func getHandshakeSlotCount() int { return max(runtime.GOMAXPROCS(0)/4, 1) }

// AdmitTLS returns a copy of config whose handshakes wait for admission, before their first signature or key exchange.
func (g *Gateway) AdmitTLS(config *tls.Config) *tls.Config {
	config = config.Clone()
	queue := g.admission.NewHandshakeQueue(getHandshakeSlotCount())
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		ctx, cancel := context.WithTimeoutCause(hello.Context(), handshakeAdmissionTimeout, errTooManyHandshakes)
		defer cancel()
		if err := queue.Acquire(ctx, host); err != nil {
			return nil, err
		}
		// The first reply ends the key exchange. The rest of the handshake waits for the client.
		defer rawsocket.CallBeforeReply(hello.Conn, queue.Release)
		grant, err := g.admitHandshake(ctx, admission.Work{Tenant: host, Cost: tlsHandshakeCost})
		if err != nil {
			return nil, err
		}
		// A device that waits also tries other nodes, and closes the slower connections.
		if isClosedByPeer(rawsocket.Unwrap(hello.Conn)) {
			grant.Finish(0)
			return nil, fmt.Errorf("wait for admission: %w", net.ErrClosed)
		}
		g.metrics.handshakes.Inc()
		grant.Finish(tlsHandshakeCost)
		growstack.Grow()
		return nil, nil //nolint:nilnil // It selects the listener's configuration.
	}
	return config
}

// admitHello only charges a connection with TLS, which has waited before: a refusal would waste its handshake.
func (c *connection) admitHello(storeID string) error {
	c.catchUpTenant = c.tenant
	work := admission.Work{Tenant: c.tenant, StoreID: storeID, ClientID: c.clientID, Cost: helloCost, IsBlocking: c.hasTLS}
	grant, err := c.gateway.admitHandshake(context.Background(), work)
	if err != nil {
		refused := *errTooManyHandshakes
		refused.retryAfter = c.gateway.handshakeRetries.takeDelay(time.Duration(float64(helloCost) / admission.HandshakeShare / float64(runtime.GOMAXPROCS(0))))
		return &refused
	}
	grant.Finish(helloCost)
	return nil
}

func (g *Gateway) admitHandshake(ctx context.Context, work admission.Work) (admission.Grant, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeAdmissionTimeout, errTooManyHandshakes)
	defer cancel()
	work.Class = admission.ClassHandshake
	return g.admission.Admit(ctx, work)
}

// retrySchedule gives each refused device its own time to return, so that a crowd comes back spread out even without jitter.
type retrySchedule struct {
	mutex    sync.Mutex
	nextTime time.Time
}

func (s *retrySchedule) takeDelay(interval time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := time.Until(s.nextTime)
	if delay < minRetryAfter || delay > maxRetryAfter {
		delay = minRetryAfter
	}
	s.nextTime = time.Now().Add(delay + interval)
	return delay
}
