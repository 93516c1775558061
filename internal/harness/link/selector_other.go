//go:build !linux

package link

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// selector finds the readable sockets, in a time that is proportional to all sockets.
type selector struct {
	mutex   sync.Mutex
	sockets []unix.PollFd
}

func (s *selector) add(socket int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sockets = append(s.sockets, unix.PollFd{Fd: int32(socket), Events: unix.POLLIN})
	return nil
}

func (s *selector) remove(socket int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sockets = slices.DeleteFunc(s.sockets, func(entry unix.PollFd) bool { return int(entry.Fd) == socket })
}

// listReadable appends to events without blocking.
func (s *selector) listReadable(events []socketEvent) []socketEvent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, _ = unix.Poll(s.sockets, 0) // The next tick tries again.
	for _, entry := range s.sockets {
		if entry.Revents != 0 {
			events = append(events, socketEvent{descriptor: int(entry.Fd)})
		}
	}
	return events
}

func readSocket(socket int, buffer []byte) (size int, receiveTime time.Time, err error) {
	size, err = unix.Read(socket, buffer)
	return max(0, size), time.Time{}, err
}

func writeSocket(socket int, data []byte) (int, error) { return unix.Write(socket, data) }

func prepareSocket(_, _ string, _ syscall.RawConn) error { return nil }

func delayAcks(int) {}
