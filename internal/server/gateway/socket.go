package gateway

import (
	"encoding/binary"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

const (
	// writeTimeout ends a connection that accepts no data for this long.
	writeTimeout = 20 * time.Second
	// closeTimeout is how long a closing connection may take to read its last messages.
	closeTimeout = 3 * time.Second
	// A peer that provokes replies without reading them is disconnected at these limits.
	maxQueuedSize       = 48 << 20
	maxQueuedChunkCount = 1 << 14
	writeBufferSize     = 32 << 10

	// The first byte of an unfragmented WebSocket frame (RFC 6455, section 5.2).
	binaryFrame = 0x82
	closeFrame  = 0x88
)

var writeBuffers = sync.Pool{New: func() any { return new([writeBufferSize]byte) }}

// socket is a net.Conn whose writes never block. What the kernel does not accept
// at once is queued by reference and written by a goroutine that exists only
// meanwhile.
type socket struct {
	net.Conn
	owner      *connection
	queuedSize atomic.Int64

	// The fields that each write uses are adjacent.
	mutex     sync.Mutex
	isWriting bool // the goroutine is running
	// isFinished discards further writes. isClosing also closes Conn once the queue is empty.
	isFinished, isClosing bool
	// header is kept here to avoid an allocation.
	header [10]byte
	direct rawsocket.Writer
	queue  [][]byte
	// buffers holds the memory of each part of queue, which is charged to storeID.
	buffers []*memory.Buffer
	storeID string
}

func (s *socket) open(conn net.Conn, owner *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Conn, s.owner = conn, owner
	// Only abortLocked closes conn, and no write follows it.
	s.direct.OpenExclusive(conn)
	// Heartbeats make TCP's keep-alives redundant.
	rawsocket.DisableKeepAlive(conn)
	if s.isFinished {
		conn.Close()
	}
}

// Prefetch implements delivery.Sink.
func (c *connection) Prefetch() { c.socket.direct.Prefetch() }

// setStoreID may be called only by the connection's reader.
func (s *socket) setStoreID(storeID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.storeID = storeID
}

// Write queues a copy of data. The WebSocket library calls it with a whole
// handshake response or control frame.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.write(data, nil, nil)
	return len(data), nil
}

// sendFrame sends prefix and suffix as one WebSocket frame, and may retain them.
func (s *socket) sendFrame(firstByte byte, prefix, suffix []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	header := append(s.header[:0], firstByte)
	switch size := len(prefix) + len(suffix); {
	case size < 126:
		header = append(header, byte(size))
	case size <= math.MaxUint16:
		header = binary.BigEndian.AppendUint16(append(header, 126), uint16(size))
	default:
		header = binary.BigEndian.AppendUint64(append(header, 127), uint64(size))
	}
	s.write(header, prefix, suffix)
	s.isFinished = s.isFinished || firstByte == closeFrame
}

// write copies header if it has to queue it, and retains the other parts.
func (s *socket) write(header, prefix, suffix []byte) {
	if s.Conn == nil {
		s.isFinished = true // open closes the connection
	}
	if s.isFinished {
		return
	}
	writtenSize := 0
	if !s.isWriting {
		writtenSize = s.direct.TryWrite(header, prefix, suffix)
	}
	if writtenSize == len(header)+len(prefix)+len(suffix) {
		return
	}
	// A live connection gets one frame beyond its store's share, which many stores could multiply.
	g := s.owner.gateway
	lacksMemory := len(prefix)+len(suffix) > smallEnvelopeSize && g.config.Memory.IsExhausted()
	if s.queuedSize.Load() > maxQueuedSize || len(s.queue) > maxQueuedChunkCount || lacksMemory {
		s.abortLocked()
		return
	}
	for _, whole := range [...][]byte{append([]byte(nil), header...), prefix, suffix} {
		skipSize := min(writtenSize, len(whole))
		writtenSize -= skipSize
		if part := whole[skipSize:]; len(part) > 0 {
			s.queue, s.buffers = append(s.queue, part), append(s.buffers, g.memory.unsent.RetainSlice(s.storeID, whole))
			s.addQueuedSize(len(part))
		}
	}
	if !s.isWriting {
		s.isWriting = true
		go s.runWriter()
	}
}

func (s *socket) addQueuedSize(size int) {
	s.queuedSize.Add(int64(size))
	s.owner.gateway.queuedSize.Add(int64(size))
}

func (s *socket) releaseDequeuedBuffers() {
	for len(s.buffers) > len(s.queue) {
		s.buffers[0].Release()
		s.buffers[0], s.buffers = nil, s.buffers[1:]
	}
}

func (s *socket) runWriter() {
	buffer := writeBuffers.Get().(*[writeBufferSize]byte)
	defer writeBuffers.Put(buffer)
	for {
		size := s.fillBuffer(buffer[:])
		if size == 0 {
			s.owner.wakeCatchUp()
			return
		}
		_ = s.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := s.Conn.Write(buffer[:size]); err != nil {
			s.abort()
		}
		s.addQueuedSize(-size)
	}
}

// fillBuffer moves the front of the queue to buffer. If it returns 0, the writer must end.
func (s *socket) fillBuffer(buffer []byte) (size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size, _ = (*net.Buffers)(&s.queue).Read(buffer)
	s.releaseDequeuedBuffers()
	if size == 0 {
		s.queue, s.buffers, s.isWriting = nil, nil, false
		if s.isClosing {
			s.abortLocked()
		}
	}
	return size
}

// Close closes the connection after the queued data, or after closeTimeout.
func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !s.isWriting:
		s.abortLocked()
	case !s.isClosing:
		s.isFinished, s.isClosing = true, true
		time.AfterFunc(closeTimeout, s.abort)
	}
	return nil
}

// abort closes the connection and discards the queued data.
func (s *socket) abort() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.abortLocked()
}

func (s *socket) abortLocked() {
	for _, part := range s.queue {
		s.addQueuedSize(-len(part))
	}
	s.queue, s.isFinished = nil, true
	s.releaseDequeuedBuffers()
	if s.Conn != nil {
		rawsocket.Unwrap(s.Conn).Close() // closing a TLS connection would write, and might block
	}
}
