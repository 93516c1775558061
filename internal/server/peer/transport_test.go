package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
)

const testTimeout = time.Minute

// endpoint is a Transport whose handler blocks until the test reads each message.
type endpoint struct {
	*Transport
	address     string
	peerAddress atomic.Value
	received    [2]chan []byte // by class
	unreachable chan struct{}
}

func startEndpoint(t *testing.T, nodeID uint64, tlsConfig *tls.Config) *endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	e := &endpoint{address: listener.Addr().String(), received: [2]chan []byte{make(chan []byte), make(chan []byte)}, unreachable: make(chan struct{}, 1)}
	e.peerAddress.Store("")
	e.Transport = NewTransport(Config{
		ClusterID: "test", NodeID: nodeID, AdvertisedAddress: e.address, TLS: tlsConfig, Handler: e, Logger: slog.New(slog.DiscardHandler),
		ResolveAddress: func(uint64) string { return e.peerAddress.Load().(string) },
	})
	e.Serve(listener)
	t.Cleanup(e.Close)
	return e
}

func startPair(t *testing.T) (sender, receiver *endpoint) {
	sender, receiver = startEndpoint(t, 1, nil), startEndpoint(t, 2, nil)
	sender.peerAddress.Store(receiver.address)
	return sender, receiver
}

// startPairWithoutTimeouts is for tests that block the receiver while they send. On a
// busy machine that can outlast a ping's timeout, which rightly discards the messages.
func startPairWithoutTimeouts(t *testing.T) (sender, receiver *endpoint) {
	sender, receiver = startPair(t)
	sender.pingTimeouts[ClassLive], sender.pingTimeouts[ClassBulk] = time.Hour, time.Hour
	return sender, receiver
}

func (e *endpoint) OnMessage(_ uint64, class TrafficClass, data []byte) error {
	select {
	case e.received[class] <- bytes.Clone(data):
	case <-e.ctx.Done():
	}
	return nil
}

// rawMessage is its own encoding.
type rawMessage []byte

func (m rawMessage) SizeVT() int { return len(m) }

func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(m):], m), nil
}

func (e *endpoint) OnUnreachable(uint64, TrafficClass) { signal(e.unreachable) }

func (e *endpoint) OnRequest(_ context.Context, request []byte) ([]byte, error) {
	return bytes.ToUpper(request), nil
}

func receive[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatal("timed out")
	}
	return value
}

func TestMessagesOfAnySizeArriveInOrder(t *testing.T) {
	t.Parallel()
	sender, receiver := startPairWithoutTimeouts(t)
	require.Zero(t, sender.Counters.OpenConnections.Load())
	sizes := []int{1, readBufferSize - 8, readBufferSize, readBufferSize + 1, 5 << 20, 2}
	for index, size := range sizes {
		require.True(t, sender.Send(2, ClassLive, rawMessage(bytes.Repeat([]byte{byte(index)}, size))))
	}
	for index, size := range sizes {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), receive(t, receiver.received[ClassLive])), "message %d", index)
	}
	// The receiver knows the sender's address only from the handshake.
	receiver.Send(1, ClassLive, rawMessage("answer"))
	require.Equal(t, "answer", string(receive(t, sender.received[ClassLive])))
}

func TestAdvertisedAddressFollowsAnOutdatedOneUnlessItIsFixed(t *testing.T) {
	t.Parallel()
	moved, outdated := startPair(t)
	// Another node now has the former address.
	formerAddress := startEndpoint(t, 3, nil).address
	outdated.peerAddress.Store(formerAddress)
	moved.Send(2, ClassLive, rawMessage("request"))
	receive(t, outdated.received[ClassLive])
	outdated.Send(1, ClassLive, rawMessage("answer"))
	require.Equal(t, "answer", string(receive(t, moved.received[ClassLive])))

	fixed := NewTransport(Config{FixedAddresses: map[uint64]string{1: formerAddress}})
	defer fixed.Close()
	fixed.RecordAddress(1, moved.address)
	require.Equal(t, []string{formerAddress}, fixed.listAddresses(1))
}

func TestDirectWritesKeepTheOrderWhenTheSocketFills(t *testing.T) {
	t.Parallel()
	const messageCount = 400 // more than the kernel buffers, less than maxQueueSize
	sender, receiver := startPairWithoutTimeouts(t)
	newPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, maxDirectSize-1000-index) }
	sender.Send(2, ClassLive, rawMessage("opens the connection"))
	receive(t, receiver.received[ClassLive])
	for index := range messageCount {
		require.True(t, sender.SendDirectly(2, rawMessage(newPayload(index))))
	}
	for index := range messageCount {
		require.True(t, bytes.Equal(newPayload(index), receive(t, receiver.received[ClassLive])), "message %d", index)
	}
}

func TestDirectWritesDoNotHideASilentPeer(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	sender.Send(2, ClassLive, rawMessage("the last that is read"))
	receive(t, receiver.received[ClassLive])
	require.Eventually(t, func() bool {
		sender.SendDirectly(2, rawMessage("never read"))
		return len(sender.unreachable) > 0
	}, testTimeout, 5*time.Millisecond)
}

func TestBlockedBulkClassIsBoundedAndDoesNotDelayTheLiveClass(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	chunk, queuedSize := rawMessage(make([]byte, 1<<20)), 0
	for sender.Send(2, ClassBulk, chunk) {
		queuedSize += len(chunk)
		require.Less(t, queuedSize, 4*maxQueueSize)
	}
	sender.Send(2, ClassLive, rawMessage("live"))
	require.Equal(t, "live", string(receive(t, receiver.received[ClassLive])))
}

func TestSilentAndStoppedPeersAreReportedAndRedialed(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	sender.Send(2, ClassLive, rawMessage("never read, so the ping behind it gets no answer"))
	receive(t, sender.unreachable)

	replacement := startEndpoint(t, 2, nil)
	sender.peerAddress.Store(replacement.address)
	receiver.Close()
	sender.Send(2, ClassLive, rawMessage("again"))
	require.Equal(t, "again", string(receive(t, replacement.received[ClassLive])))
	replacement.Close()
	receive(t, sender.unreachable)
}

func TestDrainWaitsUntilThePeerHasHandledEveryMessage(t *testing.T) {
	t.Parallel()
	sender, receiver := startPairWithoutTimeouts(t)
	// The ping behind the first message is outstanding when the drain starts.
	sender.Send(2, ClassLive, rawMessage("first"))
	require.Eventually(t, func() bool { return sender.Counters.Writes.Load() > 0 }, testTimeout, time.Millisecond)
	sender.Send(2, ClassLive, rawMessage("last"))
	result := make(chan error, 1)
	go func() { result <- sender.Drain(t.Context()) }()
	for _, expected := range []string{"first", "last"} {
		require.Never(t, func() bool { return len(result) > 0 }, 100*time.Millisecond, time.Millisecond)
		require.Equal(t, expected, string(receive(t, receiver.received[ClassLive])))
	}
	require.NoError(t, receive(t, result))
}

func TestDrainDoesNotWaitForAStoppedPeer(t *testing.T) {
	t.Parallel()
	sender, receiver := startPairWithoutTimeouts(t)
	receiver.Close()
	sender.Send(2, ClassLive, rawMessage("lost"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, sender.Drain(ctx))
}

func TestHandshakeNamesTheMismatch(t *testing.T) {
	t.Parallel()
	receiver := startEndpoint(t, 2, nil)
	for expected, hello := range map[string]handshake{
		`node 1 belongs to cluster "other", node 2 to cluster "test"`: {ClusterID: "other", From: 1, To: 2},
		"dials for node 3 belongs to node 2":                          {ClusterID: "test", From: 1, To: 3},
		"invalid node ID 1 or traffic class 9":                        {ClusterID: "test", From: 1, To: 2, Class: 9},
	} {
		_, _, err := dial(t.Context(), receiver.address, nil, hello, testTimeout)
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, handshake{Version: 1}.validate(&receiver.config), "peer protocol version 1, and the dialed one 3")
}

func TestOnlyPeerCertificatesAreAccepted(t *testing.T) {
	t.Parallel()
	authority := certificatetest.NewAuthority(t)
	files := authority.Issue(certificates.PeerName)
	config, err := certificates.NewPeerConfig(files.Certificate, files.Key, authority.Certificate, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	receiver := startEndpoint(t, 2, config)
	response, err := SendRequest(t.Context(), receiver.address, config, []byte("request"))
	require.NoError(t, err)
	require.Equal(t, "REQUEST", string(response))

	present := func(files certificatetest.Files) *tls.Config {
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		return &tls.Config{ServerName: certificates.PeerName, RootCAs: config.RootCAs, Certificates: []tls.Certificate{certificate}}
	}
	for name, refused := range map[string]*tls.Config{
		"plain TCP":       nil,
		"no certificate":  {ServerName: certificates.PeerName, RootCAs: config.RootCAs},
		"other name":      present(authority.Issue("web.example")),
		"other authority": present(certificatetest.NewAuthority(t).Issue(certificates.PeerName)),
	} {
		_, err := SendRequest(t.Context(), receiver.address, refused, []byte("request"))
		require.Error(t, err, name)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame([]byte("payload")))
	f.Add(append(encodeFrame([]byte("payload"))[:frameHeaderSize], "damaged"...))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = readFrame(bufio.NewReaderSize(bytes.NewReader(data), 16), 1<<10, func(payload []byte) error {
			require.True(t, bytes.HasPrefix(data, encodeFrame(payload)))
			return nil
		})
	})
}

func TestStalledPeersShareOneBudget(t *testing.T) {
	const stalledCount, maxSize, messageSize = 20, 8 << 20, 32 << 10
	sender, healthy := startEndpoint(t, 1, nil), startEndpoint(t, 2, nil)
	addresses := map[uint64]string{2: healthy.address}
	for nodeID := uint64(3); nodeID < 3+stalledCount; nodeID++ {
		addresses[nodeID] = startEndpoint(t, nodeID, nil).address
	}
	sender.budget.maxSize, sender.config.ResolveAddress = maxSize, func(nodeID uint64) string { return addresses[nodeID] }
	message := rawMessage(make([]byte, messageSize))
	for range 500 {
		for nodeID := uint64(3); nodeID < 3+stalledCount; nodeID++ {
			sender.Send(nodeID, ClassBulk, message)
		}
	}
	require.NotZero(t, sender.Counters.DroppedMessages.Load())
	require.LessOrEqual(t, sender.budget.usedSize.Load(), int64(maxSize+2*stalledCount*(minQueueSize+messageSize)))
	for range 100 {
		require.True(t, sender.Send(2, ClassLive, message))
		require.Len(t, receive(t, healthy.received[ClassLive]), messageSize)
	}
}

func TestBulkBytesAreCountedBySender(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	sender, receiver := startPairWithoutTimeouts(t)
	for _, class := range []TrafficClass{ClassLive, ClassBulk} {
		require.True(t, sender.Send(2, class, make(rawMessage, size)))
		receive(t, receiver.received[class])
	}
	require.InDelta(t, size, receiver.GetReceivedBulkSize(1), 2*readBufferSize)
	require.Zero(t, receiver.GetReceivedBulkSize(3))
}

// slowListener reads at most 8 KiB in 10 ms from each connection.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 8<<10)])
}

func TestMessageThatOutlastsThePingTimeoutArrives(t *testing.T) {
	t.Parallel()
	const size = 3 << 20 // at least 3.8 s
	for _, discardsBacklog := range []bool{false, true} {
		t.Run(fmt.Sprint("discardsBacklog=", discardsBacklog), func(t *testing.T) {
			t.Parallel()
			sender, receiver := startPair(t)
			var hasInboundReport, hasOutboundReport atomic.Bool
			sender.config.ObservePartialMessage = func(_ uint64, isInbound bool) { hasOutboundReport.Store(!isInbound) }
			receiver.config.ObservePartialMessage = func(_ uint64, isInbound bool) { hasInboundReport.Store(isInbound) }
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			receiver.Serve(slowListener{listener})
			sender.peerAddress.Store(listener.Addr().String())
			if discardsBacklog {
				sender.EvictionNumber.Store(1)
				require.True(t, sender.Send(2, ClassLive, make(rawMessage, size)))
				receive(t, sender.unreachable)
			}

			// The same eviction discards no second backlog.
			require.True(t, sender.Send(2, ClassLive, make(rawMessage, size)))
			require.Len(t, receive(t, receiver.received[ClassLive]), size)
			require.Empty(t, sender.unreachable)
			require.True(t, hasInboundReport.Load())
			require.True(t, hasOutboundReport.Load())
		})
	}
}

func TestHandshakeTellsUpgradedClustersWithOneIDApart(t *testing.T) {
	validate := func(sender, receiver Upgrade) error {
		hello := handshake{Version: ProtocolVersion, From: 1, To: 2, Upgrade: sender}
		return hello.validate(&Config{NodeID: 2, DescribeUpgrade: func(uint64) Upgrade { return receiver }})
	}
	require.NoError(t, validate(Upgrade{ID: 7}, Upgrade{}), "the receiver has yet to learn the ID")
	require.NoError(t, validate(Upgrade{7, true}, Upgrade{7, true}))
	require.ErrorContains(t, validate(Upgrade{ID: 7}, Upgrade{ID: 9}), "different clusters")
	require.ErrorIs(t, validate(Upgrade{7, true}, Upgrade{}), ErrPredatesUpgrade)
	err := validate(Upgrade{}, Upgrade{7, true})
	require.ErrorContains(t, err, "node 1: its database is from before")
	require.NotErrorIs(t, err, ErrPredatesUpgrade, "the receiver keeps its database")
}
