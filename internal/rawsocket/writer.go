// Package rawsocket reads and writes sockets without informing the Go scheduler.
//
// The calls cannot block. An ordinary system call wakes the scheduler's monitor
// thread, which then polls every 20 µs and may hand the processor to another thread
// during a fan-out. That costs more than the call itself (journal/fan-out.md).
package rawsocket

import (
	"net"
	"syscall"
)

// Writer writes what the kernel accepts at once. Its zero value writes nothing. It
// is not safe for concurrent use, and must not be copied after Open.
type Writer struct {
	raw syscall.RawConn
	// The arguments and the result of sendParts, kept here to avoid allocations.
	parts    [3][]byte
	sentSize int
	sendFunc func(descriptor uintptr)
}

// Open makes w write to conn, if conn is a socket without a layer such as TLS.
func (w *Writer) Open(conn net.Conn) {
	w.raw, w.sendFunc = findRawConn(conn), w.sendParts
}

func findRawConn(conn net.Conn) syscall.RawConn {
	if socket, hasDescriptor := conn.(syscall.Conn); hasDescriptor {
		if raw, err := socket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// TryWrite returns how many bytes of the concatenated parts were written. The caller
// writes the rest through the net.Conn, which also reports any error.
func (w *Writer) TryWrite(first, second, third []byte) int {
	if w.raw == nil {
		return 0
	}
	w.parts, w.sentSize = [...][]byte{first, second, third}, 0
	_ = w.raw.Control(w.sendFunc)
	w.parts = [3][]byte{}
	return w.sentSize
}

func (w *Writer) sendParts(descriptor uintptr) { w.sentSize = sendVector(descriptor, &w.parts) }
