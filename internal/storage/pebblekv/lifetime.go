package pebblekv

import (
	"sync"

	"github.com/wistera/lineal/internal/storage/kv"
)

// lifetime turns the use of a closed Pebble object, which would panic, into kv.ErrClosed.
type lifetime struct {
	parent   *lifetime // the engine of a view
	mutex    sync.RWMutex
	isClosed bool
}

// enter delays end until leave is called.
func (l *lifetime) enter() error {
	if l == nil {
		return nil
	}
	if err := l.parent.enter(); err != nil {
		return err
	}
	l.mutex.RLock()
	if l.isClosed {
		l.leave()
		return kv.ErrClosed
	}
	return nil
}

func (l *lifetime) leave() {
	if l != nil {
		l.mutex.RUnlock()
		l.parent.leave()
	}
}

// end calls release once, unless the parent has ended.
func (l *lifetime) end(release func() error) error {
	if l.parent.enter() != nil {
		return nil
	}
	defer l.parent.leave()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.isClosed = true
	return release()
}
