package admission

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/sequencer"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 12, "number of seeds of TestOverloadOfAnyShapeDoesNotDelayBystanders")

const (
	// flushCost is the work of a leader for each store in each flushInterval with a commit. EstimatePushCost omits it.
	flushCost, flushInterval = 100 * time.Microsecond, 5 * time.Millisecond
	// maxDeviceBatchCount is the number of events in the largest push of a deferred device.
	maxDeviceBatchCount = 45
	// The history ends at overloadStartTime, and the overload stays at its peak for peakDuration.
	overloadStartTime, peakDuration = 30 * time.Second, 10 * time.Second
	resultWindowDuration            = 5 * time.Second
)

// fleet runs devices that commit events at random times, whatever their backlog, and have one push in flight.
type fleet struct {
	*simulation
	leader    *testLeader
	startTime time.Time

	mutex      sync.Mutex
	flushTimes map[string]time.Time
	// committedCount is the number of events that have committed after the warm-up.
	committedCount int
}

// storeGroup has rates in events/s for all its stores together. getRate takes the time since the start, and is at most maxRate.
type storeGroup struct {
	name                                 string
	storeCount, deviceCount, tenantCount int
	skew, maxRate                        float64
	getRate                              func(elapsed time.Duration) float64
}

func (f *fleet) push(work Work, eventCount int) {
	grant, err := f.controller.Admit(f.ctx, work)
	if err != nil {
		return
	}
	f.mutex.Lock()
	if time.Since(f.flushTimes[work.StoreID]) > flushInterval {
		f.flushTimes[work.StoreID], work.Cost = time.Now(), work.Cost+flushCost
	}
	if now := time.Now(); now.After(f.warmUpTime) && now.Before(f.stopTime) {
		f.committedCount += eventCount
	}
	f.mutex.Unlock()
	f.leader.execute(work.Cost)
	grant.RecordReceipt(sequencer.ReceiptCommitted)
}

// startStores returns the delays of the group's events, by the resultWindowDuration in which they were created.
func (f *fleet) startStores(group storeGroup) []result {
	results := make([]result, f.stopTime.Sub(f.startTime)/resultWindowDuration+1)
	var totalWeight float64
	for storeIndex := range group.storeCount {
		totalWeight += math.Pow(float64(storeIndex+1), -group.skew)
	}
	for index := range group.storeCount * group.deviceCount {
		f.lastSeed++
		random, storeIndex := rand.New(rand.NewPCG(f.lastSeed, 0)), index%group.storeCount
		maxDeviceRate := group.maxRate * math.Pow(float64(storeIndex+1), -group.skew) / totalWeight / float64(group.deviceCount)
		drawNextTime := func(eventTime time.Time) time.Time {
			for eventTime.Before(f.stopTime) {
				eventTime = eventTime.Add(time.Duration(random.ExpFloat64() / maxDeviceRate * float64(time.Second)))
				if random.Float64()*group.maxRate < group.getRate(eventTime.Sub(f.startTime)) {
					break
				}
			}
			return eventTime
		}
		f.clients.Go(func() {
			for nextTime := drawNextTime(f.startTime); nextTime.Before(f.stopTime) && f.ctx.Err() == nil; {
				time.Sleep(time.Until(nextTime))
				var eventTimes []time.Time
				for ; !nextTime.After(time.Now()) && nextTime.Before(f.stopTime) && len(eventTimes) < maxDeviceBatchCount; nextTime = drawNextTime(nextTime) {
					eventTimes = append(eventTimes, nextTime)
				}
				work := newPush(group.name+strconv.Itoa(storeIndex), len(eventTimes))
				work.Tenant, work.ClientID = strconv.Itoa(storeIndex%group.tenantCount), strconv.Itoa(index)
				f.push(work, len(eventTimes))
				for _, eventTime := range eventTimes {
					window := &results[eventTime.Sub(f.startTime)/resultWindowDuration]
					window.mutex.Lock()
					window.delays = append(window.delays, time.Since(eventTime))
					window.mutex.Unlock()
				}
			}
		})
	}
	return results
}

func (f *fleet) setLatency(latency time.Duration) {
	f.leader.mutex.Lock()
	defer f.leader.mutex.Unlock()
	f.leader.latency = latency
}

func (f *fleet) sleepUntil(elapsed time.Duration) { time.Sleep(time.Until(f.startTime.Add(elapsed))) }

// overloadShape is one case of the property.
type overloadShape struct {
	storeCount, tenantCount int
	skew                    float64
	// offeredFactor is the peak rate, relative to the events that the leader could commit in full batches.
	offeredFactor float64
	rampDuration  time.Duration
	history       string
	leaderKind    string
	// bystanderRate is that of each small bystander, in events/s.
	bystanderRate float64
}

func drawOverloadShape(seed uint64) overloadShape {
	random := rand.New(rand.NewPCG(seed, 2))
	// Twelve consecutive seeds cover all pairs of a history and a leader.
	return overloadShape{
		storeCount: []int{10, 100, 500, 1000}[random.IntN(4)], tenantCount: []int{1, 1, 3, 40}[random.IntN(4)],
		skew: random.Float64(), offeredFactor: 0.8 + 2*random.Float64(),
		rampDuration:  []time.Duration{0, 0, 5 * time.Second, 40 * time.Second}[random.IntN(4)],
		history:       []string{"steady", "import", "idle", "fault"}[seed%4],
		leaderKind:    []string{"fast", "slow disk", "distant"}[seed%3],
		bystanderRate: 0.5,
	}
}

// run returns the worst window's p99 of small bystanders and of a large one, and the share of the leader's highest rate that commits at the peak.
func (shape overloadShape) run(t *testing.T, seed uint64, isOverloaded bool) (smallDelay, largeDelay time.Duration, throughputShare float64) {
	// An equal share must cover the small bystanders several times.
	speed := max(0.3, float64(shape.storeCount)/1500)
	usualRate := 1600 * speed
	maxRate := speed / (EstimatePushCost(maxDeviceBatchCount, 350*maxDeviceBatchCount) / maxDeviceBatchCount).Seconds()
	runSimulation(t, overloadStartTime+shape.rampDuration, peakDuration, func(_ *testing.T, s *simulation) {
		s.lastSeed = seed << 20
		leader := &testLeader{speed: speed, drawSync: newLogNormal(seed, 3*time.Millisecond)}
		switch shape.leaderKind {
		case "slow disk":
			leader.drawSync = newLogNormal(seed, 30*time.Millisecond)
		case "distant":
			leader.latency = 80 * time.Millisecond
		}
		f := &fleet{simulation: s, leader: leader, startTime: time.Now(), flushTimes: map[string]time.Time{}}
		isIdle := func(elapsed time.Duration) bool {
			return shape.history == "idle" && elapsed > 5*time.Second && elapsed < overloadStartTime-2*time.Second
		}
		startBystanders := func(group storeGroup) []result {
			group.tenantCount, group.getRate = shape.tenantCount, func(elapsed time.Duration) float64 {
				if isIdle(elapsed) {
					return 0
				}
				return group.maxRate
			}
			return f.startStores(group)
		}
		small := startBystanders(storeGroup{name: "small", storeCount: 120, deviceCount: 2, maxRate: 120 * shape.bystanderRate})
		var large []result
		// A tenant's share need not cover a large store.
		if shape.tenantCount <= 3 {
			large = startBystanders(storeGroup{name: "large", storeCount: 1, deviceCount: 300, maxRate: 150})
		}
		peakRate := usualRate
		if isOverloaded {
			peakRate = shape.offeredFactor * maxRate
		}
		f.startStores(storeGroup{
			name: "cause", storeCount: shape.storeCount, deviceCount: max(600/shape.storeCount, 3), tenantCount: shape.tenantCount, skew: shape.skew, maxRate: peakRate,
			getRate: func(elapsed time.Duration) float64 {
				if isIdle(elapsed) {
					return 0
				}
				return usualRate + (peakRate-usualRate)*min(max(float64(elapsed-overloadStartTime)/float64(shape.rampDuration+1), 0), 1)
			},
		})
		switch latency := leader.latency; shape.history {
		case "import":
			f.sleepUntil(10 * time.Second)
			for index := range 8 {
				s.clients.Go(func() {
					for time.Since(f.startTime) < overloadStartTime-3*time.Second {
						f.push(newPush("cause"+strconv.Itoa(index), 300), 0)
					}
				})
			}
		case "fault":
			f.sleepUntil(15 * time.Second)
			f.setLatency(latency + 300*time.Millisecond)
			f.sleepUntil(overloadStartTime - 5*time.Second)
			f.setLatency(latency)
		}
		s.clients.Wait()
		findWorstDelay := func(results []result) (worst time.Duration) {
			for index := int(overloadStartTime / resultWindowDuration); index < len(results)-1; index++ {
				worst = max(worst, results[index].getDelay(0.99))
			}
			return worst
		}
		smallDelay, largeDelay = findWorstDelay(small), findWorstDelay(large)
		throughputShare = float64(f.committedCount) / peakDuration.Seconds() / min(maxRate, peakRate)
	})
	return smallDelay, largeDelay, throughputShare
}

func TestOverloadOfAnyShapeDoesNotDelayBystanders(t *testing.T) {
	for seed := range *overloadSeedCount {
		shape := drawOverloadShape(seed)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			usualDelay, _, _ := shape.run(t, seed, false)
			smallDelay, largeDelay, throughputShare := shape.run(t, seed, true)
			t.Logf("p99 %d ms, in the overload %d and %d ms; throughput %.2f; %v", usualDelay.Milliseconds(), smallDelay.Milliseconds(), largeDelay.Milliseconds(), throughputShare, shape)
			require.Less(t, smallDelay, 3*usualDelay+maxGradualDelay)
			// A probe of a slow leader lasts up to a period, and admits only half of the usual load.
			require.Less(t, largeDelay, 3*usualDelay+maxGradualDelay+min(probeTargetCount*usualDelay, period))
			require.Greater(t, throughputShare, 0.45)
		})
	}
}

// These bystanders push about as often as the other stores do when the capacity is reached.
func TestKnownBugSlowRushDoesNotDelayStoresNearAnEqualShare(t *testing.T) {
	knownbug.ExpectFailure(t, "K681", `is not less than "500ms"`)
	shape := overloadShape{storeCount: 1000, tenantCount: 1, skew: 0.3, offeredFactor: 1, rampDuration: 40 * time.Second, history: "steady", leaderKind: "fast", bystanderRate: 2}
	smallDelay, _, _ := shape.run(t, 0, true)
	require.Less(t, smallDelay, maxGradualDelay)
}

// An HTTP push leaves the queue at its timeout, so its attempts do not add up to one long wait.
func TestLargePushOfAStoreBelowItsShareStartsBeforeItsTimeout(t *testing.T) {
	for _, neighborCount := range []int{0, 1} {
		runSimulation(t, 5*time.Second, testDuration, func(t *testing.T, s *simulation) {
			leader := &testLeader{speed: 1, latency: 2 * time.Millisecond}
			busy := s.startClients(clientGroup{work: newPush("busy", 20), storeCount: 600, clientCount: 1, leader: leader})
			s.startClients(clientGroup{work: newPush("quiet", 1), storeCount: 1, clientCount: neighborCount, pause: time.Second, leader: leader})
			time.Sleep(5 * time.Second)
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			work := newPush("quiet0", 1000)
			work.ClientID = "writer"
			grant, err := s.controller.Admit(ctx, work)
			require.NoError(t, err, "neighborCount %d", neighborCount)
			leader.execute(work.Cost)
			grant.RecordReceipt(sequencer.ReceiptCommitted)
			_, err = s.controller.Admit(ctx, work)
			require.ErrorIs(t, err, context.DeadlineExceeded, "the store must pay for its first push")
			s.clients.Wait()
			require.Greater(t, busy.getDelay(0.5), maxBystanderDelay, "the load must be an overload")
		})
	}
}
