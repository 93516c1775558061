package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
)

type reader struct {
	raw syscall.RawConn
	// The argument and the results of tryRead, kept here to avoid allocations.
	buffer   []byte
	size     int
	errno    syscall.Errno
	readFunc func(descriptor uintptr) bool
}

// NewReader returns a reader of conn, which honors its read deadline. It is conn
// itself unless that is a socket without a layer such as TLS. It is not safe for
// concurrent use.
func NewReader(conn net.Conn) io.Reader {
	r := &reader{raw: findRawConn(conn)}
	if r.raw == nil {
		return conn
	}
	r.readFunc = r.tryRead
	return r
}

func (r *reader) Read(buffer []byte) (int, error) {
	r.buffer = buffer
	err := r.raw.Read(r.readFunc)
	r.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.size == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return r.size, nil
}

func (r *reader) tryRead(descriptor uintptr) (isDone bool) {
	for r.errno = syscall.EINTR; r.errno == syscall.EINTR; {
		r.size, r.errno = receive(descriptor, r.buffer)
	}
	return r.errno != syscall.EAGAIN
}
