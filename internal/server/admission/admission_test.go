package admission

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
)

const testDuration, maxBystanderDelay = 6 * time.Second, 100 * time.Millisecond

func TestSaturatedStoresDoNotDelayOthers(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The overload starts within the measured time.
		runSimulation(t, time.Second, time.Second+testDuration, func(t *testing.T, s *simulation) {
			leader := &testLeader{speed: 0.3 + random.Float64(), latency: time.Duration(1+random.IntN(10)) * time.Millisecond}
			bystanders := s.startClients(clientGroup{work: newPush("bystander", 1), storeCount: 200, clientCount: 2, pause: time.Second, leader: leader})
			time.Sleep(2 * time.Second)
			cause := s.startClients(clientGroup{work: newPush("cause", 10+random.IntN(40)), storeCount: 10 + random.IntN(50), clientCount: 20, leader: leader})
			s.clients.Wait()
			require.Less(t, bystanders.getDelay(0.99), maxBystanderDelay, "seed %d", seed)
			require.Greater(t, (cause.cost + bystanders.cost).Seconds(), 0.9*leader.speed*testDuration.Seconds(), "seed %d", seed)
			require.Greater(t, cause.getDelay(0.5), maxBystanderDelay, "the load must be an overload")
		})
	}
}

func TestSmallPushesDoNotQueueBehindLargeOnes(t *testing.T) {
	runSimulation(t, time.Second, testDuration, func(t *testing.T, s *simulation) {
		leader, large := &testLeader{speed: 1}, Work{Class: ClassPush, StoreID: "large", Cost: EstimatePushCost(1, 1<<20)}
		s.startClients(clientGroup{work: large, storeCount: 100, clientCount: 1, leader: leader})
		small := s.startClients(clientGroup{work: newPush("small", 1), storeCount: 50, clientCount: 1, pause: time.Second, leader: leader})
		s.clients.Wait()
		require.Less(t, small.getDelay(1), maxBystanderDelay)
	})
}

func TestLargeStoreKeepsItsUsualRateWhileManySmallOnesBurst(t *testing.T) {
	runSimulation(t, 8*time.Second, 3*testDuration, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 1, latency: 2 * time.Millisecond}
		large := s.startClients(clientGroup{work: newPush("large", 1), storeCount: 1, clientCount: 300, pause: 150 * time.Millisecond, leader: leader})
		time.Sleep(10 * time.Second)
		cause := s.startClients(clientGroup{work: newPush("cause", 40), storeCount: 200, clientCount: 2, leader: leader})
		s.clients.Wait()
		require.Less(t, large.getDelay(0.99), maxBystanderDelay)
		require.Greater(t, large.cost, 20*cause.cost/200, "the store must be far above an equal share")
	})
}

func TestUsualRateDoesNotCoverABurst(t *testing.T) {
	runSimulation(t, 10*time.Second, 3*testDuration, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 1, latency: 2 * time.Millisecond}
		bystanders := s.startClients(clientGroup{work: newPush("bystander", 1), storeCount: 100, clientCount: 1, pause: time.Second, leader: leader})
		s.startClients(clientGroup{work: newPush("cause", 1), storeCount: 5, clientCount: 20, pause: 100 * time.Millisecond, leader: leader})
		time.Sleep(8 * time.Second)
		s.startClients(clientGroup{work: newPush("cause", 10), storeCount: 5, clientCount: 200, leader: leader})
		s.clients.Wait()
		require.Less(t, bystanders.getDelay(0.99), maxBystanderDelay)
	})
}

func TestSharesAreEqualWhateverTheNumberAndSizeOfRequests(t *testing.T) {
	withTenant := func(work Work, tenant string) Work {
		work.Tenant = tenant
		return work
	}
	for name, groups := range map[string][2]clientGroup{
		"stores": {{work: newPush("a", 20), storeCount: 1, clientCount: 60}, {work: newPush("b", 200), storeCount: 1, clientCount: 300}},
		"tenants": {
			{work: withTenant(newPush("a", 40), "a"), storeCount: 1, clientCount: 50},
			{work: withTenant(newPush("b", 10), "b"), storeCount: 1000, clientCount: 1},
		},
		"classes": {
			{work: Work{Class: ClassMaintenance, Cost: time.Millisecond}, storeCount: 1, clientCount: 2},
			{work: Work{Class: ClassCatchUp, Cost: typicalCost}, storeCount: 500, clientCount: 2},
		},
		"reads": {
			{work: Work{Class: ClassCatchUp, StoreID: "a", Cost: typicalCost}, storeCount: 1, clientCount: 2},
			{work: Work{Class: ClassCatchUp, StoreID: "b", Cost: 8 * typicalCost}, storeCount: 1, clientCount: 20},
		},
	} {
		runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
			if groups[0].work.Class == ClassPush {
				leader := &testLeader{speed: 1, latency: time.Millisecond}
				groups[0].leader, groups[1].leader = leader, leader
			}
			first, second := s.startClients(groups[0]), s.startClients(groups[1])
			s.clients.Wait()
			require.InEpsilon(t, first.cost, second.cost, 0.15, name)
		})
	}
}

func TestClientOfASaturatedStorePassesItsBacklogs(t *testing.T) {
	runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
		leader, light := &testLeader{speed: 0.2}, newPush("store", 1)
		light.ClientID = "light"
		heavy := s.startClients(clientGroup{work: newPush("store", 50), storeCount: 1, clientCount: 100, leader: leader})
		single := s.startClients(clientGroup{work: light, storeCount: 1, clientCount: 1, pause: 300 * time.Millisecond, leader: leader})
		s.clients.Wait()
		require.Less(t, single.getDelay(1), heavy.getDelay(0.5)/4)
	})
}

func TestNoClassStarves(t *testing.T) {
	runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
		results := map[Class]*result{ClassPush: s.startClients(clientGroup{work: newPush("", 40), storeCount: 100, clientCount: 5, leader: &testLeader{speed: 1}})}
		for _, class := range []Class{ClassHandshake, ClassCatchUp, ClassMaintenance} {
			results[class] = s.startClients(clientGroup{work: Work{Class: class, Cost: time.Millisecond}, storeCount: 20, clientCount: 2})
		}
		s.clients.Wait()
		for class, served := range results {
			require.Greater(t, served.cost, testDuration/50, class)
			require.Less(t, served.getDelay(1), testDuration/2, class)
		}
		require.InEpsilon(t, 4*HandshakeShare*testDuration.Seconds(), results[ClassHandshake].cost.Seconds(), 0.05)
	})
}

func TestEndlessNewStoresDoNotStarveAnOldOne(t *testing.T) {
	runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
		for index := range 50 {
			s.clients.Go(func() {
				for number := index; s.ctx.Err() == nil; number += 50 {
					if grant, err := s.controller.Admit(s.ctx, Work{Class: ClassHandshake, StoreID: strconv.Itoa(number), Cost: time.Millisecond}); err == nil {
						grant.Finish(time.Millisecond)
					}
				}
			})
		}
		old := s.startClients(clientGroup{work: Work{Class: ClassHandshake, StoreID: "old", Cost: time.Millisecond}, storeCount: 1, clientCount: 1})
		s.clients.Wait()
		require.Less(t, old.getDelay(1), 2*period)
	})
}

func TestReconnectLoopsDoNotDelayANewClientOfTheirStore(t *testing.T) {
	runSimulation(t, 3*time.Second, testDuration, func(t *testing.T, s *simulation) {
		attempt := Work{Class: ClassHandshake, Cost: time.Millisecond}
		loops := s.startClients(clientGroup{work: attempt, storeCount: 1, clientCount: 500})
		attempt.ClientID = "new"
		single := s.startClients(clientGroup{work: attempt, storeCount: 1, clientCount: 1, pause: 2 * time.Second})
		s.clients.Wait()
		require.Less(t, single.getDelay(1), loops.getDelay(0.5)/10)
	})
}

func TestBlockingWorkNeverWaitsAndItsStorePays(t *testing.T) {
	runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
		leader, blocking := &testLeader{speed: 1}, newPush("holder", 200)
		blocking.IsBlocking = true
		other := s.startClients(clientGroup{work: newPush("other", 40), storeCount: 1, clientCount: 100, leader: leader})
		same := s.startClients(clientGroup{work: newPush("holder", 40), storeCount: 1, clientCount: 100, leader: leader})
		blocking.StoreID = "holder0"
		var blockingCost time.Duration
		for ; s.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			grant, isAdmitted := s.controller.TryAdmit(blocking)
			require.True(t, isAdmitted)
			if time.Now().After(s.warmUpTime) {
				blockingCost += blocking.Cost
			}
			s.clients.Go(func() {
				leader.execute(blocking.Cost)
				grant.RecordReceipt(sequencer.ReceiptCommitted)
			})
		}
		s.clients.Wait()
		require.InEpsilon(t, other.cost, same.cost+blockingCost, 0.15)
	})
}

func TestSlowLeaderDoesNotDelayTheStoresOfAnother(t *testing.T) {
	runSimulation(t, time.Second, testDuration, func(t *testing.T, s *simulation) {
		work := newPush("healthy", 40)
		work.LeaderID = 2
		s.startClients(clientGroup{work: newPush("slow", 40), storeCount: 20, clientCount: 5, leader: &testLeader{speed: 0.01}})
		healthy := s.startClients(clientGroup{work: work, storeCount: 1, clientCount: 10, pause: 50 * time.Millisecond, leader: &testLeader{speed: 1}})
		s.clients.Wait()
		require.Less(t, healthy.getDelay(1), targetDelay)
	})
}

func TestLatencyWithoutAQueueDoesNotLimitThroughput(t *testing.T) {
	for _, latency := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond} {
		runSimulation(t, 15*time.Second, testDuration, func(t *testing.T, s *simulation) {
			leader := &testLeader{speed: 1}
			busy := s.startClients(clientGroup{work: newPush("", 10), storeCount: 1, clientCount: 300, pause: time.Second, leader: leader})
			time.Sleep(3 * time.Second)
			leader.mutex.Lock()
			leader.latency = latency
			leader.mutex.Unlock()
			s.clients.Wait()
			require.Less(t, busy.getDelay(0.9), latency+maxBystanderDelay/2, "latency %v", latency)
		})
	}
}

func TestSuddenLatencyAddsNoQueueToASteadyLoad(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Millisecond, 450 * time.Millisecond} {
		runSimulation(t, 5*time.Second, testDuration, func(t *testing.T, s *simulation) {
			leader := &testLeader{speed: 2, latency: 2 * time.Millisecond}
			steady := s.startClients(clientGroup{work: newPush("", 1), storeCount: 1, clientCount: 10_000, pause: 3 * time.Second, leader: leader})
			time.Sleep(5 * time.Second)
			leader.mutex.Lock()
			leader.latency = latency
			leader.mutex.Unlock()
			s.clients.Wait()
			require.Less(t, steady.getDelay(0.999), latency+maxBystanderDelay/5, "latency %v", latency)
		})
	}
}

func TestDelayDoesNotDriftInALongOverloadFromSeveralNodes(t *testing.T) {
	runSimulation(t, 40*time.Second, testDuration, func(t *testing.T, s *simulation) {
		leader := &testLeader{speed: 0.5, latency: 5 * time.Millisecond}
		bystanders := s.startClients(clientGroup{work: newPush("bystander", 1), storeCount: 20, clientCount: 1, pause: time.Second, leader: leader})
		var results []*result
		for range 3 {
			controller := New(congestedNode{}, 4)
			defer controller.Close()
			results = append(results, s.startClients(clientGroup{work: newPush("", 40), storeCount: 10, clientCount: 10, leader: leader, controller: controller}))
			time.Sleep(3300 * time.Millisecond)
		}
		s.clients.Wait()
		require.Less(t, bystanders.getDelay(0.99), maxBystanderDelay)
		for _, served := range results {
			require.Greater(t, served.cost.Seconds(), leader.speed*testDuration.Seconds()/8, "no node may be displaced")
		}
	})
}

func TestNodeThatJoinsAnOverloadGetsAnEqualShare(t *testing.T) {
	for joinTime := 4500 * time.Millisecond; joinTime < 8*time.Second; joinTime += period {
		runSimulation(t, 40*time.Second, testDuration, func(t *testing.T, s *simulation) {
			group := clientGroup{work: newPush("", 40), storeCount: 10, clientCount: 10, leader: &testLeader{speed: 0.5, latency: 5 * time.Millisecond}}
			first := s.startClients(group)
			time.Sleep(joinTime)
			group.controller = New(congestedNode{}, 4)
			defer group.controller.Close()
			second := s.startClients(group)
			s.clients.Wait()
			require.Less(t, max(first.cost, second.cost), 2*min(first.cost, second.cost), "joinTime %v", joinTime)
		})
	}
}

func TestGrantsThatNeverEndBlockNothingForLong(t *testing.T) {
	for _, class := range []Class{ClassPush, ClassCatchUp} {
		runSimulation(t, 0, time.Minute, func(t *testing.T, s *simulation) {
			for range 20 {
				_, err := s.controller.Admit(s.ctx, Work{Class: class, StoreID: "unavailable", Cost: time.Millisecond, IsBlocking: true})
				require.NoError(t, err)
			}
			start := time.Now()
			_, err := s.controller.Admit(s.ctx, Work{Class: class, StoreID: "healthy", Cost: 2 * flowCredit})
			require.NoError(t, err)
			require.Less(t, time.Since(start), 3*period)
		})
	}
}

// The reads of stores without a majority are admitted, and then never finish.
func TestStalledReadsOfManyStoresBlockNeitherCompactionsNorOtherStores(t *testing.T) {
	const storeCount = 500
	runSimulation(t, 0, 2*time.Minute, func(t *testing.T, s *simulation) {
		var admittedCount atomic.Int64
		for index := range storeCount {
			s.clients.Go(func() {
				if _, err := s.controller.Admit(s.ctx, Work{Class: ClassCatchUp, StoreID: strconv.Itoa(index), Cost: typicalCost}); err == nil {
					admittedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		s.controller.Charge(s.ctx, "compaction", typicalCost)
		require.Less(t, time.Since(start), time.Second)

		time.Sleep(time.Minute)
		require.EqualValues(t, storeCount, admittedCount.Load())
		start = time.Now()
		_, err := s.controller.Admit(s.ctx, Work{Class: ClassCatchUp, StoreID: "healthy", Cost: typicalCost})
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
	})
}

func TestQueuesRetainNothing(t *testing.T) {
	runSimulation(t, 0, testDuration, func(t *testing.T, s *simulation) {
		s.startClients(clientGroup{work: newPush("", 40), storeCount: 100, clientCount: 5, leader: &testLeader{speed: 1}})
		s.startClients(clientGroup{work: Work{Class: ClassCatchUp, Cost: typicalCost}, storeCount: 100, clientCount: 5})
		s.clients.Wait()
		time.Sleep(3 * period)
		for _, class := range []Class{ClassPush, ClassCatchUp} {
			r := s.controller.findResource(Work{Class: class})
			now := r.lock()
			require.Equal(t, []int{0, 0}, []int{r.waiterCount, len(r.root.children)}, class)
			require.Zero(t, r.used, class)
			r.unlock(now)
		}
	})
}

func TestCanceledWaiterLeavesTheQueue(t *testing.T) {
	runSimulation(t, 0, testDuration, func(t *testing.T, s *simulation) {
		work := newPush("store", 1000)
		first, _ := s.controller.TryAdmit(work)
		ctx, cancel := context.WithTimeout(s.ctx, time.Millisecond)
		defer cancel()
		_, err := s.controller.Admit(ctx, work)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, s.controller.CountWaitingClients(work))
		first.RecordReceipt(sequencer.ReceiptCommitted)
		_, isAdmitted := s.controller.TryAdmit(work)
		require.True(t, isAdmitted)
	})
}

func TestOccasionalTasksDoNotWait(t *testing.T) {
	runSimulation(t, 0, time.Hour, func(t *testing.T, s *simulation) {
		for range 1000 {
			start := time.Now()
			s.controller.Charge(s.ctx, "sealing", typicalCost)
			require.Zero(t, time.Since(start))
			time.Sleep(70 * time.Millisecond)
		}
	})
}

func TestLateTickPausesBudgetWithoutStarvingIt(t *testing.T) {
	b := &budget{rate: 1, refillTime: time.Unix(1, 0)}
	const lateDuration = 2 * tickInterval
	for index, tick := range []struct{ duration, expectedCredit time.Duration }{
		{tickInterval, tickInterval},
		{lateDuration, 0},
		{tickInterval, lateDuration + tickInterval},
		// Ticks that are always late keep the rate.
		{lateDuration, 0},
		{lateDuration, 2 * lateDuration},
		{time.Second, 0},
		{time.Second, maxRefillDuration},
	} {
		b.credit = 0
		b.refill(b.refillTime.Add(tick.duration), true)
		require.Equal(t, tick.expectedCredit, b.credit, "tick %d", index)
	}
}

func TestLargeEventsForSeveralLeadersLeaveTheirSharedLogMostlyIdle(t *testing.T) {
	runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
		sharedLog, large := &testLeader{speed: 2}, Work{Class: ClassPush, Cost: EstimatePushCost(1, 1<<20), IsLarge: true}
		var results []*result
		for large.LeaderID = range 3 {
			large.StoreID += "large"
			results = append(results, s.startClients(clientGroup{work: large, storeCount: 12, clientCount: 1, leader: sharedLog}))
		}
		small := s.startClients(clientGroup{work: newPush("small", 1), storeCount: 50, clientCount: 1, pause: time.Second, leader: sharedLog})
		s.clients.Wait()
		require.Less(t, small.getDelay(0.5), time.Millisecond)
		require.Less(t, small.getDelay(1), large.Cost)
		for _, served := range results {
			require.Greater(t, served.cost, testDuration/20)
		}
	})
}

func TestFewWritersOfLargeEventsGetNoPauses(t *testing.T) {
	runSimulation(t, 2*time.Second, testDuration, func(t *testing.T, s *simulation) {
		work := Work{Class: ClassPush, Cost: EstimatePushCost(1, 1<<20), IsLarge: true}
		large := s.startClients(clientGroup{work: work, storeCount: 3, clientCount: 1, leader: &testLeader{speed: 1}})
		s.clients.Wait()
		require.Greater(t, large.cost, testDuration*9/10)
	})
}

func TestLargeEventWithoutAReceiptDelaysOtherLeadersOnlyBriefly(t *testing.T) {
	runSimulation(t, 0, testDuration, func(t *testing.T, s *simulation) {
		work, start := Work{Class: ClassPush, Cost: EstimatePushCost(1, 1<<20), IsLarge: true}, time.Now()
		_, isAdmitted := s.controller.TryAdmit(work)
		require.True(t, isAdmitted)
		work.LeaderID, work.IsBlocking = 2, true
		_, isAdmitted = s.controller.TryAdmit(work)
		require.True(t, isAdmitted)
		work.LeaderID, work.IsBlocking = 3, false
		_, err := s.controller.Admit(s.ctx, work)
		require.NoError(t, err)
		require.Equal(t, maxHoldTimeout, time.Since(start))
	})
}
