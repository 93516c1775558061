package link

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// selector finds the readable sockets. It reports a socket once for each arrival.
type selector struct {
	// descriptor is 0 until the first socket is added.
	descriptor atomic.Int64
	events     [1024]unix.EpollEvent
}

func (s *selector) add(socket int) error {
	if s.descriptor.Load() == 0 {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		s.descriptor.Store(int64(descriptor))
	}
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // Without it, bytes arrive up to a tick later.
	// Sockets in TIME_WAIT after redirects would exhaust the source ports that thousands of devices share.
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_LINGER2, -1)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(int(s.descriptor.Load()), unix.EPOLL_CTL_ADD, socket, &event))
}

func (s *selector) remove(socket int) {
	_ = unix.EpollCtl(int(s.descriptor.Load()), unix.EPOLL_CTL_DEL, socket, nil) // The socket was added.
}

// listReadable appends to events without blocking.
func (s *selector) listReadable(events []socketEvent) []socketEvent {
	for eventCount := len(s.events); eventCount == len(s.events); {
		// After an error, the next tick tries again.
		result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.descriptor.Load()), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
		eventCount = int(result)
		for _, event := range s.events[:max(0, eventCount)] {
			events = append(events, socketEvent{descriptor: int(event.Fd), isEnding: event.Events&^unix.EPOLLIN != 0})
		}
	}
	return events
}

// prepareSocket makes connect choose among all ephemeral ports alike. By default it tries every
// even port first, which takes milliseconds once a destination has used them up.
func prepareSocket(_, _ string, socket syscall.RawConn) error {
	const anyRange = -1 << 16 // The upper half is the highest port. The system's range still applies.
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, anyRange) // It needs Linux 6.8.
	})
}

func delayAcks(socket int) {
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure only costs ACKs.
}

// writeSocket is unix.Write without a notice to the scheduler, since the socket cannot block.
func writeSocket(socket int, data []byte) (int, error) {
	result, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(socket), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

// readSocket also returns when the last of the bytes reached this machine, so
// that the time until the loop reads them counts towards the link's delay.
func readSocket(socket int, buffer []byte) (size int, receiveTime time.Time, err error) {
	var control struct {
		header unix.Cmsghdr
		time   unix.Timespec
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	// unix.Recvmsg allocates, and tells the scheduler about a call that cannot block.
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(socket), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, time.Time{}, errno
	}
	if control.header.Level == unix.SOL_SOCKET && control.header.Type == unix.SCM_TIMESTAMPNS {
		receiveTime = time.Unix(control.time.Unix())
	}
	return int(result), receiveTime, nil
}
