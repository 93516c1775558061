// Package peer carries messages between the nodes of a cluster over TCP.
//
// A node sends only over connections that it dialed, one for each peer and traffic class,
// and opens them on first use. Messages of one connection arrive in order and at most
// once. They are lost when a connection fails or a queue is full, so the protocols
// above detect gaps themselves. A Transport is safe for concurrent use.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
)

// TrafficClass selects one of the connections to a peer.
type TrafficClass uint8

const (
	// ClassLive carries Raft messages, pushes and live updates.
	ClassLive TrafficClass = iota
	// ClassBulk carries snapshots and history, which must not delay ClassLive.
	ClassBulk
	// classRequest carries one request from a node that is starting, and may not be a member.
	classRequest
)

// Message is a protobuf message with generated codecs.
type Message interface {
	SizeVT() int
	// MarshalToSizedBufferVT writes to the end of buffer.
	MarshalToSizedBufferVT(buffer []byte) (size int, err error)
}

// Handler receives a Transport's input. Its methods are called concurrently.
type Handler interface {
	// OnMessage must not retain data. It may block, which slows the sender down.
	// An error closes the connection.
	OnMessage(from uint64, class TrafficClass, data []byte) error
	// OnUnreachable reports that a connection to a node failed or could not
	// be opened.
	OnUnreachable(nodeID uint64, class TrafficClass)
	// OnRequest answers a request from SendRequest.
	OnRequest(ctx context.Context, request []byte) ([]byte, error)
}

// Config holds the settings of a Transport.
type Config struct {
	ClusterID string
	NodeID    uint64
	// AdvertisedAddress lets a peer answer before it has learned of this node.
	AdvertisedAddress string
	// ResolveAddress returns the address to dial for a node, or "" if it is unknown.
	ResolveAddress func(nodeID uint64) string
	// FixedAddresses, which is optional, overrides every other address of a node.
	FixedAddresses map[uint64]string
	// ObserveCaller is set, and ClusterID is not, on a node that has yet to join. It gets the
	// advertised address of each node that connects and the ID that it dials, and the connection is refused.
	ObserveCaller func(address string, nodeID uint64)
	// DescribeUpgrade is optional. ObserveOldDatabase is then called with each ErrPredatesUpgrade.
	DescribeUpgrade    func(nodeID uint64) Upgrade
	ObserveOldDatabase func(err error)
	// ObservePartialMessage, which is optional, is called repeatedly while one message of ClassLive is
	// slowly arriving from a node or, if not isInbound, at that node. It may block like Handler.OnMessage.
	ObservePartialMessage func(nodeID uint64, isInbound bool)
	// ObserveBulkTimeout, which is optional, is called when the handshake of ClassBulk with a node has timed out. It may block too.
	ObserveBulkTimeout func(nodeID uint64)
	// TLS serves both directions. If it is nil, connections are plain TCP.
	TLS     *tls.Config
	Handler Handler
	Logger  *slog.Logger
	// MaxQueuedSize bounds the unsent bytes for all peers together. The default is 128 MiB.
	MaxQueuedSize int64
	// OverflowMemory, which is optional, holds the messages for which MaxQueuedSize has no room.
	OverflowMemory *memory.Use
}

// Counters are the totals of a Transport.
type Counters struct {
	// Writes counts the writes to sockets, each of which carries one or more messages.
	Writes                                                        atomic.Uint64
	SentBytes, ReceivedBytes, DroppedMessages, RefusedConnections atomic.Uint64
	// OpenConnections counts both directions.
	OpenConnections atomic.Int64
}

func (c *Counters) recordWrite(size int) {
	c.Writes.Add(1)
	c.SentBytes.Add(uint64(size))
}

type senderKey struct {
	nodeID uint64
	class  TrafficClass
}

// Transport is a node's endpoint.
type Transport struct {
	Counters Counters
	// TimeoutExtension is a time.Duration that prolongs the timeouts of pings.
	TimeoutExtension atomic.Int64
	// EvictionNumber is 0, or identifies the node's current eviction. Once for each eviction and peer, a ping on ClassLive
	// times out even while the peer reads the messages ahead of it, because the others take over sooner than those would
	// arrive. A second backlog shows that they cannot.
	EvictionNumber atomic.Uint64

	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	startTime  time.Time
	delayMeter delayMeter
	budget     queueBudget
	// receivedBulkSizes maps node IDs to *atomic.Uint64.
	receivedBulkSizes sync.Map
	// refusals maps node IDs to the error of their last handshake, if that wraps ErrRefused.
	refusals sync.Map
	// pingTimeouts is indexed by traffic class.
	pingTimeouts [len(defaultPingTimeouts)]time.Duration

	mutex               sync.RWMutex
	senders             map[senderKey]*sender
	advertisedAddresses map[uint64]string
}

// NewTransport returns a Transport that sends at once and receives after Serve.
func NewTransport(config Config) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		config: config, ctx: ctx, cancel: cancel, startTime: time.Now(), budget: queueBudget{maxSize: cmp.Or(config.MaxQueuedSize, defaultMaxQueuedSize)},
		senders: map[senderKey]*sender{}, advertisedAddresses: map[uint64]string{}, pingTimeouts: defaultPingTimeouts,
	}
}

// Serve accepts connections in the background and closes listener on Close.
func (t *Transport) Serve(listener net.Listener) {
	t.goroutines.Go(func() {
		<-t.ctx.Done()
		listener.Close()
	})
	t.goroutines.Go(func() { t.acceptConnections(listener) })
}

// Send encodes message and queues it without blocking. It returns false if it
// dropped the message because the queue is full.
func (t *Transport) Send(nodeID uint64, class TrafficClass, message Message) bool {
	return t.send(senderKey{nodeID, class}, message, false)
}

// SendDirectly is Send on ClassLive, but writes on the caller's goroutine if it can
// without blocking. That costs the caller the write, and saves waking a thread.
func (t *Transport) SendDirectly(nodeID uint64, message Message) bool {
	return t.send(senderKey{nodeID, ClassLive}, message, true)
}

func (t *Transport) send(key senderKey, message Message, canWrite bool) bool {
	isQueued := t.getSender(key).enqueue(message, canWrite)
	if !isQueued {
		t.Counters.DroppedMessages.Add(1)
	}
	return isQueued
}

// Close closes all connections and waits until no call to the Handler is running.
// Later messages are discarded.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

func (t *Transport) startUnlessClosed(run func()) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.ctx.Err() == nil {
		t.goroutines.Go(run)
	}
}

func (t *Transport) getSender(key senderKey) *sender {
	t.mutex.RLock()
	existing := t.senders[key]
	t.mutex.RUnlock()
	if existing != nil {
		return existing
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.senders[key] == nil {
		t.senders[key] = newSender(t, key)
	}
	return t.senders[key]
}

// listAddresses returns the addresses to try for a node, in order. The one that the node has
// advertised follows the resolved one, which is outdated on a node with an old map.
func (t *Transport) listAddresses(nodeID uint64) []string {
	if address := t.config.FixedAddresses[nodeID]; address != "" {
		return []string{address}
	}
	addresses := []string{t.config.ResolveAddress(nodeID), t.getAdvertisedAddress(nodeID)}
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}

// GetRefusal returns why a node has refused the last connection, or nil if it has not.
func (t *Transport) GetRefusal(nodeID uint64) error {
	stored, _ := t.refusals.Load(nodeID)
	refusal, _ := stored.(error)
	return refusal
}

// getAdvertisedAddress returns the address with which a node has last connected or answered, or "".
func (t *Transport) getAdvertisedAddress(nodeID uint64) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.advertisedAddresses[nodeID]
}

// RecordAddress notes that a node has answered at address.
func (t *Transport) RecordAddress(nodeID uint64, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advertisedAddresses[nodeID] = address
}

// recordContact ends the dial backoff for a node that has just connected.
func (t *Transport) recordContact(hello handshake) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advertisedAddresses[hello.From] = hello.Address
	if sender := t.senders[senderKey{hello.From, hello.Class}]; sender != nil {
		signal(sender.contacted)
	}
}

// signal sets a flag that is represented by a channel with capacity 1.
func signal(flag chan<- struct{}) {
	select {
	case flag <- struct{}{}:
	default:
	}
}
