// Package rawsocket reads and writes sockets without informing the Go scheduler.
//
// The calls cannot block. An ordinary system call wakes the scheduler's monitor
// thread, which then polls every 20 µs and may hand the processor to another thread
// during a fan-out. That costs more than the call itself (journal/fan-out.md).
package rawsocket

import (
	"crypto/tls"
	"net"
	"runtime"
	"syscall"
)

// Writer writes what the kernel accepts at once. Its zero value writes nothing. It
// is not safe for concurrent use, and must not be copied after Open.
type Writer struct {
	// descriptor is valid if isExclusive.
	descriptor  uintptr
	isExclusive bool
	raw         syscall.RawConn
	// secure is set instead of raw if its transport is a tlsTransport.
	secure *tls.Conn
	state  writeState
	// sender, if not nil, saves the indirections of raw.
	sender vectorSender
	// The arguments and the result of sendParts, kept here to avoid allocations.
	parts    [3][]byte
	sentSize int
	sendFunc func(descriptor uintptr)
}

// vectorSender is a Socket.
type vectorSender interface{ sendVector(parts *[3][]byte) int }

// Open makes w write to conn, if conn is a socket, or a tls.Conn above WrapForTLS
// that has completed its handshake. TryWrite must not overlap a write to conn.
func (w *Writer) Open(conn net.Conn) {
	if secure, isTLS := conn.(*tls.Conn); !isTLS {
		w.raw, w.sendFunc = findRawConn(conn), w.sendParts
		w.sender, _ = conn.(vectorSender)
	} else if transport, isWrapped := secure.NetConn().(*tlsTransport); isWrapped {
		w.secure, w.state = secure, locateWriteState(secure, transport)
	}
}

// OpenExclusive is Open for a caller that never overlaps or follows the closing of conn with
// TryWrite. That saves three cache misses in each call, for the descriptor's reference count.
func (w *Writer) OpenExclusive(conn net.Conn) {
	if w.Open(conn); w.raw != nil {
		w.isExclusive = w.raw.Control(func(descriptor uintptr) { w.descriptor = descriptor }) == nil
	}
}

func findRawConn(conn net.Conn) syscall.RawConn {
	// Sockets on Windows use overlapped I/O, so a direct call would block.
	if socket, hasDescriptor := conn.(syscall.Conn); hasDescriptor && runtime.GOOS != "windows" {
		if raw, err := socket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// TryWrite returns how many bytes of the concatenated parts were written. The caller
// writes the rest through the net.Conn, which also reports any error.
func (w *Writer) TryWrite(first, second, third []byte) int {
	if w.isExclusive {
		size, _ := sendVector(w.descriptor, &[...][]byte{first, second, third})
		return size
	}
	if w.secure != nil {
		return w.secure.NetConn().(*tlsTransport).tryWrite(w.secure, first, second, third)
	}
	if w.raw == nil {
		return 0
	}
	w.parts, w.sentSize = [...][]byte{first, second, third}, 0
	if w.sender != nil {
		w.sentSize = w.sender.sendVector(&w.parts)
	} else {
		_ = w.raw.Control(w.sendFunc)
	}
	w.parts = [3][]byte{}
	return w.sentSize
}

func (w *Writer) sendParts(descriptor uintptr) { w.sentSize, _ = sendVector(descriptor, &w.parts) }
