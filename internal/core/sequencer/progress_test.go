package sequencer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstAppSeed   = flag.Uint64("first-app-seed", 0, "first seed of the tests with random apps")
	appSeedCount   = flag.Uint64("app-seed-count", 8, "number of seeds of the tests with random apps")
	maxWriterCount = flag.Int("max-writer-count", 30, "highest number of ordinary devices in the tests with random apps")
)

// estimateAnswerTime returns how long a writer of g takes for an offer, if only its own events need a replay.
func (g *writerGroup) estimateAnswerTime() time.Duration {
	const recordOverhead = 40
	eventCount := min(max(g.backlogCount, 1), 1024)
	answerTime := g.roundTrip*3/2 + modelFlushInterval + 2*modelCommitLatency + time.Duration(eventCount)*g.reducerCost
	if g.uplinkBytesPerSecond > 0 {
		answerTime += time.Duration(min(eventCount*(g.paddingSize+recordOverhead), max(256<<10, g.paddingSize))) * time.Second / time.Duration(g.uplinkBytesPerSecond)
	}
	return answerTime
}

// computeWaitBound is the bound of docs/contention.md for a writer of own.
func (app modelApp) computeWaitBound(own *writerGroup) time.Duration {
	var sum, slowest time.Duration
	for index := range app.groups {
		g, answerCount := &app.groups[index], 0
		switch {
		case g.isFiltered && app.isCounter:
			answerCount = cascadeReplacementCount // Each waits for a queue that is just short of a cascade.
		case g.isFiltered || app.isCounter || g.requestTimeout > 0:
			answerCount = 2
		}
		sum, slowest = sum+time.Duration(answerCount*g.count)*g.estimateAnswerTime(), max(slowest, g.estimateAnswerTime())
	}
	return sum + 4*slowest + 8*own.estimateAnswerTime() + time.Second
}

func requireBoundedWaits(t *testing.T, app modelApp, seed uint64) []groupResult {
	results, counters := runApp(t, app, seed)
	t.Logf("%+v: offers=%d replacements=%d evictions=%d", app, counters.OfferCount, counters.ReplacementCount, counters.EvictionCount)
	for index, result := range results {
		t.Logf("group %d: %v bound=%v", index, result, app.computeWaitBound(&app.groups[index]))
	}
	for index, result := range results {
		require.Zero(t, result.pendingCount, "group %d", index)
		require.Less(t, result.longestGap, app.computeWaitBound(&app.groups[index]), "group %d", index)
	}
	return results
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawDevices returns devices on ordinary links.
func drawDevices(random *rand.Rand) writerGroup {
	g := writerGroup{
		count: choose(random, 4, *maxWriterCount/3, *maxWriterCount), roundTrip: time.Duration(choose(random, 20, 100, 400)) * time.Millisecond,
		keyCount: choose(random, 0, 1, 1, 2, 5), wholeStoreShare: choose(random, 0, 0, 0.05), reducerCost: choose(random, 0, 100*time.Microsecond),
	}
	g.rate, g.sharedKeyCount = choose(random, 5.0, 20, 60)/float64(g.count), max(g.keyCount, choose(random, 1, 4, 20, 200))
	return g
}

// drawApp adds to such devices up to four kinds of writers that are expensive to wait for.
func drawApp(random *rand.Rand) modelApp {
	devices := drawDevices(random)
	app := modelApp{groups: []writerGroup{devices}, duration: 40 * time.Second, isCounter: random.IntN(2) == 0, isValidating: random.IntN(2) == 0}
	topicDevices, slowReducer, thinUplink, backend := devices, devices, devices, devices
	topicDevices.isFiltered, topicDevices.keyCount, topicDevices.wholeStoreShare = true, max(devices.keyCount, 1), 0
	slowReducer.count, slowReducer.rate, slowReducer.backlogCount, slowReducer.reducerCost = 1, 0, choose(random, 200, 1500), 3*time.Millisecond
	thinUplink.count, thinUplink.rate, thinUplink.backlogCount, thinUplink.paddingSize, thinUplink.uplinkBytesPerSecond = 1, 0, 1500, 200, 125_000
	backend.count, backend.rate, backend.requestTimeout = 2, 0.2, choose(random, 2*devices.roundTrip+100*time.Millisecond, time.Minute)
	for _, g := range []writerGroup{topicDevices, slowReducer, thinUplink, backend} {
		if random.IntN(3) == 0 {
			app.groups = append(app.groups, g)
		}
	}
	return app
}

func runSeeds(t *testing.T, check func(t *testing.T, seed uint64, random *rand.Rand)) {
	for offset := range *appSeedCount {
		seed := *firstAppSeed + offset
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			check(t, seed, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func TestRandomAppsHaveBoundedWaits(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) { requireBoundedWaits(t, drawApp(random), seed) })
}

// requireKeysCostLittle compares devices with the same ones without conflict keys.
func requireKeysCostLittle(t *testing.T, devices writerGroup, seed uint64) {
	app := modelApp{groups: []writerGroup{devices}, duration: 10 * time.Second}
	withKeys := requireBoundedWaits(t, app, seed)[0]
	app.groups = slices.Clone(app.groups)
	app.groups[0].keyCount = 0
	require.Less(t, withKeys.p99, 2*requireBoundedWaits(t, app, seed)[0].p99)
}

func TestRandomKeysAreNeverMuchSlowerThanNone(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		devices := drawDevices(random)
		devices.keyCount = choose(random, 1, 2, 2, 5)
		devices.sharedKeyCount = max(devices.sharedKeyCount, devices.keyCount)
		requireKeysCostLittle(t, devices, seed)
	})
}

func TestTwoKeysAreNotMuchSlowerThanNone(t *testing.T) {
	for _, sharedKeyCount := range []int{20, 200} {
		requireKeysCostLittle(t, writerGroup{count: 20, rate: 5, roundTrip: 200 * time.Millisecond, keyCount: 2, sharedKeyCount: sharedKeyCount}, 1)
	}
}

func TestExpensiveWritersHaveBoundedWaits(t *testing.T) {
	shared := writerGroup{count: 30, rate: 0.7, roundTrip: 200 * time.Millisecond, keyCount: 1, sharedKeyCount: 1}
	topicDevices, office := shared, shared
	topicDevices.isFiltered, office.count, office.rate, office.roundTrip = true, 5, 4, 20*time.Millisecond
	slowReducer := writerGroup{count: 1, roundTrip: 80 * time.Millisecond, backlogCount: 1000, reducerCost: 3 * time.Millisecond, keyCount: 1, sharedKeyCount: 1}
	thinUplink := writerGroup{count: 1, roundTrip: 200 * time.Millisecond, backlogCount: 3000, paddingSize: 200, uplinkBytesPerSecond: 125_000, keyCount: 1, sharedKeyCount: 1}
	spreadTopicDevices, wholeStore := topicDevices, shared
	spreadTopicDevices.sharedKeyCount, wholeStore.keyCount = 1000, 0
	distant := writerGroup{count: 10, rate: 1.5, roundTrip: 1500 * time.Millisecond}
	backend := writerGroup{count: 1, rate: 0.2, roundTrip: 2 * time.Millisecond, requestTimeout: time.Second}
	for name, app := range map[string]modelApp{
		"counter":                {groups: []writerGroup{shared}, isCounter: true},
		"validating reducer":     {groups: []writerGroup{shared}, isCounter: true, isValidating: true},
		"topics":                 {groups: []writerGroup{topicDevices}},
		"topics and whole store": {groups: []writerGroup{spreadTopicDevices, wholeStore}},
		"slow reducer":           {groups: []writerGroup{office, slowReducer}},
		"thin uplink":            {groups: []writerGroup{office, thinUplink}, isCounter: true},
		"repeated request":       {groups: []writerGroup{distant, backend}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app.duration = time.Minute
			requireBoundedWaits(t, app, 1)
		})
	}
}

// Neither device could answer for a full chain within MaxTimeout, but the size of its chain is the protocol's choice.
func TestChainThatExceedsEveryTimeoutIsShortened(t *testing.T) {
	office := writerGroup{count: 3, rate: 2, roundTrip: 20 * time.Millisecond}
	for name, returning := range map[string]writerGroup{
		"slow reducer": {count: 1, roundTrip: 80 * time.Millisecond, backlogCount: 1000, reducerCost: 10 * time.Millisecond},
		"thin uplink":  {count: 1, roundTrip: 200 * time.Millisecond, backlogCount: 1000, paddingSize: 200, uplinkBytesPerSecond: 6000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			results, _ := runApp(t, modelApp{groups: []writerGroup{office, returning}, duration: 3 * time.Minute, isCounter: true}, 1)
			require.Less(t, results[1].longestGap, time.Minute)
		})
	}
}

func TestSerialKeyDoesNotDelayOtherKeys(t *testing.T) {
	for name, isCounter := range map[string]bool{"counter": true, "topics": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			groups := []writerGroup{
				{count: 5, rate: 2, roundTrip: 100 * time.Millisecond, keyCount: 1, sharedKeyCount: 30, keyPrefix: "job/"},
				{count: 30, rate: 1, roundTrip: 100 * time.Millisecond, keyCount: 1, sharedKeyCount: 1, isFiltered: !isCounter},
			}
			if !isCounter {
				groups = append(groups, writerGroup{count: 1, rate: 0.2, roundTrip: 100 * time.Millisecond})
			}
			results := requireBoundedWaits(t, modelApp{groups: groups, duration: 20 * time.Second, isCounter: isCounter}, 1)
			require.Less(t, results[0].longestGap, time.Second)
		})
	}
}

// The first group writes once, as the counter of the second becomes contended (K614).
func TestEndedCascadeDoesNotDelayItsScope(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for name, test := range map[string]struct {
		first      writerGroup
		startDelay time.Duration
	}{
		"whole store": {writerGroup{count: 1, backlogCount: 1, roundTrip: 2 * roundTrip}, 8 * time.Second},
		"key":         {writerGroup{count: 15, backlogCount: 1, roundTrip: roundTrip, keyCount: 1, sharedKeyCount: 1, keyPrefix: "job/"}, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			groups := []writerGroup{
				test.first,
				{count: 30, rate: 1, startDelay: 1600 * time.Millisecond, roundTrip: roundTrip, keyCount: 1, sharedKeyCount: 1, keyPrefix: "counter/"},
				{count: 3, rate: 1, startDelay: test.startDelay, roundTrip: roundTrip, keyCount: 1, sharedKeyCount: 1, keyPrefix: "job/"},
			}
			results := requireBoundedWaits(t, modelApp{groups: groups, duration: 30 * time.Second, isCounter: true, wholeStoreKey: "counter/0"}, 1)
			require.Less(t, results[2].longestGap, time.Second)
		})
	}
}
