//go:build amd64 || arm64

package rawsocket

import (
	"bufio"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// errNoInput is a timeout, because crypto/tls and bufio continue after one.
var errNoInput = os.ErrDeadlineExceeded

// Socket is a connection of a Poller. It needs no goroutine while it has no input. A read or
// write that has to wait is woken at once, whether or not the Poller is periodic.
type Socket struct {
	// mutex is held during system calls, none of which blocks, so that no call sees a reused descriptor.
	mutex      sync.Mutex
	descriptor int
	isClosed   bool
	// isServing means that a goroutine reads, or that no handler may run. hasNewInput makes it look again.
	isServing, hasNewInput bool
	// isPeeking makes a read fail instead of waiting.
	isPeeking bool
	// isDrained means that a read has emptied the socket since its latest event, so that a peek needs no system call.
	// Any later input causes an event, but the end of the stream may have shared one with the data: see hasEnded.
	isDrained, hasEnded     bool
	isUrgent, isInUrgentSet bool
	handle                  func() (isOpen bool)
	reader, writer          waiter

	poller *Poller
	// As net.Addr, these would be four more objects for the garbage collector to mark.
	localAddress, remoteAddress netip.AddrPort
	onClose                     func()
}

// waiter is the state of one direction.
type waiter struct {
	deadline time.Time
	// signal is not nil while a goroutine waits for it to be closed.
	signal chan struct{}
}

func (w *waiter) wake() {
	if w.signal != nil {
		close(w.signal)
		w.signal = nil
	}
}

// Serve runs handle now, and whenever s has input or is closed, until it returns false. The calls
// do not overlap, and may block. handle must read until HasInput is false. Nothing else may read any more.
func (s *Socket) Serve(handle func() (isOpen bool)) {
	s.handle = handle
	s.runHandler()
}

// HasInput reports whether reader, which reads s directly or through TLS, has data or an error. It does not wait.
func (s *Socket) HasInput(reader *bufio.Reader) bool {
	s.isPeeking = true
	_, err := reader.Peek(1)
	s.isPeeking = false
	return !errors.Is(err, errNoInput)
}

// SetUrgent chooses whether the input of s is handled without waiting for Poller.Poll.
func (s *Socket) SetUrgent(isUrgent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isUrgent != s.isUrgent {
		s.isUrgent = isUrgent
		_ = s.requestEvents() // Poll finds the input too.
	}
}

func (s *Socket) runHandler() {
	for s.handle() && !s.stopServing() {
	}
}

// stopServing reports false if the handler must run again.
func (s *Socket) stopServing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isServing, s.hasNewInput = s.hasNewInput, false; !s.isServing && s.isUrgent {
		_ = s.requestEvents() // Poll finds the input too.
	}
	return !s.isServing
}

// handleEvent reports whether the caller must call runHandler.
func (s *Socket) handleEvent(events uint32, isFromUrgentSet bool) (mustServe bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if events&inputEvents != 0 {
		s.isDrained, s.hasEnded = false, s.hasEnded || events&inputEvents&^unix.EPOLLIN != 0
		mustServe = s.recordInput()
	}
	if events&^(unix.EPOLLIN|unix.EPOLLRDHUP) != 0 {
		s.writer.wake()
	}
	// The event has disabled the socket in that set, for the other direction too.
	if isFromUrgentSet && s.requestEvents() != nil {
		s.reader.wake()
		s.writer.wake()
	}
	return mustServe
}

// recordInput requires the mutex.
func (s *Socket) recordInput() (mustServe bool) {
	s.reader.wake()
	mustServe, s.hasNewInput, s.isServing = !s.isServing, s.isServing, true
	return mustServe
}

// requestEvents requires the mutex.
func (s *Socket) requestEvents() error {
	var events uint32
	if s.reader.signal != nil || s.isUrgent && !s.isServing {
		events |= inputEvents
	}
	if s.writer.signal != nil {
		events |= unix.EPOLLOUT
	}
	if events == 0 || s.isClosed {
		return nil
	}
	operation := unix.EPOLL_CTL_ADD
	if s.isInUrgentSet {
		operation = unix.EPOLL_CTL_MOD
	}
	err := s.poller.requestEvent(operation, s.descriptor, events)
	s.isInUrgentSet = s.isInUrgentSet || err == nil
	return err
}

// callWhenReady repeats call until it returns true, and waits for the direction of w in between.
func (s *Socket) callWhenReady(w *waiter, call func(descriptor uintptr) (isDone bool)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// HasInput ignores the deadline, whose error it would take for a lack of input.
	for isPeeking := w == &s.reader && s.isPeeking; ; {
		switch {
		case s.isClosed:
			return net.ErrClosed
		case !isPeeking && !w.deadline.IsZero() && !time.Now().Before(w.deadline):
			return os.ErrDeadlineExceeded
		case isPeeking && s.isDrained && !s.hasEnded:
			return errNoInput
		case call(uintptr(s.descriptor)):
			return nil
		case isPeeking:
			return errNoInput
		}
		if w.signal == nil {
			w.signal = make(chan struct{})
		}
		if err := s.requestEvents(); err != nil {
			return err
		}
		signal, timeout := w.signal, (<-chan time.Time)(nil)
		if !w.deadline.IsZero() {
			timeout = time.After(time.Until(w.deadline))
		}
		s.mutex.Unlock()
		select {
		case <-signal:
		case <-timeout:
		}
		s.mutex.Lock()
	}
}

// Read implements net.Conn. NewReader saves its allocations.
func (s *Socket) Read(buffer []byte) (size int, err error) {
	var errno unix.Errno
	err = s.callWhenReady(&s.reader, func(descriptor uintptr) bool {
		size, errno = receive(descriptor, buffer)
		return errno != unix.EAGAIN
	})
	return getReadResult(size, len(buffer), errno, err)
}

// Write implements net.Conn. Calls must not overlap.
func (s *Socket) Write(data []byte) (writtenSize int, err error) {
	var errno unix.Errno
	err = s.callWhenReady(&s.writer, func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && writtenSize < len(data); {
			var size int
			size, errno = sendVector(descriptor, &[...][]byte{data[writtenSize:], nil, nil})
			writtenSize += size
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenSize, err
}

// recordRead is called within callWhenReady.
func (s *Socket) recordRead(isDrained bool) { s.isDrained = isDrained }

func (s *Socket) sendVector(parts *[3][]byte) (size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		size, _ = sendVector(uintptr(s.descriptor), parts)
	}
	return size
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	s.poller.removeSocket(s.descriptor)
	err := unix.Close(s.descriptor)
	s.onClose()
	if s.writer.wake(); s.recordInput() {
		go s.runHandler()
	}
	return os.NewSyscallError("close", err)
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(s.localAddress) }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.remoteAddress) }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn. It does not start the handler.
func (s *Socket) SetReadDeadline(deadline time.Time) error { return s.setDeadline(&s.reader, deadline) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadline(&s.writer, deadline)
}

func (s *Socket) setDeadline(w *waiter, deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	w.deadline = deadline
	w.wake()
	return nil
}

// SyscallConn implements syscall.Conn.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return (*rawSocket)(s), nil }

// rawSocket implements syscall.RawConn. The functions that it calls must not block.
type rawSocket Socket

func (r *rawSocket) Control(call func(descriptor uintptr)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return net.ErrClosed
	}
	call(uintptr(r.descriptor))
	return nil
}

func (r *rawSocket) Read(call func(descriptor uintptr) (isDone bool)) error {
	return (*Socket)(r).callWhenReady(&r.reader, call)
}

func (r *rawSocket) Write(call func(descriptor uintptr) (isDone bool)) error {
	return (*Socket)(r).callWhenReady(&r.writer, call)
}
