package logread

import (
	"context"
	"runtime"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
)

const (
	// MaxShortBacklogCount is the number of events before the head that are live traffic, even if blocks carry them.
	// In the lane, a busy store could outrun its lagging readers, and a writer's turn could expire.
	MaxShortBacklogCount = 8192
	// The allowance for such blocks, in bytes per second, keeps an import in the lane.
	urgentRate          = 1 << 20
	urgentBurstDuration = 2 * time.Second
	// urgentRatePerCore bounds the requests of all stores together, since the whole log of a small store is a short backlog.
	urgentRatePerCore = 16 << 20
	// A read is charged estimatedReadSize while it runs, which bounds concurrent reads, and at least minReadSize afterwards.
	estimatedReadSize, minReadSize = 32 << 10, 4 << 10
	// maxAllowanceCount exceeds the number of stores that the allowance of a node lets exhaust their own.
	maxAllowanceCount = 4096
)

// IsShortBacklog reports whether the events after afterSeq may bypass the lane, within an Allowance.
func IsShortBacklog(afterSeq, headSeq uint64) bool { return headSeq <= afterSeq+MaxShortBacklogCount }

// Allowance limits the bytes that bypass the lane. It is safe for concurrent use.
type Allowance struct {
	rate  float64
	mutex sync.Mutex
	// paidTime is when the charged bytes fit rate.
	paidTime time.Time
}

// NewAllowance returns the Allowance of one catch-up, or of the requests of one store.
func NewAllowance() *Allowance { return &Allowance{rate: urgentRate} }

// HasRoom reports whether a block may bypass the lane. Charge must then follow.
func (a *Allowance) HasRoom() bool { return a.tryCharge(0) }

// Charge counts size bytes, but at most one burst. A negative size is a refund.
func (a *Allowance) Charge(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addDebt(size)
}

func (a *Allowance) tryCharge(size int) (hasRoom bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if hasRoom = time.Until(a.paidTime) < urgentBurstDuration; hasRoom {
		a.addDebt(size)
	}
	return hasRoom
}

func (a *Allowance) addDebt(size int) {
	now := time.Now()
	a.paidTime = now.Add(max(a.paidTime.Sub(now), 0) + min(time.Duration(float64(size)/a.rate*float64(time.Second)), urgentBurstDuration))
}

// requestAllowances outlive the requests, which would otherwise get a new burst each.
type requestAllowances struct {
	node   *Allowance
	stores *lru.Cache[string, *Allowance]
}

func newRequestAllowances() requestAllowances {
	stores, _ := lru.New[string, *Allowance](maxAllowanceCount) // It fails only for a size below 1.
	return requestAllowances{&Allowance{rate: float64(urgentRatePerCore * runtime.GOMAXPROCS(0))}, stores}
}

// tryReserve returns nil if the store or the node has no room. Otherwise, settle must follow with the size of the read.
func (r requestAllowances) tryReserve(storeID string) (settle func(size int)) {
	store, isFound := r.stores.Get(storeID)
	if !isFound {
		store = NewAllowance()
		if previous, isFound, _ := r.stores.PeekOrAdd(storeID, store); isFound {
			store = previous
		}
	}
	if !store.tryCharge(estimatedReadSize) {
		return nil
	}
	if !r.node.tryCharge(estimatedReadSize) {
		store.Charge(-estimatedReadSize)
		return nil
	}
	return func(size int) {
		difference := max(size, minReadSize) - estimatedReadSize
		store.Charge(difference)
		r.node.Charge(difference)
	}
}

// ReadForPage is like ReadBefore if isBackward, and else like ReadAfter, and charges the caller's work on the
// uncompressed events. In a short backlog, it bypasses a full lane within the allowances of the store and the node.
func (r *Reader) ReadForPage(ctx context.Context, storeID string, seq, headSeq uint64, isBackward bool) (eventlog.Block, error) {
	eventSeq, maxSize := seq+1, readAheadSize
	if isBackward {
		eventSeq, maxSize = seq, 0
	}
	var finish func(size int)
	if r.admission != nil && IsShortBacklog(seq, headSeq) {
		if grant, isAdmitted := r.admission.TryAdmit(admission.Work{Class: admission.ClassCatchUp, StoreID: storeID}); isAdmitted {
			finish = func(size int) { grant.Finish(pacing.EstimateCost(size)) }
		} else {
			finish = r.allowances.tryReserve(storeID)
		}
	}
	if finish == nil {
		return r.readInLane(ctx, storeID, eventSeq, maxSize, true)
	}
	block, err := r.read(ctx, storeID, eventSeq, maxSize)
	finish(len(block.Data) + block.PlainSize)
	return block, err
}
