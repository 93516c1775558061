package main

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/harness/ports"
)

const (
	chunkSize           = 8 << 10
	maxQueuedChunkCount = 32
	cutPollInterval     = 10 * time.Millisecond
)

// link is one direction between two nodes, or between a node and all clients.
type link struct {
	// isCut holds back bytes and the end of a connection, as lost packets do.
	isCut          atomic.Bool
	delay          atomic.Int64 // a time.Duration
	bytesPerSecond atomic.Int64 // 0 is unlimited
	// resetCount increases to close the connections whose bytes are held back.
	resetCount atomic.Int64
	// A third of the first blockedCount connections is cut. Later ones pass, so old messages arrive out of order.
	connectionCount, blockedCount atomic.Int64
	transmitMutex                 sync.Mutex // shares bytesPerSecond between connections
}

func (l *link) restore() {
	l.delay.Store(0)
	l.bytesPerSecond.Store(0)
	l.isCut.Store(false)
	l.blockedCount.Store(0)
}

// waitUntilConnected reports false if the connection must close instead. A new connection has number 0.
func (l *link) waitUntilConnected(ctx context.Context, connectionNumber int64) bool {
	resetCount := l.resetCount.Load()
	isBlocked := func() bool {
		blockedCount := l.blockedCount.Load()
		return connectionNumber > 0 && connectionNumber <= blockedCount && (blockedCount-connectionNumber)%3 == 0
	}
	for (l.isCut.Load() || isBlocked()) && ctx.Err() == nil {
		sleep(ctx, cutPollInterval)
	}
	return ctx.Err() == nil && l.resetCount.Load() == resetCount
}

// forwardBytes returns when either connection has ended.
func (l *link) forwardBytes(ctx context.Context, destination, source net.Conn) {
	type chunk struct {
		data        []byte
		arrivalTime time.Time
		isLast      bool
	}
	connectionNumber := l.connectionCount.Add(1)
	chunks := make(chan chunk, maxQueuedChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkSize)
		for isLast := false; !isLast; {
			size, err := source.Read(buffer)
			isLast = err != nil
			select {
			case chunks <- chunk{slices.Clone(buffer[:size]), time.Now().Add(time.Duration(l.delay.Load())), isLast}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for chunk := range chunks {
		time.Sleep(time.Until(chunk.arrivalTime))
		l.transmitMutex.Lock()
		if rate := l.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(len(chunk.data)) * time.Second / time.Duration(rate))
		}
		l.transmitMutex.Unlock()
		if !l.waitUntilConnected(ctx, connectionNumber) {
			return
		}
		if _, err := destination.Write(chunk.data); err != nil || chunk.isLast {
			return
		}
	}
}

// startProxy returns a loopback address that leads to targetAddress until ctx ends.
func startProxy(ctx context.Context, targetAddress string, upstream, downstream *link) (string, error) {
	addresses, err := ports.ReserveAddresses(1)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", addresses[0])
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(ctx, source, targetAddress, upstream, downstream)
		}
	}()
	return addresses[0], nil
}

func forwardConnection(ctx context.Context, source net.Conn, targetAddress string, upstream, downstream *link) {
	defer source.Close()
	if !upstream.waitUntilConnected(ctx, 0) || !downstream.waitUntilConnected(ctx, 0) { // a handshake needs both directions
		return
	}
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		upstream.forwardBytes(ctx, target, source)
		target.Close()
	}()
	downstream.forwardBytes(ctx, source, target)
}

// interceptLinks adds the flags that put the nodes behind one proxy for each peer and one for the clients.
func (c *cluster) interceptLinks(ctx context.Context) error {
	clientIndex := len(c.Nodes)
	for range clientIndex + 1 {
		c.links = append(c.links, make([]link, clientIndex+1))
	}
	for source, node := range c.Nodes {
		var dialedPeers []string
		for target, peer := range strings.Split(node.getFlag("--peers"), ",") {
			if target == source {
				continue
			}
			nodeID, peerAddress, _ := strings.Cut(peer, "=")
			address, err := startProxy(ctx, peerAddress, &c.links[source][target], &c.links[target][source])
			if err != nil {
				return err
			}
			dialedPeers = append(dialedPeers, nodeID+"="+address)
		}
		address, err := startProxy(ctx, node.getFlag("--listen"), &c.links[clientIndex][source], &c.links[source][clientIndex])
		if err != nil {
			return err
		}
		c.urls[source] = strings.Replace(node.URL, node.getFlag("--listen"), address, 1)
		node.setFlag("--peer-dial", strings.Join(dialedPeers, ","))
		node.setFlag("--advertise-url", c.urls[source])
	}
	return nil
}
