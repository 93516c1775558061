package admission

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/pacing"
)

// slowdowns delay a leader's commits by a time that varies widely, and that no window can shorten.
var slowdowns = map[string]func(l *testLeader, seed uint64){
	"slow disk": func(l *testLeader, seed uint64) { l.drawSync = newLogNormal(seed, 100*time.Millisecond) },
	"stalling disk": func(l *testLeader, seed uint64) {
		drawStall := newLogNormal(seed, 100*time.Millisecond)
		l.drawSync = func() time.Duration { return max(2*(drawStall()-200*time.Millisecond), 5*time.Millisecond) }
	},
	"delayed peers": func(l *testLeader, seed uint64) { l.drawLatency = newLogNormal(seed, 120*time.Millisecond) },
	"stolen time":   func(l *testLeader, seed uint64) { l.drawPause = newLogNormal(seed, 60*time.Millisecond) },
}

// compareWithUnlimited runs group with and without admission, on a leader that is slow from the start or after the warm-up.
func compareWithUnlimited(t *testing.T, group clientGroup, duration time.Duration, check func(t *testing.T, admitted, unlimited *result)) {
	const warmUp = 4 * time.Second
	for name, slowDown := range slowdowns {
		for seed, faultDelay := range []time.Duration{0, warmUp} {
			t.Run(fmt.Sprintf("%d stores, %s after %v", group.storeCount, name, faultDelay), func(t *testing.T) {
				var results [2]*result
				for index := range results {
					runSimulation(t, warmUp, duration, func(_ *testing.T, s *simulation) {
						group.leader, group.skipsAdmission = &testLeader{speed: 3, latency: 2 * time.Millisecond}, index == 1
						results[index] = s.startClients(group)
						time.Sleep(faultDelay)
						group.leader.mutex.Lock()
						slowDown(group.leader, uint64(seed))
						group.leader.mutex.Unlock()
						s.clients.Wait()
					})
				}
				check(t, results[0], results[1])
			})
		}
	}
}

func TestImportsKeepASlowLeaderBusy(t *testing.T) {
	for _, storeCount := range []int{1, 4} {
		compareWithUnlimited(t, clientGroup{work: newPush("", 800), storeCount: storeCount, clientCount: 8}, time.Minute, func(t *testing.T, admitted, unlimited *result) {
			minShare := 0.8
			if strings.Contains(t.Name(), "stalling") {
				// Between two stalls, the window may be too small to work ahead for the next. The
				// result also varies widely with the order of goroutines, since few stalls decide it.
				minShare = map[int]float64{1: 0.45, 4: 0.25}[storeCount]
			}
			require.Greater(t, admitted.cost.Seconds()/unlimited.cost.Seconds(), minShare)
		})
	}
}

func TestSlowLeaderAddsNoQueueToALightLoad(t *testing.T) {
	devices := clientGroup{work: newPush("", 20), storeCount: 1, clientCount: 600, pause: 2 * time.Second}
	compareWithUnlimited(t, devices, 3*testDuration, func(t *testing.T, admitted, unlimited *result) {
		require.Less(t, admitted.getDelay(0.99), unlimited.getDelay(0.99)*3/2)
	})
}

// Queues in the network keep epochs long, however little the node admits.
func TestLongEpochsDoNotLimitThroughput(t *testing.T) {
	for length := pacing.TargetEpochLength; length <= pacing.MaxEpochLength; length *= 2 {
		for _, syncDuration := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond} {
			runSimulation(t, 0, time.Minute, func(t *testing.T, s *simulation) {
				controller := New(congestedNode{length}, 4)
				defer controller.Close()
				leader := &testLeader{speed: 1, epochLength: length, drawSync: newLogNormal(0, syncDuration)}
				busy := s.startClients(clientGroup{work: newPush("", 100), storeCount: 10, clientCount: 15, leader: leader, controller: controller})
				s.clients.Wait()
				require.Greater(t, busy.cost, time.Minute/2, "epoch %v, sync %v", length, syncDuration)
			})
		}
	}
}

// At these durations, one push takes less than targetDelay and two in flight take more.
func TestSteadySyncsBesideEpochsDoNotCloseTheWindow(t *testing.T) {
	for syncDuration := 12 * time.Millisecond; syncDuration <= 36*time.Millisecond; syncDuration += 6 * time.Millisecond {
		runSimulation(t, 5*time.Second, testDuration, func(t *testing.T, s *simulation) {
			controller := New(congestedNode{pacing.TargetEpochLength}, 4)
			defer controller.Close()
			leader := &testLeader{speed: 1, epochLength: pacing.TargetEpochLength, drawSync: func() time.Duration { return syncDuration }}
			busy := s.startClients(clientGroup{work: newPush("", 40), storeCount: 10, clientCount: 30, leader: leader, controller: controller})
			s.clients.Wait()
			require.Greater(t, busy.cost, testDuration*7/10, "sync %v", syncDuration)
		})
	}
}

func TestSmallStoresDoNotWaitForANewWindowToGrow(t *testing.T) {
	runSimulation(t, 0, testDuration, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 1, latency: 100 * time.Millisecond}
		small := s.startClients(clientGroup{work: newPush("", 1), storeCount: 1000, clientCount: 1, pause: time.Second, leader: leader})
		s.clients.Wait()
		require.Less(t, small.getDelay(1), leader.latency*11/10)
	})
}

func TestDelayOfSeveralPeriodsIsMeasured(t *testing.T) {
	runSimulation(t, 30*time.Second, 4*testDuration, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 1, latency: time.Millisecond}
		busy := s.startClients(clientGroup{work: newPush("", 100), storeCount: 10, clientCount: 30, leader: leader})
		time.Sleep(2 * time.Second)
		leader.mutex.Lock()
		leader.latency = 1300 * time.Millisecond
		leader.mutex.Unlock()
		s.clients.Wait()
		require.Greater(t, busy.cost, 4*testDuration*4/10)
	})
}

func TestOnlyARisenLoadOfSmallPushesCannotRaiseItsTargetByProbes(t *testing.T) {
	const delay = 200 * time.Millisecond
	for name, load := range map[string]struct{ usualCost, cost, pushCost, expectedTarget time.Duration }{
		"risen":     {100 * time.Millisecond, 400 * time.Millisecond, time.Millisecond, targetDelay},
		"usual":     {400 * time.Millisecond, 400 * time.Millisecond, time.Millisecond, minQueueDelay + 2*delay},
		"throttled": {10 * time.Millisecond, 100 * time.Millisecond, time.Millisecond, minQueueDelay + 2*delay},
		"import":    {100 * time.Millisecond, 400 * time.Millisecond, 20 * time.Millisecond, minQueueDelay + 2*delay},
	} {
		w, now := newWindow(congestedNode{}.GetEpochLength), time.Now().Add(period)
		w.load = usualRate{meanCost: load.usualCost, sampleCount: maxSampleCount}
		for range 5 {
			for range load.cost / load.pushCost {
				w.recordStart(Work{Cost: load.pushCost})
				w.recordEnd(now.Add(delay), Grant{startTime: now, isCommitted: true}, load.pushCost)
			}
			now = now.Add(period)
			w.startPeriod(now, 1)
		}
		require.Equal(t, load.expectedTarget, w.getTarget(), name)
	}
}

// On slow processors, an overload commits little more than the usual load, so that must not soon become usual.
func TestOverloadOfSmallPushesRaisesItsTargetOnlyAfterMinutes(t *testing.T) {
	const usualCost, cost, pushCost, delay = 150 * time.Millisecond, 220 * time.Millisecond, time.Millisecond, 200 * time.Millisecond
	w, now := newWindow(congestedNode{}.GetEpochLength), time.Now().Add(period)
	w.load = usualRate{meanCost: usualCost, sampleCount: 10}
	for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += period {
		if elapsed <= time.Minute {
			require.Equal(t, targetDelay, w.getTarget(), "after %v", elapsed)
		}
		for range cost / pushCost {
			w.recordStart(Work{Cost: pushCost})
			w.recordEnd(now.Add(delay), Grant{startTime: now, isCommitted: true}, pushCost)
		}
		now = now.Add(period)
		w.startPeriod(now, 1)
	}
	require.Equal(t, minQueueDelay+baseDelayFactor*delay, w.getTarget())
}

const maxGradualDelay = 500 * time.Millisecond

// runGradualOverload starts at 85% of a leader's capacity, and adds 1.7% of it each second. It returns the bystanders' result.
func runGradualOverload(s *simulation) *result {
	leader := &testLeader{speed: 0.5, drawSync: newLogNormal(1, 5*time.Millisecond)}
	bystanders := s.startClients(clientGroup{work: newPush("bystander", 1), storeCount: 40, clientCount: 1, pause: time.Second, leader: leader})
	for clientCount := 50; s.ctx.Err() == nil; clientCount = 2 {
		s.startClients(clientGroup{work: newPush("cause", 100), storeCount: 20, clientCount: clientCount, pause: 10 * time.Second, leader: leader})
		time.Sleep(2 * time.Second)
	}
	s.clients.Wait()
	return bystanders
}

// Every store stays within twice its usual rate, so only a probe can show that the delay is a queue.
func TestDelayFallsAfterAGradualOverload(t *testing.T) {
	runSimulation(t, 100*time.Second, 20*time.Second, func(t *testing.T, s *simulation) {
		require.Less(t, runGradualOverload(s).getDelay(0.5), maxGradualDelay)
	})
}

func TestGradualOverloadDoesNotDelayBystanders(t *testing.T) {
	runSimulation(t, 0, 2*time.Minute, func(t *testing.T, s *simulation) {
		require.Less(t, runGradualOverload(s).getDelay(0.99), maxGradualDelay)
	})
}

func TestTargetReturnsAfterASlowDiskRecoversUnderOverload(t *testing.T) {
	runSimulation(t, 30*time.Second, testDuration, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 0.5, drawSync: newLogNormal(0, 100*time.Millisecond)}
		bystanders := s.startClients(clientGroup{work: newPush("bystander", 1), storeCount: 20, clientCount: 1, pause: time.Second, leader: leader})
		s.startClients(clientGroup{work: newPush("cause", 40), storeCount: 20, clientCount: 20, leader: leader})
		time.Sleep(10 * time.Second)
		leader.mutex.Lock()
		leader.drawSync = nil
		leader.mutex.Unlock()
		s.clients.Wait()
		require.Less(t, bystanders.getDelay(0.99), maxBystanderDelay)
	})
}

// A node that starts behind the queue of another takes that for the base delay, until all probe together.
func TestNodesThatStartInTurnDoNotRaiseEachOthersTargets(t *testing.T) {
	for _, interval := range []time.Duration{400 * time.Millisecond, 1900 * time.Millisecond, 3300 * time.Millisecond} {
		runSimulation(t, 40*time.Second, testDuration, func(t *testing.T, s *simulation) {
			leader := &testLeader{speed: 0.5, latency: 5 * time.Millisecond}
			bystanders := s.startClients(clientGroup{work: newPush("bystander", 1), storeCount: 20, clientCount: 1, pause: time.Second, leader: leader})
			for range 3 {
				controller := New(congestedNode{}, 4)
				defer controller.Close()
				s.startClients(clientGroup{work: newPush("", 40), storeCount: 10, clientCount: 30, leader: leader, controller: controller})
				time.Sleep(interval)
			}
			s.clients.Wait()
			require.Less(t, bystanders.getDelay(0.99), maxGradualDelay, "interval %v", interval)
		})
	}
}

// Leaders and devices move in a fault, so a node's load for one leader may have been much lower until recently.
func TestEarlierLoadDoesNotThrottleASteadyOneInAFault(t *testing.T) {
	const historyDuration, faultTime, latency = 135 * time.Second, 145 * time.Second, 200 * time.Millisecond
	runSimulation(t, faultTime, 2300*time.Millisecond, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 2, latency: 2 * time.Millisecond}
		depot := clientGroup{work: newPush("depot", 1), storeCount: 1, clientCount: 200, pause: 3 * time.Second, leader: leader}
		s.startClients(depot)
		time.Sleep(historyDuration)
		depot.work.ClientID, depot.clientCount = "moved", 5000
		moved := s.startClients(depot)
		time.Sleep(faultTime - historyDuration)
		leader.mutex.Lock()
		leader.latency = latency
		leader.mutex.Unlock()
		s.clients.Wait()
		require.Less(t, moved.getDelay(0.99), latency+maxBystanderDelay/5)
	})
}

// saturatedNode has live work on all its cores.
type saturatedNode struct{}

func (saturatedNode) GetEpochLength() time.Duration { return pacing.TargetEpochLength }
func (saturatedNode) MeasureLoad() pacing.Load {
	return pacing.Load{Duration: pacing.Period, CoreCount: 2, LiveTime: 2 * pacing.Period}
}

// Saturated processors serve their queue in bursts, and the gaps between those must not count as a fault.
func TestStallsOfASaturatedNodeDoNotRaiseTheTarget(t *testing.T) {
	runSimulation(t, 0, 4*testDuration, func(t *testing.T, s *simulation) {
		controller := New(saturatedNode{}, 2)
		defer controller.Close()
		leader := &testLeader{speed: 0.5}
		work := newPush("", 1)
		s.startClients(clientGroup{work: work, storeCount: 1000, clientCount: 1, pause: time.Second / 3, leader: leader, controller: controller})
		time.Sleep(testDuration)
		leader.mutex.Lock()
		leader.drawPause = newLogNormal(1, 80*time.Millisecond)
		leader.mutex.Unlock()
		for r := controller.findResource(work); s.ctx.Err() == nil; time.Sleep(period) {
			now := r.lock()
			target := r.window.getTarget()
			r.unlock(now)
			require.Equal(t, targetDelay, target)
		}
	})
}

func TestCollectionsNearCapacityAddNoQueue(t *testing.T) {
	var results [2]*result
	for index := range results {
		runSimulation(t, 3*time.Second, 2*testDuration, func(_ *testing.T, s *simulation) {
			controller, isPause := New(saturatedNode{}, 2), false
			defer controller.Close()
			leader := &testLeader{speed: 0.62, epochLength: pacing.BusyEpochLength, drawSync: newLogNormal(1, 5*time.Millisecond), drawPause: func() time.Duration {
				if isPause = !isPause; isPause {
					return 80 * time.Millisecond
				}
				return 3100 * time.Millisecond
			}}
			devices := clientGroup{work: newPush("", 1), storeCount: 600, clientCount: 10, pause: 1200 * time.Millisecond, leader: leader, controller: controller, skipsAdmission: index == 1}
			results[index] = s.startClients(devices)
			s.clients.Wait()
		})
	}
	require.Less(t, results[0].getDelay(0.99), results[1].getDelay(0.99)*5/4)
}
