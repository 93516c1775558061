package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

// Class is a kind of work.
type Class string

// The classes, by descending priority.
const (
	ClassPush      Class = "push"
	ClassHandshake Class = "handshake"
	// ClassRecentPage covers the HTTP pages near a store's head, which a writer reads before it can use its turn.
	ClassRecentPage Class = "recent_page"
	// ClassCatchUp covers reads of history, and the uploads of returning devices.
	ClassCatchUp     Class = "catch_up"
	ClassMaintenance Class = "maintenance"
)

const (
	// The processor time of one node for a push, and for each of its events and bytes.
	pushCost, eventCost, byteCost = 60 * time.Microsecond, 35 * time.Microsecond, 20 * time.Nanosecond

	// HandshakeShare of the cores is assured to handshakes, because a failover consists of them.
	HandshakeShare = 0.25
	// A budget that is idle admits this much processor time for each core at once.
	handshakeBurst, backgroundBurst = 200 * time.Millisecond, 6 * time.Millisecond

	// A returning device adds 2 ms to its handshake, for the check of its cursor. More would make it dial other nodes too.
	returningDeviceCost, returningDeviceDivisor = 2 * time.Millisecond, 8
	// maxReturningDelay bounds their debt, which delays every store. After a failover, thousands are charged at once.
	maxReturningDelay = 500 * time.Millisecond

	// maxStepCost keeps a wait for the disk from being charged as processor time.
	maxStepCost = 5 * time.Millisecond
	// maxChargeDelay lets paced work notice that it has become urgent, as a compaction does before writes stall.
	maxChargeDelay = 500 * time.Millisecond
)

// Work describes one request. Names that do not apply are empty.
type Work struct {
	Class Class
	// Tenant is the store_prefix of the request's token.
	Tenant, StoreID, ClientID string
	// LeaderID selects the window of a push.
	LeaderID uint64
	// Cost is the estimated processor time. Outside ClassPush, 0 stands for the recent mean.
	Cost time.Duration
	// IsBlocking marks work that others wait for. It starts at once, and its store's next work pays for it.
	IsBlocking bool
	// IsLarge marks a push whose events have a mean size of at least MinLargeEventSize.
	IsLarge bool

	// loadGroup is loadGroupSteady or empty. The resource sets it.
	loadGroup string
}

// EstimatePushCost returns the Work.Cost of eventCount events with size bytes.
func EstimatePushCost(eventCount, size int) time.Duration {
	return pushCost + time.Duration(eventCount)*eventCost + time.Duration(size)*byteCost
}

// Load is the node's scheduler.
type Load interface {
	GetEpochLength() time.Duration
	// MeasureLoad returns the latest period, and makes the next ones include the network's delay.
	MeasureLoad() pacing.Load
}

// Controller is the admission control of one node.
type Controller struct {
	load                          Load
	metrics                       *metrics
	handshakes, background, large *resource
	saturation                    saturationMeter
	// windows maps the ID of each leader to its *resource.
	windows sync.Map
	// wakeUp signals that work waits for a budget.
	wakeUp, closed chan struct{}
	closeOnce      sync.Once
}

// New returns the running Controller of a node with coreCount cores. Close must follow.
func New(load Load, coreCount int) *Controller {
	c := &Controller{load: load, large: &resource{capacity: largeCapacity{}}, wakeUp: make(chan struct{}, 1), closed: make(chan struct{})}
	rates := pacing.NewBudgetController(coreCount)
	c.handshakes = newBudgetResource(HandshakeShare*float64(coreCount), handshakeBurst*time.Duration(coreCount))
	c.background = newBudgetResource(rates.GetBudget(), backgroundBurst*time.Duration(coreCount))
	c.metrics = newMetrics()
	go c.run(rates)
	return c
}

// Close stops the refills. Work that still waits is not admitted.
func (c *Controller) Close() { c.closeOnce.Do(func() { close(c.closed) }) }

func (c *Controller) findResource(work Work) *resource {
	switch work.Class {
	case ClassHandshake:
		return c.handshakes
	case ClassRecentPage, ClassCatchUp, ClassMaintenance:
		return c.background
	}
	found, isFound := c.windows.Load(work.LeaderID)
	if !isFound {
		found, _ = c.windows.LoadOrStore(work.LeaderID, newWindowResource(c.load.GetEpochLength, &c.saturation))
	}
	return found.(*resource)
}

// TryAdmit admits work unless it would have to wait.
func (c *Controller) TryAdmit(work Work) (grant Grant, isAdmitted bool) {
	grant, err := c.admit(context.Background(), work, false)
	return grant, err == nil
}

// Admit waits until work may start, or returns the cause of the end of ctx.
func (c *Controller) Admit(ctx context.Context, work Work) (Grant, error) {
	if work.Tenant == "" {
		work.Tenant, _ = ctx.Value(tenantKey{}).(string)
	}
	return c.admit(ctx, work, true)
}

func (c *Controller) admit(ctx context.Context, work Work, mayWait bool) (Grant, error) {
	var hold *largeHold
	if work.IsLarge && work.Class == ClassPush && !work.IsBlocking {
		grant, err := c.acquire(ctx, c.large, work, mayWait)
		if err != nil {
			return Grant{}, err
		}
		hold = startLargeHold(grant)
	}
	grant, err := c.acquire(ctx, c.findResource(work), work, mayWait)
	if grant.hold = hold; err != nil {
		hold.release(false)
	}
	return grant, err
}

func (c *Controller) acquire(ctx context.Context, r *resource, work Work, mayWait bool) (Grant, error) {
	if !mayWait {
		grant, _, err := r.startOrQueue(work, nil)
		return grant, err
	}
	grants := make(chan Grant, 1)
	grant, added, err := r.startOrQueue(work, func(grant Grant) { grants <- grant })
	if added == nil {
		return grant, err
	}
	if work.Class != ClassPush {
		select {
		case c.wakeUp <- struct{}{}:
		default:
		}
	}
	defer c.metrics.startWait(work.Class)()
	select {
	case grant = <-grants:
		return grant, nil
	case <-ctx.Done():
	}
	if r.cancelWaiter(added) {
		return Grant{}, context.Cause(ctx)
	}
	return <-grants, nil
}

type tenantKey struct{}

// WithTenant returns a context that gives Admit the default of Work.Tenant.
func WithTenant(ctx context.Context, tenant string) context.Context {
	if tenant == "" {
		return ctx
	}
	return context.WithValue(ctx, tenantKey{}, tenant)
}

// Charge paces maintenance that runs in steps, and gives each name an equal share. It takes the
// duration of the latest step, and waits until the budget covers it, for at most maxChargeDelay.
func (c *Controller) Charge(ctx context.Context, name string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxChargeDelay)
	defer cancel()
	cost := min(duration, maxStepCost)
	if grant, err := c.Admit(ctx, Work{Class: ClassMaintenance, StoreID: name, Cost: cost}); err == nil {
		grant.Finish(cost)
	}
}

// ChargeReturningDevice follows the handshake of a device with a long backlog. It slows the handshakes of a storm
// to the pace of the catch-up that its devices wait for anyway, and soon takes the burst that is meant for a failover.
func (c *Controller) ChargeReturningDevice() {
	defer c.handshakes.unlock(c.handshakes.lock())
	b := c.handshakes.capacity.(*budget)
	minCredit := min(b.credit, -time.Duration(b.rate*float64(maxReturningDelay)))
	b.credit = max(b.credit-returningDeviceCost-max(b.credit, 0)/returningDeviceDivisor, minCredit)
}

// GetDelay estimates the wait of new work in class, which is not ClassPush.
func (c *Controller) GetDelay(class Class) time.Duration {
	r := c.findResource(Work{Class: class})
	defer r.unlock(r.lock())
	b := r.capacity.(*budget)
	return time.Duration(float64(r.waiterCount) * float64(b.meanCost) / b.rate)
}

// CountWaitingClients returns the number of clients whose work waits in the same queue and store as work.
func (c *Controller) CountWaitingClients(work Work) int {
	r := c.findResource(work)
	now := r.lock()
	defer r.unlock(now)
	return len(r.openLeaf(now, &work).parent.waiting)
}

// run refills the budgets. It also measures how late it wakes up, which is the delay that live
// work has in the run queues of the kernel and of the Go scheduler.
func (c *Controller) run(rates *pacing.BudgetController) {
	var totalDelay time.Duration
	tickCount, exhaustedCount, periodStartTime := 0, 0, time.Now()
	timer, hasWaiters := time.NewTimer(0), false
	for {
		duration, wakeUp, start := pacing.Period, c.wakeUp, time.Now()
		if hasWaiters {
			duration, wakeUp = tickInterval, nil
		}
		timer.Reset(duration)
		select {
		case <-c.closed:
			return
		case <-wakeUp:
			hasWaiters = true
			continue
		case <-timer.C:
		}
		runtime.Gosched() // An expired timer bypasses the run queue; this does not.
		if totalDelay, tickCount = totalDelay+time.Since(start)-duration, tickCount+1; hasWaiters {
			exhaustedCount++
		}
		if time.Since(periodStartTime) >= pacing.Period {
			var load pacing.Load
			if exhaustedCount > 0 {
				load = c.load.MeasureLoad()
			}
			load.Duration = max(load.Duration, pacing.Period)
			load.SchedulingDelay, load.IsBudgetExhausted = totalDelay/time.Duration(tickCount), 2*exhaustedCount >= tickCount
			rates.Update(load)
			c.saturation.update(c.load)
			totalDelay, tickCount, exhaustedCount, periodStartTime = 0, 0, 0, time.Now()
			// Probes end, and grants expire, only when their resource is locked.
			for _, stored := range c.windows.Range {
				r := stored.(*resource)
				r.unlock(r.lock())
			}
			c.large.unlock(c.large.lock())
		}
		hasWaiters = refillBudget(c.handshakes, max(rates.GetBudget(), HandshakeShare*rates.GetUsableCoreCount()))+refillBudget(c.background, rates.GetBudget()) > 0
	}
}
