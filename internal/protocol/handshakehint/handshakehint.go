// Package handshakehint lets a node order the TLS handshakes of a failover by need, before it pays for them.
//
// A Welcome has a hint, which names the store to the cluster's nodes and is random bytes to everyone else. The
// device offers it once, as an ALPN protocol that no server selects. If it has an event to push before the
// node has answered, it also sends a change_cipher_spec record, which TLS 1.3 ignores (RFC 8446, section 5).
// A hint grants no right: the handshake and the check of the token are the same with and without it.
package handshakehint

import (
	"encoding/base64"
	"net"
	"strings"
	"sync"
)

// Size is the length of a hint in bytes.
const Size = 16

// PushSignal is the record that announces a push.
const PushSignal = "\x14\x03\x03\x00\x01\x01"

const protocolPrefix = "lineal-hint/"

// Find returns the hint among the ALPN protocols of a ClientHello.
func Find(protocols []string) (hint [Size]byte, isFound bool) {
	for _, protocol := range protocols {
		if text, hasPrefix := strings.CutPrefix(protocol, protocolPrefix); hasPrefix {
			if data, err := base64.RawURLEncoding.DecodeString(text); err == nil && len(data) == Size {
				return [Size]byte(data), true
			}
		}
	}
	return hint, false
}

// Dial is one connection attempt with a hint. A nil Dial has none. It is safe for concurrent use.
type Dial struct {
	hint [Size]byte

	// mutex is held during the first two writes and the signal, so that they do not interleave.
	mutex sync.Mutex
	// waiting is the connection between its ClientHello and its next write, until the signal.
	waiting net.Conn
	hasPush bool
}

// NewDial returns nil unless hint is valid. It must be from a connection with TLS 1.3.
func NewDial(hint []byte) *Dial {
	if len(hint) != Size {
		return nil
	}
	return &Dial{hint: [Size]byte(hint)}
}

// ListProtocols returns the value of tls.Config.NextProtos.
func (d *Dial) ListProtocols() []string {
	if d == nil {
		return nil
	}
	return []string{"http/1.1", protocolPrefix + base64.RawURLEncoding.EncodeToString(d.hint[:])}
}

// Wrap returns the connection to pass to tls.Client.
func (d *Dial) Wrap(conn net.Conn) net.Conn {
	if d == nil {
		return conn
	}
	return &signalingConn{Conn: conn, dial: d}
}

// AnnouncePush may block like a write. It has no effect after the device's second flight.
func (d *Dial) AnnouncePush() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasPush = true
	d.sendSignal()
}

// sendSignal requires the mutex.
func (d *Dial) sendSignal() {
	if d.hasPush && d.waiting != nil {
		_, _ = d.waiting.Write([]byte(PushSignal)) // The handshake reports a broken connection.
		d.waiting = nil
	}
}

type signalingConn struct {
	net.Conn
	// dial is nil after the second write. tls.Conn serializes the writes.
	dial       *Dial
	hasWritten bool
}

func (c *signalingConn) Write(data []byte) (int, error) {
	d := c.dial
	if d == nil {
		return c.Conn.Write(data)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	size, err := c.Conn.Write(data)
	if !c.hasWritten {
		c.hasWritten, d.waiting = true, c.Conn
		d.sendSignal()
	} else {
		c.dial, d.waiting = nil, nil
	}
	return size, err
}
