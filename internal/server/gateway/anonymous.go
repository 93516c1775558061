package gateway

import (
	"container/list"
	"sync"
	"time"
)

// minAnonymousAge is the time that a socket has to identify itself while others need its resources.
const minAnonymousAge = time.Second

// anonymousSockets holds the sockets that have shown no token, oldest first. Anyone can open
// them, so a new client displaces one instead of being refused. It is safe for concurrent use.
type anonymousSockets struct {
	mutex   sync.Mutex
	entries list.List // of anonymousSocket
}

type anonymousSocket struct {
	startTime time.Time
	abort     func()
}

// anonymousEntry is a socket's entry in anonymousSockets. The zero value is in no list.
type anonymousEntry struct{ element *list.Element }

func (s *anonymousSockets) add(entry *anonymousEntry, abort func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.element = s.entries.PushBack(anonymousSocket{time.Now(), abort})
}

func (s *anonymousSockets) remove(entry *anonymousEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.element != nil {
		s.entries.Remove(entry.element)
		entry.element = nil
	}
}

// evictOldest aborts a socket that is at least minAnonymousAge old. Its resources
// are released in the background, so the caller may exceed a limit by as much.
func (s *anonymousSockets) evictOldest() (isEvicted bool) {
	s.mutex.Lock()
	oldest := s.entries.Front()
	if oldest == nil || time.Since(oldest.Value.(anonymousSocket).startTime) < minAnonymousAge {
		s.mutex.Unlock()
		return false
	}
	evicted := s.entries.Remove(oldest).(anonymousSocket)
	s.mutex.Unlock()
	evicted.abort()
	return true
}
