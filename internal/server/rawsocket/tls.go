package rawsocket

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// maxEncryptedSize bounds the copy that a full socket leaves behind.
	maxEncryptedSize = 32 << 10
	// remainderTimeout closes a connection that does not accept that copy.
	remainderTimeout = 20 * time.Second
)

// scratch holds the data of one TryWrite before and after its encryption.
type scratch struct{ plain, records []byte }

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// tlsTransport is the socket below a tls.Conn, whose writes cannot be partial. For
// TryWrite it collects the records, and sends in the background what the kernel
// does not accept at once.
type tlsTransport struct {
	net.Conn
	reader io.Reader

	mutex  sync.Mutex
	socket Writer
	// capture receives the records during TryWrite, also those that a read provokes.
	capture *scratch
	// isWriting means that a write is running that may block. isIdle signals its end.
	isWriting, isClosed bool
	isIdle              sync.Cond
	// beforeReply is nil unless CallBeforeReply waits.
	beforeReply func()
}

// WrapForTLS returns the connection to pass to tls.Client or tls.Server, so that a
// Writer can write through TLS.
func WrapForTLS(conn net.Conn) net.Conn {
	t := &tlsTransport{}
	t.isIdle.L = &t.mutex
	t.replaceSocket(conn)
	return t
}

// replaceSocket must not overlap another call.
func (t *tlsTransport) replaceSocket(conn net.Conn) {
	t.Conn, t.reader = conn, NewReader(conn)
	t.socket.Open(conn)
}

// WrapListenerForTLS returns the listener to pass to tls.NewListener. It applies WrapForTLS.
func WrapListenerForTLS(listener net.Listener) net.Listener { return wrappingListener{listener} }

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return WrapForTLS(conn), nil
}

// Unwrap returns the connection below the TLS layer of conn, or conn if it has none.
func Unwrap(conn net.Conn) net.Conn {
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		conn = secure.NetConn()
	}
	if transport, isWrapped := conn.(*tlsTransport); isWrapped {
		conn = transport.Conn
	}
	return conn
}

func (t *tlsTransport) Read(buffer []byte) (int, error) { return t.reader.Read(buffer) }

// CallBeforeReply calls callback once, before the next write to conn or its closing. If conn is
// not from WrapForTLS, it calls it at once. callback must not use conn.
func CallBeforeReply(conn net.Conn, callback func()) {
	t, isWrapped := conn.(*tlsTransport)
	if !isWrapped {
		callback()
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.beforeReply = callback; t.isClosed {
		t.runBeforeReply()
	}
}

// runBeforeReply requires the mutex.
func (t *tlsTransport) runBeforeReply() {
	if t.beforeReply != nil {
		t.beforeReply()
		t.beforeReply = nil
	}
}

func (t *tlsTransport) Close() error {
	t.mutex.Lock()
	t.isClosed = true
	t.runBeforeReply()
	t.mutex.Unlock()
	return t.Conn.Close()
}

func (t *tlsTransport) Write(data []byte) (int, error) {
	t.mutex.Lock()
	t.runBeforeReply()
	for t.isWriting {
		t.isIdle.Wait()
	}
	if t.capture != nil {
		defer t.mutex.Unlock()
		t.capture.records = append(t.capture.records, data...)
		return len(data), nil
	}
	t.isWriting = true
	t.mutex.Unlock()
	defer t.endWrite()
	return t.Conn.Write(data)
}

func (t *tlsTransport) endWrite() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWriting = false
	t.isIdle.Broadcast()
}

// tryWrite writes the parts through secure in pieces, until the socket is full.
func (t *tlsTransport) tryWrite(secure *tls.Conn, first, second, third []byte) (writtenSize int) {
	buffers := scratches.Get().(*scratch)
	defer scratches.Put(buffers)
	for parts := [][]byte{first, second, third}; len(parts) > 0 && t.startCapture(buffers); {
		var piece []byte
		piece, parts = buffers.cutPiece(parts)
		size, err := secure.Write(piece)
		t.sendCapture()
		if writtenSize += size; err != nil {
			break // An error is permanent, so the caller's next write has it too.
		}
	}
	return writtenSize
}

// cutPiece removes up to maxEncryptedSize bytes from parts. It copies them only if they span several parts.
func (s *scratch) cutPiece(parts [][]byte) (piece []byte, rest [][]byte) {
	if len(parts[0]) >= maxEncryptedSize {
		piece, parts[0] = parts[0][:maxEncryptedSize], parts[0][maxEncryptedSize:]
		return piece, parts
	}
	for s.plain = s.plain[:0]; len(parts) > 0; parts = parts[1:] {
		size := min(len(parts[0]), maxEncryptedSize-len(s.plain))
		if s.plain, parts[0] = append(s.plain, parts[0][:size]...), parts[0][size:]; len(parts[0]) > 0 {
			break
		}
	}
	return s.plain, parts
}

func (t *tlsTransport) startCapture(buffers *scratch) (isStarted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isWriting {
		t.capture, buffers.records = buffers, buffers.records[:0]
	}
	return !t.isWriting
}

func (t *tlsTransport) sendCapture() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	records := t.capture.records
	t.capture = nil
	if size := t.socket.TryWrite(records, nil, nil); size < len(records) {
		t.isWriting = true
		go t.writeRemainder(bytes.Clone(records[size:]))
	}
}

func (t *tlsTransport) writeRemainder(records []byte) {
	defer t.endWrite()
	_ = t.SetWriteDeadline(time.Now().Add(remainderTimeout)) // The write reports a closed socket.
	if _, err := t.Conn.Write(records); err != nil {
		t.Close()
	}
}
