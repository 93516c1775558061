package pacing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const periodCount = 400

func TestBudgetFindsSpareCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 0.5, 2, 8} {
		controller, total := NewBudgetController(1), 0.0
		for range periodCount {
			load := Load{Duration: Period, IsBudgetExhausted: true}
			if controller.GetBudget() > capacity {
				load.SchedulingDelay = 2 * targetSchedulingDelay
			}
			controller.Update(load)
			total += controller.GetBudget()
		}
		require.InEpsilon(t, max(capacity, assuredShare), total/periodCount, 0.2)
	}
}

func TestBudgetLeavesProcessorsIdleAboveAssuredShare(t *testing.T) {
	for liveShare, expectedBudget := range map[float64]float64{0: maxBusyShare, 0.3: maxBusyShare - 0.3, 0.8: assuredShare} {
		controller := NewBudgetController(1)
		for range periodCount {
			controller.Update(Load{Duration: Period, CPUTime: time.Duration((liveShare + controller.GetBudget()) * float64(Period)), IsBudgetExhausted: true})
		}
		require.InEpsilon(t, expectedBudget, controller.GetBudget(), 0.05, "live share %v", liveShare)
		for range periodCount {
			controller.Update(Load{Duration: Period})
		}
		require.InEpsilon(t, assuredShare, controller.GetBudget(), 0.05, "an unused budget expires")
	}
}

func TestBudgetKeepsNetworkQueueShort(t *testing.T) {
	for name, capacity := range map[string]float64{"below the assured share": 3 * minShare, "above it": 25 * minShare} {
		controller := NewBudgetController(1)
		var queued, sent float64
		delays := []time.Duration{0}
		for index := range periodCount {
			load := Load{Duration: Period, NetworkDelay: delays[index], IsBudgetExhausted: true}
			if index%8 == 0 {
				load.SchedulingDelay = 250 * time.Microsecond // unrelated to the budget
			}
			controller.Update(load)
			sent, queued = sent+controller.GetBudget(), max(0, queued+controller.GetBudget()-capacity)
			delays = append(delays, time.Duration(queued/capacity*float64(Period)))
		}
		require.Greater(t, sent/periodCount, 0.85*capacity, name)
		require.Less(t, slices.Max(delays[periodCount/10:]), 3*maxNetworkDelay, name)
	}
}

func TestAssuredShareIsOfTheCoresThatTheProcessGets(t *testing.T) {
	const coreCount = 8
	for usedCoreCount, expectedCoreCount := range map[float64]float64{0.2: minUsableCoreCount, 3: 3, coreCount: coreCount} {
		controller := NewBudgetController(coreCount)
		load := Load{Duration: Period, CPUTime: time.Duration(usedCoreCount * float64(Period)), SchedulingDelay: maxSchedulingDelay, IsBudgetExhausted: true}
		for range periodCount {
			controller.Update(load)
		}
		require.InEpsilon(t, assuredShare*expectedCoreCount, controller.GetBudget(), 0.05)
		for range periodCount {
			controller.Update(Load{Duration: Period})
		}
		require.EqualValues(t, coreCount, controller.GetUsableCoreCount())
	}
}
