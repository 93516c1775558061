package runner

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
)

// arrivals hands the live events of a store to their writers.
type arrivals struct {
	store    *storeRun
	ctx      context.Context
	schedule workload.Schedule
	// next is the event that is due next, after eventCount others.
	next       workload.Event
	eventCount int
	// loop is nil if the store has a goroutine. That is more exact, but costs a thread's wake-up for each event.
	loop *link.Loop
	// finish ends the store's part in generator.schedulers, and stopWatching the call that the end of ctx would cause.
	finish       func()
	stopWatching func() bool
}

func (s *storeRun) startArrivals(ctx context.Context) {
	a := &arrivals{store: s, ctx: ctx, schedule: s.NewSchedule()}
	if !a.drawNext() {
		return
	}
	if s.config.SDKShare == 1 {
		s.schedulers.Go(func() {
			for s.clock.SleepUntil(ctx, a.next.Time) && a.dispatchNext() {
			}
		})
		return
	}
	s.schedulers.Add(1)
	a.loop, a.finish = s.devices[0].link.Loop(), sync.OnceFunc(s.schedulers.Done)
	a.stopWatching = context.AfterFunc(ctx, a.finish)
	a.loop.Schedule(a, time.Now())
}

func (a *arrivals) drawNext() (isFound bool) {
	a.next, isFound = a.schedule.Next()
	return isFound
}

// dispatchNext reports whether another event follows.
func (a *arrivals) dispatchNext() bool {
	s := a.store
	s.devices[a.next.Writer].schedule(a.ctx, &a.next)
	if a.eventCount++; a.eventCount%(releaseIntervalPerDevice*len(s.devices)) == 0 {
		s.releaseEvents()
	}
	return a.drawNext()
}

// Run is the link.Task. It takes only the events that were due at its start, so that an overload cannot stop the loop.
func (a *arrivals) Run() {
	for now := a.store.clock.Now(); a.ctx.Err() == nil; {
		if a.next.Time > now {
			a.loop.Schedule(a, a.store.clock.ConvertTime(a.next.Time))
			return
		}
		if !a.dispatchNext() {
			a.stopWatching()
			a.finish()
			return
		}
	}
}

// endOfflinePeriods tells each device, at the end of a period, that the network is back.
func (s *storeRun) endOfflinePeriods(ctx context.Context) {
	type periodEnd struct {
		device *device
		index  int
		time   time.Duration
	}
	var ends []periodEnd
	for _, d := range s.devices {
		for index, period := range d.OfflinePeriods {
			ends = append(ends, periodEnd{d, index, period.End})
		}
	}
	slices.SortFunc(ends, func(a, b periodEnd) int { return cmp.Compare(a.time, b.time) })
	for _, end := range ends {
		if s.clock.SleepUntil(ctx, end.time) {
			s.tasks.Go(func() { end.device.endOfflinePeriod(end.index) })
		}
	}
}
