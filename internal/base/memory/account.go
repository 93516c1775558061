// Package memory divides a budget of bytes between the uses of a process, and each
// use fairly between its owners.
//
// It applies dynamic thresholds, as a switch does to its shared packet buffer. A use may
// hold a multiple of the account's free bytes, and one owner as much as its use has left.
// So a single owner can take a large part of an idle account, busy owners converge to
// equal shares, and some room always remains for a new one. A party that can act as many
// owners is a group, whose owners together get twice the share of one.
//
// The package reads no clock and starts no goroutine. It is safe for concurrent use.
package memory

import (
	"container/heap"
	"errors"
	"sync"
)

const (
	// exhaustedDivisor selects the part of the shared bytes below which IsExhausted holds.
	exhaustedDivisor = 16
	// cacheStepCount is the resolution with which a cache follows the free bytes.
	cacheStepCount = 64
	// groupShareFactor leaves a group room for its other owners while one has its whole share.
	groupShareFactor = 2
)

// ErrExhausted means that an owner has reached its share.
var ErrExhausted = errors.New("share of the memory budget is exhausted")

// Account is the memory of one process.
type Account struct {
	mutex sync.Mutex
	// sharedSize is the budget without the fixed uses. freeSize is negative after an overdraft.
	sharedSize, freeSize int
	uses                 []*Use
	resizeCache          func(freeSize int)
	reportedFreeSize     int
}

// Use is one purpose of memory, such as request bodies.
type Use struct {
	account *Account
	ratio   float64
	stats   UseStats
	shares  map[string]*share
	waiting shareHeap
	buffers map[any]*Buffer

	lastWaiterNumber uint64
}

// UseStats describes a Use for operators.
type UseStats struct {
	Name              string
	Size, WaiterCount int
	RefusalCount      uint64
}

// NewAccount returns an account of budget bytes.
func NewAccount(budget int) *Account { return &Account{sharedSize: budget, freeSize: budget} }

// AddFixedUse permanently reserves size bytes for a component that enforces its own limit.
func (a *Account) AddFixedUse(name string, size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.uses = append(a.uses, &Use{stats: UseStats{Name: name, Size: size}})
	a.sharedSize, a.freeSize = a.sharedSize-size, a.freeSize-size
}

// AddUse returns the use with name, and adds it if it is new. It may hold ratio times the
// free bytes, which is ratio/(1+ratio) of an otherwise idle account. One owner gets
// ratio/(2+ratio) of that account, and at most half.
func (a *Account) AddUse(name string, ratio float64) *Use {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, use := range a.uses {
		if use.stats.Name == name {
			return use
		}
	}
	added := &Use{account: a, ratio: ratio, stats: UseStats{Name: name}, shares: map[string]*share{}, buffers: map[any]*Buffer{}}
	a.uses = append(a.uses, added)
	return added
}

// SetCache lends the free bytes to a cache. resize is called now and whenever their
// number has changed notably. It must not use the account.
func (a *Account) SetCache(resize func(freeSize int)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.resizeCache, a.reportedFreeSize = resize, a.freeSize
	resize(max(a.freeSize, 0))
}

// GetStats returns the free bytes and every use. Their sizes add up to the budget.
func (a *Account) GetStats() (freeSize int, uses []UseStats) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, use := range a.uses {
		uses = append(uses, use.stats)
	}
	return a.freeSize, uses
}

// IsExhausted reports whether overdrafts have taken nearly all of the free bytes.
func (a *Account) IsExhausted() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.freeSize < a.sharedSize/exhaustedDivisor
}

// GetMaxSize returns what u may hold while no other use holds anything.
func (u *Use) GetMaxSize() int {
	u.account.mutex.Lock()
	defer u.account.mutex.Unlock()
	return int(float64(u.account.sharedSize) * u.ratio / (1 + u.ratio))
}

// HasRoom reports whether owner is below its share.
func (u *Use) HasRoom(owner string) bool {
	u.account.mutex.Lock()
	defer u.account.mutex.Unlock()
	return u.stats.Size == 0 || u.shares[owner].getSize() < u.getRoom()
}

// getRoom returns what one owner may hold. Without the bound of the free bytes, an owner
// could fill a use with a high ratio, and then close it to all others by filling other uses.
func (u *Use) getRoom() int {
	return min(int(u.ratio*float64(u.account.freeSize))-u.stats.Size, u.account.freeSize)
}

// unlock first passes a change of the free bytes on to the waiters and the cache.
func (a *Account) unlock() {
	defer a.mutex.Unlock()
	for _, use := range a.uses {
		use.grantWaiters()
	}
	if change := a.freeSize - a.reportedFreeSize; a.resizeCache != nil && max(change, -change) > a.sharedSize/cacheStepCount {
		a.reportedFreeSize = a.freeSize
		a.resizeCache(max(a.freeSize, 0))
	}
}

// growShare adds growth to the size of the owner or group with name.
func (u *Use) growShare(name string, growth int) {
	grown := u.openShare(name)
	grown.size += growth
	u.updateShare(grown)
}

func (u *Use) openShare(owner string) *share {
	opened := u.shares[owner]
	if opened == nil {
		opened = &share{owner: owner, heapIndex: -1}
		u.shares[owner] = opened
	}
	return opened
}

// updateShare must follow each change of a share's size or waiters.
func (u *Use) updateShare(changed *share) {
	switch isQueued, hasWaiters := changed.heapIndex >= 0, changed.waiters.Len() > 0; {
	case isQueued && hasWaiters:
		heap.Fix(&u.waiting, changed.heapIndex)
	case isQueued:
		heap.Remove(&u.waiting, changed.heapIndex)
	case hasWaiters:
		heap.Push(&u.waiting, changed)
	}
	if changed.size == 0 && changed.waiters.Len() == 0 {
		delete(u.shares, changed.owner)
	}
}
