//go:build amd64 || arm64

package rawsocket

import (
	"crypto/tls"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 512
	inputEvents   = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// Poller owns sockets that the Go runtime does not watch, so that their input wakes no thread.
//
// Every socket is in the epoll set periodic, which Poll reads. The runtime watches only the set urgent.
// That holds the sockets for which a goroutine waits, those of Socket.SetUrgent and, unless the Poller
// is periodic, the set periodic itself. A Poller is safe for concurrent use.
type Poller struct {
	observeRead func(duration time.Duration)

	// mutex is taken after that of a Socket.
	mutex sync.RWMutex
	// The descriptors are valid while urgentFile is not nil.
	periodic, urgent     int
	urgentFile           *os.File
	isPeriodic, isClosed bool
	sockets              []*Socket // by descriptor
}

// NewPoller returns a Poller that is not periodic. observeRead gets the duration of each call of a handler. Close must follow.
func NewPoller(observeRead func(duration time.Duration)) *Poller {
	return &Poller{observeRead: observeRead}
}

// open creates the sets for the first socket. It requires the mutex.
func (p *Poller) open() {
	periodic, periodicErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	urgent, urgentErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if periodicErr != nil || urgentErr != nil || unix.SetNonblock(urgent, true) != nil ||
		!p.isPeriodic && controlSet(urgent, unix.EPOLL_CTL_ADD, periodic, unix.EPOLLIN) != nil {
		_, _ = unix.Close(periodic), unix.Close(urgent)
		return
	}
	p.periodic, p.urgent, p.urgentFile = periodic, urgent, os.NewFile(uintptr(urgent), "epoll")
	raw, _ := p.urgentFile.SyscallConn() // It fails only for a nil file.
	go func() {
		events := make([]unix.EpollEvent, maxEventCount)
		// The read ends with Close.
		_ = raw.Read(func(uintptr) bool {
			p.startBatch(p.collectSockets(&p.urgent, events, nil))
			return false
		})
	}()
}

// Close must follow the closing of all sockets.
func (p *Poller) Close() {
	p.mutex.Lock()
	urgentFile := p.urgentFile
	if p.urgentFile, p.isClosed = nil, true; urgentFile != nil {
		_ = unix.Close(p.periodic)
	}
	p.mutex.Unlock()
	if urgentFile != nil {
		urgentFile.Close()
	}
}

// SetPeriodic chooses whether input waits for Poll, or is handled when it arrives.
func (p *Poller) SetPeriodic(isPeriodic bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	operation := unix.EPOLL_CTL_ADD
	if isPeriodic {
		operation = unix.EPOLL_CTL_DEL
	}
	if p.urgentFile == nil || isPeriodic != p.isPeriodic && controlSet(p.urgent, operation, p.periodic, unix.EPOLLIN) == nil {
		p.isPeriodic = isPeriodic
	}
}

// Poll runs the handlers of the sockets that have input. It does not wait for a handler that blocks.
func (p *Poller) Poll() {
	var events [maxEventCount]unix.EpollEvent
	if started := p.startBatch(p.collectSockets(&p.periodic, events[:], nil)); started != nil {
		started.wait()
	}
}

// collectSockets empties the queue of set. It wakes the goroutines that wait for its
// sockets, and appends to ready those whose handlers must run.
func (p *Poller) collectSockets(set *int, events []unix.EpollEvent, ready []*Socket) []*Socket {
	var sockets [maxEventCount]*Socket
	hasPeriodicInput := false
	for eventCount := len(events); eventCount == len(events); {
		p.mutex.RLock()
		if eventCount = 0; p.urgentFile != nil {
			eventCount = takeEvents(*set, events)
		}
		for index, event := range events[:eventCount] {
			if sockets[index] = nil; int(event.Fd) == p.periodic {
				hasPeriodicInput = true
			} else {
				sockets[index] = p.sockets[event.Fd]
			}
		}
		p.mutex.RUnlock()
		// The event of a closed socket may reach another with its descriptor, which then finds no input.
		for index, socket := range sockets[:eventCount] {
			if socket != nil && socket.handleEvent(events[index].Events, set == &p.urgent) {
				ready = append(ready, socket)
			}
		}
	}
	if hasPeriodicInput {
		return p.collectSockets(&p.periodic, events, ready)
	}
	return ready
}

// Adopt takes the socket below conn away from the Go runtime, and returns the connection that replaces conn.
// conn is a TCP socket, or a tls.Conn above WrapForTLS, and nothing may use it meanwhile. onClose follows the closing
// of the Socket. If conn cannot be adopted, Adopt returns it unchanged, and nil.
func (p *Poller) Adopt(conn net.Conn, onClose func()) (net.Conn, *Socket) {
	original := Unwrap(conn)
	var transport *tlsTransport
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		if transport, _ = secure.NetConn().(*tlsTransport); transport == nil {
			return conn, nil
		}
	}
	raw := findRawConn(original)
	if raw == nil {
		return conn, nil
	}
	localAddress, isTCP := original.LocalAddr().(*net.TCPAddr)
	if !isTCP {
		return conn, nil
	}
	remoteAddress, _ := original.RemoteAddr().(*net.TCPAddr)
	adopted := &Socket{poller: p, localAddress: localAddress.AddrPort(), remoteAddress: remoteAddress.AddrPort(), onClose: onClose, isServing: true}
	var err error
	if raw.Control(func(descriptor uintptr) { adopted.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return conn, nil
	}
	if !p.addSocket(adopted) {
		_ = unix.Close(adopted.descriptor)
		return conn, nil
	}
	// This removes only the runtime's descriptor, and its entry in the runtime's epoll set.
	original.Close()
	if transport == nil {
		return adopted, adopted
	}
	transport.replaceSocket(adopted)
	return conn, adopted
}

func (p *Poller) addSocket(added *Socket) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.urgentFile == nil && !p.isClosed {
		p.open()
	}
	if p.urgentFile == nil || controlSet(p.periodic, unix.EPOLL_CTL_ADD, added.descriptor, inputEvents|unix.EPOLLET) != nil {
		return false
	}
	if missingCount := added.descriptor + 1 - len(p.sockets); missingCount > 0 {
		p.sockets = append(p.sockets, make([]*Socket, missingCount)...)
	}
	p.sockets[added.descriptor] = added
	return true
}

// removeSocket must precede the closing of descriptor, which removes it from the sets.
func (p *Poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[descriptor] = nil
}

// requestEvent makes the next of events on descriptor wake a thread. operation adds it to the set urgent, or modifies it there.
func (p *Poller) requestEvent(operation, descriptor int, events uint32) error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.urgentFile == nil {
		return net.ErrClosed
	}
	return controlSet(p.urgent, operation, descriptor, events|unix.EPOLLONESHOT)
}

func controlSet(set, operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

// takeEvents does not wait, and so is never interrupted.
func takeEvents(set int, events []unix.EpollEvent) (eventCount int) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
