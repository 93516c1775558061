package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

const (
	// maxDirectSize bounds the time that a direct write takes from its caller.
	maxDirectSize = 64 << 10
	// directPeriod is how long direct writes can postpone a ping.
	directPeriod = 50 * time.Millisecond

	startupPeriod  = 3 * time.Second
	idleTimeout    = time.Minute
	pingInterval   = time.Second
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// defaultPingTimeouts bound how long a connection that lost its packets stays in use.
// Without them, TCP's retransmission backoff would prolong every partition.
var defaultPingTimeouts = [...]time.Duration{ClassLive: 3 * time.Second, ClassBulk: 10 * time.Second}

// sender owns the connection of one traffic class to one peer. Its goroutine runs from the
// first message until the traffic class is idle.
type sender struct {
	senderKey
	transport *Transport
	queued    chan struct{}
	contacted chan struct{}
	segments  segmentCounter
	// isDraining holds from Drain until drained is signaled.
	isDraining atomic.Bool
	drained    chan struct{}
	// discardedEviction is the last Transport.EvictionNumber under which a backlog was discarded.
	discardedEviction atomic.Uint64

	mutex     sync.Mutex
	queue     frameBuffer
	isRunning bool
	// overflow covers the messages, queued or being written, for which the budget had no room.
	overflow memory.Reservation
	// Until directEndTime, the goroutine has nothing to write and needs no ping, so
	// enqueue may write through direct.
	direct        *rawsocket.Writer
	directEndTime time.Time

	// isFailing limits the log to changes. Only the goroutine uses it.
	isFailing bool
}

func newSender(transport *Transport, key senderKey) *sender {
	s := &sender{
		senderKey: key, transport: transport,
		queued: make(chan struct{}, 1), contacted: make(chan struct{}, 1), drained: make(chan struct{}, 1),
	}
	if use := transport.config.OverflowMemory; use != nil {
		s.overflow = use.NewReservation(fmt.Sprintf("%d/%d", key.nodeID, key.class))
	}
	return s
}

func (s *sender) enqueue(message Message, canWrite bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	budget, start := &s.transport.budget, len(s.queue)
	if !budget.hasRoom(start) && !s.reserveOverflow(message) {
		return false
	}
	queue, err := appendFrame(s.queue.acquire(), message)
	if err != nil {
		s.transport.config.Logger.Error("cannot encode a peer message", "peer", s.nodeID, "error", err)
		return false
	}
	s.queue = queue
	budget.usedSize.Add(int64(len(queue) - start))
	if canWrite && start == 0 && s.writeDirectly() {
		return true
	}
	if !s.isRunning {
		s.isRunning = true
		s.transport.startUnlessClosed(s.run)
	}
	signal(s.queued)
	return true
}

// reserveOverflow requires the mutex. The copies of one large push can fill a small budget
// while every peer is reading, and a dropped message would fail the requests of all stores.
func (s *sender) reserveOverflow(message Message) bool {
	return s.transport.config.OverflowMemory != nil && len(s.queue) < maxQueueSize &&
		s.overflow.GrowTo(s.overflow.Size()+frameHeaderSize+message.SizeVT()) == nil
}

// writeDirectly reports whether it has written the whole queue. It requires the mutex.
func (s *sender) writeDirectly() bool {
	if len(s.queue) > maxDirectSize || !time.Now().Before(s.directEndTime) {
		return false
	}
	size := s.direct.TryWrite(s.queue, nil, nil)
	if size > 0 {
		s.transport.Counters.recordWrite(size)
		s.transport.budget.usedSize.Add(-int64(size))
	}
	if s.queue = slices.Delete(s.queue, 0, size); len(s.queue) == 0 {
		s.transport.budget.release(s.queue)
		s.queue = nil
	}
	return len(s.queue) == 0
}

func (s *sender) allowDirectWrites(direct *rawsocket.Writer, endTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.direct, s.directEndTime = direct, endTime
}

// takeQueue returns the queued frames and their part of s.overflow, which go to releaseFrames before the next call.
func (s *sender) takeQueue() (frames frameBuffer, overflowSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames = s.queue
	if s.queue = nil; len(frames) > 0 {
		s.directEndTime = time.Time{}
	}
	return frames, s.overflow.Size()
}

func (s *sender) releaseFrames(frames frameBuffer, overflowSize int) {
	s.transport.budget.release(frames)
	if overflowSize > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.overflow.Resize(s.overflow.Size() - overflowSize)
	}
}

// stopIfIdle reports whether the goroutine must return.
func (s *sender) stopIfIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.queue, s.isRunning = nil, false
		s.endDrain()
	}
	return !s.isRunning
}

func (s *sender) run() {
	transport := s.transport
	for delay := minRedialDelay; !s.stopIfIdle(); delay = min(2*delay, maxRedialDelay) {
		connection, err := s.connect()
		if err == nil {
			delay = minRedialDelay
			if err = s.writeFrames(connection); err == nil {
				continue
			}
		}
		if transport.ctx.Err() != nil {
			return
		}
		s.reportFailure(err)
		select {
		case <-transport.ctx.Done():
			return
		case <-s.contacted:
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
	}
}

func (s *sender) connect() (connection net.Conn, err error) {
	transport, config := s.transport, &s.transport.config
	addresses := transport.listAddresses(s.nodeID)
	if len(addresses) == 0 {
		return nil, fmt.Errorf("node %d has no known address", s.nodeID)
	}
	hello := handshake{ClusterID: config.ClusterID, From: config.NodeID, To: s.nodeID, Class: s.class, Address: config.AdvertisedAddress, Upgrade: config.describeUpgrade(s.nodeID)}
	for _, address := range addresses {
		if connection, _, err = dial(transport.ctx, address, config.TLS, hello, handshakeTimeout); err == nil {
			break
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && s.class == ClassBulk && config.ObserveBulkTimeout != nil {
		config.ObserveBulkTimeout(s.nodeID)
	}
	if errors.Is(err, ErrRefused) {
		transport.refusals.Store(s.nodeID, err)
	} else {
		transport.refusals.Delete(s.nodeID)
	}
	if err == nil && s.isFailing {
		s.isFailing = false
		config.Logger.Info("peer is reachable", "peer", s.nodeID, "lane", s.class)
	}
	return connection, err
}

func (s *sender) reportFailure(err error) {
	// Messages that waited for a failed connection are obsolete before the next one opens.
	s.releaseFrames(s.takeQueue())
	s.endDrain()
	// While a cluster starts, its nodes are expected to find each other missing.
	if !s.isFailing && time.Since(s.transport.startTime) >= startupPeriod {
		s.isFailing = true
		s.transport.config.Logger.Warn("peer is unreachable", "peer", s.nodeID, "lane", s.class, "error", err)
	}
	s.transport.config.Handler.OnUnreachable(s.nodeID, s.class)
}

// writeFrames sends the queue until connection fails or, with a nil result, is idle or must be renewed.
func (s *sender) writeFrames(connection net.Conn) error {
	counters := &s.transport.Counters
	counters.OpenConnections.Add(1)
	defer counters.OpenConnections.Add(-1)

	ctx, cancel := context.WithCancelCause(s.transport.ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { connection.Close() })
	needsRenewal := make(chan struct{}, 1)
	defer s.transport.watchCertificate(connection, s.nodeID, func() { signal(needsRenewal) })()
	var outstandingPing atomic.Pointer[ping]
	s.transport.goroutines.Go(func() { cancel(s.readPongs(connection, &outstandingPing, needsRenewal)) })

	idleTicker := time.NewTicker(idleTimeout)
	defer idleTicker.Stop()
	if s.class == ClassLive {
		// Received bytes count as contact, and the kernel goes on sending for a paused process.
		rawsocket.LimitUnsentSize(connection)
	}
	var direct rawsocket.Writer
	direct.Open(connection)
	s.segments.setConnection(connection)
	// The rest of a partly written frame is discarded with the queue, after this.
	defer s.allowDirectWrites(nil, time.Time{})
	var pingTime time.Time
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-idleTicker.C:
			if time.Since(pingTime) > idleTimeout {
				return nil
			}
			continue
		case <-needsRenewal:
			if secured, isSecured := connection.(*tls.Conn); isSecured {
				return s.finishConnection(ctx, secured)
			}
		case <-s.queued:
		}
		// Read after takeQueue, the flag could cover a message that is still queued.
		needsFinalPing := s.isDraining.Load() && outstandingPing.Load() == nil
		queued, overflowSize := s.takeQueue()
		frames := queued
		if len(frames) == 0 && !needsFinalPing {
			continue
		}
		now := time.Now()
		if outstandingPing.Load() == nil && (needsFinalPing || now.Sub(pingTime) >= pingInterval || s.class == ClassLive && s.transport.delayMeter.takeProbe(now)) {
			outstandingPing.Store(&ping{sendTime: now, isFinal: needsFinalPing})
			if s.class == ClassLive {
				s.transport.delayMeter.recordPing(now, s.nodeID)
			}
			pingTime, frames = now, append(frames, pingFrame[:]...)
			// Every write starts within pingInterval of this ping, or while the ping is
			// outstanding, so both deadlines also cover the writes until the next one.
			if err := s.renewDeadlines(connection, true); err != nil {
				cancel(err)
			}
		}
		_, err := connection.Write(frames)
		s.releaseFrames(queued, overflowSize)
		if err != nil {
			cancel(err)
			return context.Cause(ctx)
		}
		counters.recordWrite(len(frames))
		s.allowDirectWrites(&direct, now.Add(directPeriod))
	}
}

func (s *sender) renewDeadlines(connection net.Conn, hasOutstandingPing bool) error {
	deadline := time.Now().Add(s.transport.pingTimeouts[s.class] + time.Duration(s.transport.TimeoutExtension.Load()))
	err := connection.SetWriteDeadline(deadline.Add(pingInterval))
	if hasOutstandingPing {
		err = errors.Join(err, connection.SetReadDeadline(deadline))
	}
	return err
}

// readPongs returns when the peer closes connection, or neither answers a ping nor reports progress in time.
func (s *sender) readPongs(connection net.Conn, outstandingPing *atomic.Pointer[ping], needsRenewal chan struct{}) error {
	minRoundTrip := s.transport.pingTimeouts[s.class]
	var pong [1]byte
	// ignoredEviction is the eviction under which the latest reply, a report of progress, renewed no deadline, or 0.
	var ignoredEviction uint64
	for {
		if _, err := connection.Read(pong[:]); err != nil {
			if ignoredEviction != 0 {
				s.discardedEviction.Store(ignoredEviction)
			}
			return fmt.Errorf("wait for the answer to a ping: %w", err)
		}
		if pong[0] == replyRenewal {
			signal(needsRenewal)
			continue
		}
		if ignoredEviction = 0; pong[0] != replyPong {
			if eviction := s.transport.EvictionNumber.Load(); s.class == ClassLive && eviction > s.discardedEviction.Load() {
				ignoredEviction = eviction
				continue
			}
			if pong[0] == replyPartialFrame {
				s.transport.reportPartialMessage(s.nodeID, s.class, false)
			}
			if err := s.renewDeadlines(connection, outstandingPing.Load() != nil); err != nil {
				return err
			}
			continue
		}
		if err := connection.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
		answered := outstandingPing.Swap(nil)
		if answered == nil {
			continue
		}
		if s.advanceDrain(answered); s.class == ClassLive {
			now := time.Now()
			// The minimum creeps up, so that it follows a change of route.
			minRoundTrip = min(minRoundTrip+10*time.Microsecond, now.Sub(answered.sendTime))
			s.transport.delayMeter.recordAnswer(now, s.nodeID, now.Sub(answered.sendTime), minRoundTrip)
		}
	}
}
