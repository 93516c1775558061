package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// A smaller read uses a shared buffer of readAheadSize, so that a waiting reader needs no large one.
const readAheadSize = 4 << 10

var readAheadBuffers = sync.Pool{New: func() any { return new([readAheadSize]byte) }}

type reader struct {
	// unread is the rest of readAhead, which is nil if that is empty.
	readAhead *[readAheadSize]byte
	unread    []byte

	raw syscall.RawConn
	// recorder is nil unless the connection is a Socket.
	recorder readRecorder
	// The argument and the results of tryRead, kept here to avoid allocations.
	buffer   []byte
	size     int
	errno    syscall.Errno
	readFunc func(descriptor uintptr) bool
}

type readRecorder interface{ recordRead(isDrained bool) }

// NewReader returns a reader of conn, which honors its read deadline. It is conn
// itself unless that is a socket without a layer such as TLS. It is not safe for
// concurrent use.
func NewReader(conn net.Conn) io.Reader {
	r := &reader{raw: findRawConn(conn)}
	if r.raw == nil {
		return conn
	}
	r.readFunc = r.tryRead
	r.recorder, _ = conn.(readRecorder)
	return r
}

func (r *reader) Read(buffer []byte) (int, error) {
	if r.readAhead != nil {
		return r.copyUnread(buffer), nil
	}
	r.buffer = buffer
	err := r.raw.Read(r.readFunc)
	r.buffer = nil
	return getReadResult(r.size, len(buffer), r.errno, err)
}

func getReadResult(size, bufferSize int, errno syscall.Errno, err error) (int, error) {
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case size == 0 && bufferSize > 0:
		return 0, io.EOF
	}
	return size, nil
}

func (r *reader) tryRead(descriptor uintptr) (isDone bool) {
	target := r.buffer
	if len(target) < readAheadSize {
		r.readAhead = readAheadBuffers.Get().(*[readAheadSize]byte)
		target = r.readAhead[:]
	}
	for r.errno = syscall.EINTR; r.errno == syscall.EINTR; {
		r.size, r.errno = receive(descriptor, target)
	}
	if r.recorder != nil {
		r.recorder.recordRead(r.size > 0 && r.size < len(target))
	}
	if r.readAhead != nil {
		r.unread = target[:max(r.size, 0)]
		r.size = r.copyUnread(r.buffer)
	}
	return r.errno != syscall.EAGAIN
}

func (r *reader) copyUnread(buffer []byte) int {
	size := copy(buffer, r.unread)
	if r.unread = r.unread[size:]; len(r.unread) == 0 {
		readAheadBuffers.Put(r.readAhead)
		r.readAhead, r.unread = nil, nil
	}
	return size
}
