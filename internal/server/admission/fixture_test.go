package admission

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/core/sequencer"
)

// congestedNode has a network delay that keeps the budget at its minimum.
type congestedNode struct{ epochLength time.Duration }

func (n congestedNode) GetEpochLength() time.Duration { return n.epochLength }
func (congestedNode) MeasureLoad() pacing.Load {
	return pacing.Load{Duration: pacing.Period, NetworkDelay: time.Second}
}

// testLeader executes pushes in order, at speed times their cost, syncs them in batches, and answers after a further latency.
type testLeader struct {
	speed float64
	// epochLength, unless it is 0, makes a push wait for the end of its epoch first.
	epochLength time.Duration

	mutex    sync.Mutex
	latency  time.Duration
	freeTime time.Time
	// drawSync, drawLatency and drawPause return the duration of a sync, a further latency, and the
	// duration of each pause of the processor and of each time between two. Each may be nil.
	drawSync, drawLatency, drawPause      func() time.Duration
	syncStartTime, syncEndTime, pauseTime time.Time
}

// newLogNormal returns seeded random durations with a mean of about 1.4 times median.
func newLogNormal(seed uint64, median time.Duration) func() time.Duration {
	random := rand.New(rand.NewPCG(seed, 1))
	return func() time.Duration { return time.Duration(float64(median) * math.Exp(0.8*random.NormFloat64())) }
}

func (l *testLeader) execute(cost time.Duration) {
	if l.epochLength > 0 {
		time.Sleep(pacing.GetEpochDelay(time.Now(), l.epochLength))
	}
	l.mutex.Lock()
	l.freeTime = time.Now().Add(max(time.Until(l.freeTime), 0) + time.Duration(float64(cost)/l.speed))
	for l.drawPause != nil && l.pauseTime.Before(l.freeTime) {
		if time.Since(l.pauseTime) > time.Minute {
			l.pauseTime = time.Now()
		}
		endTime := l.pauseTime.Add(l.drawPause())
		l.freeTime = l.freeTime.Add(max(min(endTime.Sub(l.pauseTime), time.Until(endTime)), 0))
		l.pauseTime = endTime.Add(l.drawPause())
	}
	delay := time.Until(l.freeTime) + l.latency
	if l.drawSync != nil {
		if l.freeTime.After(l.syncStartTime) {
			l.syncStartTime = l.freeTime.Add(max(l.syncEndTime.Sub(l.freeTime), 0))
			l.syncEndTime = l.syncStartTime.Add(l.drawSync())
		}
		delay = time.Until(l.syncEndTime) + l.latency
	}
	if l.drawLatency != nil {
		delay += l.drawLatency()
	}
	l.mutex.Unlock()
	time.Sleep(delay)
}

// result describes the requests of some clients that have ended after the warm-up.
type result struct {
	mutex  sync.Mutex
	cost   time.Duration
	delays []time.Duration
}

func (r *result) getDelay(quantile float64) time.Duration {
	slices.Sort(r.delays)
	return r.delays[int(quantile*float64(len(r.delays)-1))]
}

// simulation runs clients in simulated time.
type simulation struct {
	ctx                  context.Context
	controller           *Controller
	warmUpTime, stopTime time.Time
	clients              sync.WaitGroup
	lastSeed             uint64
}

func runSimulation(t *testing.T, warmUp, duration time.Duration, test func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{controller: New(congestedNode{}, 4), warmUpTime: time.Now().Add(warmUp), stopTime: time.Now().Add(warmUp + duration)}
		defer s.controller.Close()
		var cancel context.CancelFunc
		s.ctx, cancel = context.WithDeadline(t.Context(), s.stopTime)
		defer s.clients.Wait()
		defer cancel()
		test(t, s)
	})
}

// clientGroup is storeCount stores with clientCount clients each. A client pauses for a mean of pause between its requests.
type clientGroup struct {
	work                    Work
	storeCount, clientCount int
	pause                   time.Duration
	// leader is nil for work that takes no time.
	leader *testLeader
	// controller replaces that of the simulation.
	controller *Controller
	// skipsAdmission measures what leader can do.
	skipsAdmission bool
}

func (s *simulation) startClients(group clientGroup) *result {
	total := &result{}
	if group.controller == nil {
		group.controller = s.controller
	}
	for index := range group.storeCount * group.clientCount {
		s.lastSeed++
		work, random := group.work, rand.New(rand.NewPCG(s.lastSeed, 0))
		work.StoreID, work.ClientID = work.StoreID+strconv.Itoa(index%group.storeCount), work.ClientID+strconv.Itoa(index)
		s.clients.Go(func() {
			for s.ctx.Err() == nil {
				time.Sleep(time.Microsecond + time.Duration(random.ExpFloat64()*float64(group.pause)))
				start := time.Now()
				work.IsBlocking = work.IsBlocking || group.skipsAdmission
				grant, err := group.controller.Admit(s.ctx, work)
				if err == nil {
					if group.leader != nil {
						group.leader.execute(work.Cost)
					}
					grant.RecordReceipt(sequencer.ReceiptCommitted)
				}
				total.mutex.Lock()
				// A request that still waits at the end counts with its delay so far.
				if now := time.Now(); now.After(s.warmUpTime) {
					if total.delays = append(total.delays, now.Sub(start)); err == nil && now.Before(s.stopTime) {
						total.cost += work.Cost
					}
				}
				total.mutex.Unlock()
			}
		})
	}
	return total
}

func newPush(storePrefix string, eventCount int) Work {
	return Work{Class: ClassPush, StoreID: storePrefix, Cost: EstimatePushCost(eventCount, 350*eventCount)}
}
