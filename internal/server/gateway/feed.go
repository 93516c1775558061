package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// maxInboxCount bounds the input of one flush. Only a starved process reaches it.
const maxInboxCount = 1 << 18

var errFeedBehind = &refusal{code: wire.CodeOverloaded, reason: "the node fell behind the store's updates"}

// feed runs a delivery.Feed. It is the backend.Listener of its store.
type feed struct {
	gateway *Gateway
	storeID string
	// referenceCount and unsubscribe are guarded by Gateway.mutex.
	referenceCount int
	unsubscribe    func()
	// generation is the latest eventlog.StoreGeneration. Each continues the log of the previous one.
	generation atomic.Uint64
	// isCostly follows from cost.
	isCostly atomic.Bool

	freshMarks, polledMarks markCache
	headRequests            headRequests
	arrivals                arrivalLog
	// refusedBlock is the latest block of the log that a Follower could not admit, without its Data.
	refusedBlock atomic.Pointer[eventlog.Block]

	// inbox has its own mutex, so that the backend never waits for a flush.
	inbox struct {
		mutex  sync.Mutex
		input  delivery.Input
		memory inboxMemory
		err    error
		// isFlushing means that a flush will look at the inbox without further action.
		isFlushing bool
		// claimTime is when the latest flush was found to be due. heartbeatTime is zero before the first.
		claimTime, heartbeatTime   time.Time
		schedule                   delivery.FlushSchedule
		inputTimer, heartbeatTimer feedTimer
	}

	mutex      sync.Mutex
	state      *delivery.Feed
	cost       delivery.FlushCost
	tailMemory memory.Reservation
	// err is set once the feed has ended.
	err error
	// flushed is closed by the next flush. It is nil while nobody waits.
	flushed chan struct{}
	// freshContext ends when the feed becomes stale. It is nil until a follower needs it.
	freshContext       context.Context
	cancelFreshContext context.CancelFunc
}

// acquireFeed returns the feed of storeID. releaseFeed must follow.
func (g *Gateway) acquireFeed(storeID string) *feed {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	f := g.feeds[storeID]
	if f == nil {
		f = &feed{gateway: g, storeID: storeID, state: delivery.NewFeed(time.Now(), storeID, g.streams), tailMemory: g.memory.tails.NewReservation(storeID)}
		f.inbox.memory.reservation = g.memory.updates.NewReservation(storeID)
		g.feeds[storeID], f.state.OnConfirmed = f, f.observeDelivery
		f.unsubscribe = g.backend.Subscribe(storeID, f)
	}
	f.referenceCount++
	return f
}

func (g *Gateway) releaseFeed(f *feed) {
	g.mutex.Lock()
	f.referenceCount--
	isUnused := f.referenceCount == 0
	if isUnused {
		g.detachFeed(f)
	}
	g.mutex.Unlock()
	if isUnused {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.fail(backend.ErrUnavailable)
	}
}

// detachFeed makes room for a new feed of the same store. It requires g.mutex.
func (g *Gateway) detachFeed(f *feed) {
	if g.feeds[f.storeID] == f {
		delete(g.feeds, f.storeID)
		f.unsubscribe()
	}
}

func (g *Gateway) countFeeds() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.feeds)
}

// OnUpdate implements backend.Listener.
func (f *feed) OnUpdate(update *wire.Update) {
	f.inbox.mutex.Lock()
	defer f.inbox.mutex.Unlock()
	if f.inbox.err != nil {
		return
	}
	size := update.SizeVT()
	f.inbox.input.Updates = append(f.inbox.input.Updates, update)
	f.inbox.memory.addUpdate(size)
	now := time.Now()
	f.inbox.schedule.RecordUpdate(now, update)
	f.scheduleFlush(now)
}

// OnEpoch implements backend.Listener.
func (f *feed) OnEpoch(key eventlog.EpochKey, generation eventlog.StoreGeneration) {
	f.inbox.mutex.Lock()
	defer f.inbox.mutex.Unlock()
	if f.inbox.err == nil {
		f.inbox.input.Key = key
		f.generation.Store(uint64(generation))
	}
}

// getLogID requires that the feed has had a head.
func (f *feed) getLogID() eventlog.LogID {
	return eventlog.LogID{StoreID: f.storeID, Generation: eventlog.StoreGeneration(f.generation.Load())}
}

// OnMessage implements backend.Listener.
func (f *feed) OnMessage(connectionID uint64, message *wire.ServerMessage) {
	f.inbox.mutex.Lock()
	defer f.inbox.mutex.Unlock()
	f.inbox.input.Messages = append(f.inbox.input.Messages, delivery.Message{ConnectionID: connectionID, Message: message})
	now := time.Now()
	f.inbox.schedule.RecordMessage(now)
	f.scheduleFlush(now)
}

// OnStatus implements backend.Listener.
func (f *feed) OnStatus(err error) {
	f.inbox.mutex.Lock()
	defer f.inbox.mutex.Unlock()
	f.inbox.input.IsStale = err != nil
	if errors.Is(err, backend.ErrStoreDeleted) || errors.Is(err, backend.ErrPartitionReset) {
		f.inbox.err = fmt.Errorf("store %q: %w", f.storeID, err)
	}
	now := time.Now()
	f.inbox.schedule.RecordUpdate(now, nil)
	f.scheduleFlush(now)
}

// scheduleFlush requires f.inbox.mutex.
func (f *feed) scheduleFlush(now time.Time) {
	inbox := &f.inbox
	if len(inbox.input.Updates)+len(inbox.input.Messages) > maxInboxCount || inbox.memory.isExhausted() {
		inbox.input, inbox.err = delivery.Input{}, errFeedBehind
		inbox.memory.release()
	}
	if !inbox.isFlushing && f.claimDueInput(now) {
		f.gateway.flushes.addFeed(f)
	}
}

// claimDueInput reports whether the caller must flush now, and otherwise sets the
// timers. It requires f.inbox.mutex.
func (f *feed) claimDueInput(now time.Time) bool {
	inbox := &f.inbox
	dueTime := inbox.schedule.GetDueTime()
	if inbox.isFlushing = deadline.IsDue(dueTime, now) || deadline.IsDue(inbox.heartbeatTime, now); inbox.isFlushing {
		inbox.claimTime = now
		return true
	}
	if !dueTime.IsZero() {
		inbox.inputTimer.fireBy(dueTime, f)
	}
	if !inbox.heartbeatTime.IsZero() {
		inbox.heartbeatTimer.fireBy(inbox.heartbeatTime, f)
	}
	return false
}

// feedTimer calls feed.checkTimer. feed.inbox.mutex guards it.
//
// Moving a pending timer makes the runtime scan all timers, so it is only ever moved to an earlier time.
type feedTimer struct {
	timer *time.Timer
	// dueTime is zero unless the timer is pending.
	dueTime time.Time
}

func (t *feedTimer) fireBy(dueTime time.Time, owner *feed) {
	switch {
	case t.timer == nil:
		t.timer = time.AfterFunc(time.Until(dueTime), func() { owner.checkTimer(t) })
	case t.dueTime.IsZero() || dueTime.Before(t.dueTime):
		t.timer.Reset(time.Until(dueTime))
	default:
		return
	}
	t.dueTime = dueTime
}

func (t *feedTimer) stop() {
	if t.timer != nil {
		t.timer.Stop()
	}
}

// checkTimer starts a flush if one is due.
func (f *feed) checkTimer(fired *feedTimer) {
	inbox := &f.inbox
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	// A flush sets the timers when it ends.
	if fired.dueTime = (time.Time{}); !inbox.isFlushing && f.claimDueInput(time.Now()) {
		f.gateway.flushes.addFeed(f)
	}
}

func (f *feed) flush() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.err == nil && f.flushOnce() {
		f.gateway.flushes.addFeed(f)
	}
}

// flushOnce reports whether the next flush is due already.
func (f *feed) flushOnce() (isDue bool) {
	inbox := &f.inbox
	inbox.mutex.Lock()
	start := time.Now()
	input, err, claimTime := inbox.input, inbox.err, inbox.claimTime
	hasUpdates := inbox.schedule.HasUpdates()
	input.IsPartial = inbox.schedule.StartFlush(start)
	inbox.input, inbox.isFlushing = delivery.Input{IsStale: input.IsStale, Key: input.Key}, true
	inbox.memory.release()
	inbox.mutex.Unlock()

	if err == nil {
		input.MinMargin = pacing.GetMinMargin(f.gateway.scheduler.GetEpochLength())
		f.state.SetHeadAge(f.gateway.getHeadAge(start))
		if err = f.state.Flush(start, input); err != nil {
			f.gateway.config.Logger.Error("feed received an inconsistent update", "store_id", f.storeID, "error", err)
			err = fmt.Errorf("%w: %w", err, backend.ErrUnavailable)
		}
	}
	if err != nil {
		f.fail(err)
		return false
	}
	if !input.IsPartial {
		f.reserveTail()
	}
	f.notifyWaiters()
	duration := time.Since(start)
	f.gateway.metrics.flushDuration.Observe(duration.Seconds())
	f.gateway.scheduler.RecordFlush(start.Sub(claimTime), duration)
	if hasUpdates && !input.IsPartial {
		f.cost.RecordFlush(duration)
		f.isCostly.Store(f.cost.IsHigh())
	}
	if f.cost.IsHigh() {
		f.gateway.scheduler.RecordFanOut(duration)
	}

	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.schedule.EndFlush(f.cost.ChooseInterval(f.gateway.scheduler.GetEpochLength()), f.state.GetQueuedCount())
	inbox.schedule.SetSlow(f.cost.IsHigh() && f.gateway.scheduler.IsFanOutSlow())
	inbox.heartbeatTime = f.state.Deadline()
	return f.claimDueInput(start.Add(duration))
}

// fail ends the feed and its connections. It requires f.mutex.
func (f *feed) fail(err error) {
	if f.err != nil {
		return
	}
	f.err = err
	f.gateway.mutex.Lock()
	f.gateway.detachFeed(f)
	f.gateway.mutex.Unlock()
	f.inbox.mutex.Lock()
	// isFlushing keeps the timers from being set again.
	f.inbox.input, f.inbox.err, f.inbox.isFlushing = delivery.Input{}, err, true
	f.inbox.memory.release()
	f.inbox.inputTimer.stop()
	f.inbox.heartbeatTimer.stop()
	f.inbox.mutex.Unlock()
	for _, sink := range f.state.Close() {
		sink.(*connection).fail(err)
	}
	f.tailMemory.Release()
	f.notifyWaiters()
}

func (f *feed) notifyWaiters() {
	if f.flushed != nil {
		close(f.flushed)
		f.flushed = nil
	}
	if f.freshContext != nil && f.state.IsStale() {
		f.cancelFreshContext()
		f.freshContext = nil
	}
}

// callWhenStale calls callback once the feed is stale, unless stop precedes that.
func (f *feed) callWhenStale(callback func()) (stop func() bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.state.IsStale() {
		callback()
		return func() bool { return false }
	}
	if f.freshContext == nil {
		f.freshContext, f.cancelFreshContext = context.WithCancel(context.Background())
	}
	return context.AfterFunc(f.freshContext, callback)
}

// getFlushSignal returns a channel that the next flush closes. It requires f.mutex.
func (f *feed) getFlushSignal() <-chan struct{} {
	if f.flushed == nil {
		f.flushed = make(chan struct{})
	}
	return f.flushed
}

// waitForHead waits until the subscription has delivered a head.
func (f *feed) waitForHead(ctx context.Context) (eventlog.Cursor, error) {
	for {
		f.mutex.Lock()
		if f.err != nil || f.state.IsReady() {
			defer f.mutex.Unlock()
			return f.state.Head(), f.err
		}
		flushed := f.getFlushSignal()
		f.mutex.Unlock()
		select {
		case <-flushed:
		case <-ctx.Done():
			return eventlog.Cursor{}, fmt.Errorf("store %q has no reachable leader: %w", f.storeID, backend.ErrUnavailable)
		}
	}
}
