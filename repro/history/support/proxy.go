package main

// A TCP proxy on every link, and the network faults.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// link holds the faults of some connections. Direction 0 leads to the target, and direction 1 back.
type link struct {
	isBlocked                            [2]atomic.Bool
	baseDelayMs, delayMs, bytesPerSecond atomic.Int64
	bandwidthMutex                       [2]sync.Mutex
	connections                          sync.Map
	blockedConnections                   sync.Map // The keys are the sockets to which nothing is written.
}

// readPeerHandshake returns the peer address of the dialing node, and the bytes that it has read.
func readPeerHandshake(connection net.Conn) (address string, frame []byte) {
	frame = make([]byte, 8)
	if _, err := io.ReadFull(connection, frame); err != nil {
		return "", nil
	}
	payload := make([]byte, min(binary.BigEndian.Uint32(frame), 1<<20))
	count, _ := io.ReadFull(connection, payload)
	var handshake struct{ Address string }
	_ = json.Unmarshal(payload, &handshake) // The target refuses a malformed handshake.
	return handshake.Address, append(frame, payload[:count]...)
}

// startProxy forwards connections. selectLink also returns the bytes that it has read.
func startProxy(address, target string, selectLink func(net.Conn) (*link, []byte)) net.Listener {
	listener, err := net.Listen("tcp", address)
	exitOnError(err)
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				outgoing, err := net.DialTimeout("tcp", target, 2*time.Second)
				if err != nil {
					incoming.Close()
					return
				}
				l, prefix := selectLink(incoming)
				l.connections.Store(incoming, outgoing)
				defer l.connections.Delete(incoming)
				go l.copyBytes(0, io.MultiReader(strings.NewReader(string(prefix)), incoming), outgoing)
				l.copyBytes(1, outgoing, incoming)
			}()
		}
	}()
	return listener
}

// copyBytes holds the bytes of a blocked direction and delivers them late, also after the sender has closed.
func (l *link) copyBytes(direction int, source io.Reader, target net.Conn) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 256)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 32<<10)
		for {
			count, err := source.Read(buffer)
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(time.Duration(l.baseDelayMs.Load()+l.delayMs.Load()) * time.Millisecond)}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		for l.isBlocked[direction].Load() || l.isConnectionBlocked(target) {
			time.Sleep(20 * time.Millisecond)
		}
		if rate := l.bytesPerSecond.Load(); rate > 0 {
			l.bandwidthMutex[direction].Lock()
			time.Sleep(time.Duration(len(next.data)) * time.Second / time.Duration(rate))
			l.bandwidthMutex[direction].Unlock()
		}
		_, _ = target.Write(next.data) // The opposite direction detects a closed target.
	}
	target.Close()
}

func (l *link) isConnectionBlocked(target net.Conn) bool {
	_, isBlocked := l.blockedConnections.Load(target)
	return isBlocked
}

// blockSomeConnections blocks each open connection with a probability of 1/3. New connections pass.
func (l *link) blockSomeConnections() {
	l.connections.Range(func(incoming, outgoing any) bool {
		if rand.IntN(3) == 0 {
			l.blockedConnections.Store(outgoing, true)
			l.blockedConnections.Store(chooseItem(incoming, outgoing), true)
		}
		return true
	})
}

func (l *link) closeConnections() {
	l.connections.Range(func(incoming, outgoing any) bool {
		incoming.(net.Conn).Close()
		outgoing.(net.Conn).Close()
		return true
	})
}

// listPeerLinks returns the links of n. Those at even indexes carry the connections that n has dialed.
func (r *run) listPeerLinks(n *node) (links []*link) {
	for _, index := range rand.Perm(len(r.nodes)) {
		if other := r.nodes[index]; other != n {
			links = append(links, other.peerLinks[n.number], n.peerLinks[other.number])
		}
	}
	return links
}

func (r *run) injectNetworkFault(ctx context.Context, name string) {
	r.networkMutex.Lock()
	defer r.networkMutex.Unlock()
	n, startTime := chooseItem(r.listMembers()...), getTime()
	links := r.listPeerLinks(n)
	switch {
	case name == "cut-link":
		links = links[:2]
	case name == "split":
		links = nil
		sides := rand.Perm(len(r.nodes))
		for _, source := range r.nodes {
			for _, target := range r.nodes {
				if sides[source.number-1]%2 != sides[target.number-1]%2 {
					links = append(links, target.peerLinks[source.number])
				}
			}
		}
	case strings.HasPrefix(name, "client-"):
		links = []*link{n.clientLink}
	}
	direction, delayMs, bytesPerSecond := rand.IntN(2), chooseItem[int64](10, 50, 250), chooseItem[int64](30e3, 200e3, 2e6)
	for index, l := range links {
		switch strings.TrimPrefix(name, "client-") {
		case "isolate", "cut-link", "split":
			l.isBlocked[0].Store(true)
			l.isBlocked[1].Store(true)
		case "one-way":
			l.isBlocked[(direction+index)%2].Store(true)
		case "block-connections":
			l.blockSomeConnections()
		case "delay":
			l.delayMs.Store(delayMs)
		case "throttle":
			l.bytesPerSecond.Store(bytesPerSecond)
		case "reset":
			l.closeConnections()
		}
	}
	if name == "block-connections" {
		sleepRandomly(ctx, 3000, 4000) // The sender replaces a connection after 3 s, so the held messages arrive out of order.
	}
	if !strings.HasSuffix(name, "reset") {
		sleepRandomly(ctx, 100, chooseItem(1000, 3000, 9000))
	}
	r.faults.writeEntry(Entry{Kind: "fault", Source: "network " + name, Node: n.number, StartTime: startTime})
	discardsBytes := rand.IntN(2) == 0
	for _, l := range links {
		if discardsBytes {
			l.closeConnections()
		}
		l.isBlocked[0].Store(false)
		l.isBlocked[1].Store(false)
		l.blockedConnections.Clear()
		l.delayMs.Store(0)
		l.bytesPerSecond.Store(0)
	}
}
