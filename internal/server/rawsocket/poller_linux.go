package rawsocket

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxPolledCount = 128

// Poller waits for input on sockets that have no goroutine. The stacks of thousands of idle
// readers would be 40% of each garbage collection (journal/cost-per-event.md). It is safe for
// concurrent use, and a nil Poller suspends nothing.
type Poller struct {
	descriptor int
	file       *os.File
	workers    workerPool

	mutex   sync.Mutex
	waiters map[int32]*Waiter // by descriptor; nil after Close
}

// Waiter is the state of one socket. Poller.mutex guards its unexported fields.
type Waiter struct {
	// Resume is called on another goroutine, once for each Suspend. It may block.
	Resume func(isTimeout bool)

	raw         syscall.RawConn
	descriptor  int32
	isSuspended bool
	deadline    time.Time
}

// NewPoller returns nil if the system has no means for it. A timeout is up to resolution late.
func NewPoller(resolution time.Duration) *Poller {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	// The runtime polls a file that does not block, so no thread waits for this one.
	err = unix.SetNonblock(descriptor, true)
	p := &Poller{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll"), waiters: map[int32]*Waiter{}}
	raw, rawErr := p.file.SyscallConn()
	if errors.Join(err, rawErr, p.file.SetReadDeadline(time.Now().Add(resolution))) != nil {
		p.file.Close()
		return nil
	}
	go p.run(raw, resolution)
	return p
}

// Close resumes all waiters as if their deadlines had passed.
func (p *Poller) Close() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	for _, waiter := range p.waiters {
		p.resume(waiter, true)
	}
	p.waiters = nil
	p.mutex.Unlock()
	p.file.Close()
	p.workers.close()
}

// Suspend reports whether waiter will be resumed: when conn's socket has input or an error, at
// deadline, or by Wake. The layers above the socket must have no input, and Wake must follow closing conn.
func (p *Poller) Suspend(waiter *Waiter, conn net.Conn, deadline time.Time) bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	operation := unix.EPOLL_CTL_MOD
	if waiter.raw == nil {
		waiter.raw, operation = findRawConn(Unwrap(conn)), unix.EPOLL_CTL_ADD
	}
	if waiter.raw == nil || p.waiters == nil {
		return false
	}
	// After an error, the caller reads as if it had no Poller.
	_ = waiter.raw.Control(func(descriptor uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(descriptor)}
		if unix.EpollCtl(p.descriptor, operation, int(descriptor), &event) == nil {
			waiter.descriptor, waiter.isSuspended, waiter.deadline = event.Fd, true, deadline
			p.waiters[event.Fd] = waiter
		}
	})
	return waiter.isSuspended
}

// Wake resumes waiter if it is suspended. It does not block.
func (p *Poller) Wake(waiter *Waiter) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.resume(waiter, false)
	}
}

// resume requires p.mutex.
func (p *Poller) resume(waiter *Waiter, isTimeout bool) {
	if waiter == nil || !waiter.isSuspended {
		return
	}
	// Another socket may have the descriptor of a closed one already.
	if waiter.isSuspended = false; p.waiters[waiter.descriptor] == waiter {
		delete(p.waiters, waiter.descriptor)
	}
	p.workers.start(func() { waiter.Resume(isTimeout) })
}

func (p *Poller) run(raw syscall.RawConn, resolution time.Duration) {
	var events [maxPolledCount]unix.EpollEvent
	resumeReady := func(descriptor uintptr) (isDone bool) {
		for {
			count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events)), maxPolledCount, 0, 0, 0)
			if errno != 0 {
				return errno == unix.EINTR
			}
			p.mutex.Lock()
			for _, event := range events[:count] {
				p.resume(p.waiters[event.Fd], false)
			}
			if p.mutex.Unlock(); count < maxPolledCount {
				return false
			}
		}
	}
	for {
		if err := raw.Read(resumeReady); errors.Is(err, os.ErrDeadlineExceeded) {
			p.resumeExpired(time.Now())
			_ = p.file.SetReadDeadline(time.Now().Add(resolution)) // The next read reports a closed file.
		} else if err != nil {
			return
		}
	}
}

func (p *Poller) resumeExpired(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, waiter := range p.waiters {
		if !now.Before(waiter.deadline) {
			p.resume(waiter, true)
		}
	}
}
