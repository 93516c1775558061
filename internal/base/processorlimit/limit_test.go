package processorlimit

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// machine is a fluid model of a kernel that divides the cores equally among runnable threads.
type machine struct {
	controller
	// otherDemand is the cores that other processes want, with a thread for each.
	otherDemand float64
}

func newMachine(coreCount int, otherDemand float64) *machine {
	return &machine{controller{coreCount: coreCount, limit: coreCount}, otherDemand}
}

// run returns the limit after each of sampleCount samples, for a process that wants demand cores.
func (m *machine) run(sampleCount int, demand float64) (limits []int) {
	for range sampleCount {
		coreCount, limit := float64(m.coreCount), float64(m.limit)
		// A burst makes all threads runnable.
		speed := min(coreCount/(limit+m.otherDemand), 1)
		used := min(demand, speed*limit)
		m.addSample(usage{used: used, waiting: used/speed - used, idle: max(coreCount-used-m.otherDemand, 0)})
		limits = append(limits, m.limit)
	}
	return limits
}

func TestLimitSettlesAtTheCoresThatOthersLeave(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount           int
		demand, otherDemand float64
		expectedLimits      []int
	}{
		"dedicated machine":                {8, 2, 0.1, []int{8}},
		"shared machine":                   {4, 1.1, 1.8, []int{4, 2}},
		"three nodes on two cores":         {2, 0.5, 1, []int{2}},
		"load above the remaining cores":   {8, 2, 6, []int{8, 3}},
		"idle process on a busy machine":   {8, 0.05, 8, []int{8}},
		"saturated beside other processes": {4, 4, 4, []int{4}},
	} {
		limits := newMachine(test.coreCount, test.otherDemand).run(100, test.demand)
		require.Equal(t, test.expectedLimits, slices.Compact(limits), name)
	}
}

func TestLimitRisesAgain(t *testing.T) {
	for name, test := range map[string]struct {
		demand, otherDemand float64
		maxSampleCount      int
	}{
		"the other processes end":       {0.5, 0, raisingSampleCount},
		"the load ends":                 {0, 8, raisingSampleCount},
		"the load grows and none idles": {8, 8, 4 * raisingSampleCount},
	} {
		m := newMachine(8, 8)
		m.run(20, 0.5)
		require.Equal(t, minLimit, m.limit, name)
		m.otherDemand = test.otherDemand
		m.run(test.maxSampleCount, test.demand)
		require.Equal(t, []int{8}, slices.Compact(m.run(100, test.demand)), name)
	}
}

func TestOneBusySampleKeepsTheLimit(t *testing.T) {
	m := newMachine(4, 1.8)
	m.run(20, 1.1)
	for range 10 {
		require.Equal(t, []int{2}, slices.Compact(append(m.run(1, 4), m.run(1, 1.1)...)))
	}
}

func TestCountersShowTheWorkOfThisProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the counters come from /proc")
	}
	start, err := readCounters()
	require.NoError(t, err)
	require.Len(t, start.idleSeconds, runtime.NumCPU())
	require.Eventually(t, func() bool {
		current, err := readCounters()
		return err == nil && current.measureSince(start).used > 0
	}, time.Minute, time.Millisecond)
}
