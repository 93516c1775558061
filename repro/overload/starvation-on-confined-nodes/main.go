package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wistera/lineal/client"
)

const (
	crewDeviceCount = 5
	reportInterval  = 10 * time.Second
	maxAllowedWait  = 30 * time.Second
)

// writer is a device, and the longest time for which it has had pending events without an outcome.
type writer struct {
	store                     *client.Store
	mutex                     sync.Mutex
	commitCount, outcomeCount int
	waitStartTime             time.Time
	maxWait                   time.Duration
}

func (w *writer) addEvents(commitCount, outcomeCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isWaiting := w.commitCount > w.outcomeCount
	if isWaiting {
		w.maxWait = max(w.maxWait, time.Since(w.waitStartTime))
	}
	if !isWaiting || outcomeCount > 0 {
		w.waitStartTime = time.Now()
	}
	w.commitCount, w.outcomeCount = w.commitCount+commitCount, w.outcomeCount+outcomeCount
}

func sumWriters(writers []*writer) (outcomeCount, pendingCount int, maxWait time.Duration) {
	for _, current := range writers {
		current.addEvents(0, 0)
		current.mutex.Lock()
		outcomeCount, pendingCount = outcomeCount+current.outcomeCount, pendingCount+current.commitCount-current.outcomeCount
		maxWait = max(maxWait, current.maxWait)
		current.mutex.Unlock()
	}
	return outcomeCount, pendingCount, maxWait.Round(100 * time.Millisecond)
}

// confineNodes moves all nodes to the last core, beside busyCount busy loops that end with this process.
func confineNodes(nodes []*node, busyCount int) {
	core := strconv.Itoa(getSetting("CORE", runtime.NumCPU()-1))
	for _, confined := range nodes {
		requireNoError(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", core, strconv.Itoa(confined.command.Process.Pid)).Run(), "run taskset")
	}
	for range busyCount {
		command := exec.Command("taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done")
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireNoError(command.Start(), "start a busy loop")
	}
}

func main() {
	startScenario(400 * time.Second)
	nodes := startCluster(3)
	crewCount, depotCount := getSetting("CREW_COUNT", 250)*crewDeviceCount, getSetting("DEPOT_DEVICE_COUNT", 100)
	var writers []*writer
	for index := range crewCount + depotCount {
		added, storeID := &writer{}, "depot"
		if index < crewCount {
			storeID = fmt.Sprint("crew-", index/crewDeviceCount)
		}
		added.store = openDevice(nodes, &link{}, client.Options{
			StoreID: storeID, ClientID: fmt.Sprint("device-", index), RetainedSize: -1, RecoverySize: -1, MinSnapshotBacklog: -1,
			OnOutcome: func(client.Outcome) { added.addEvents(0, 1) },
		})
		writers = append(writers, added)
	}
	for _, opened := range writers {
		waitUntilSynced(time.Minute, opened.store)
	}
	if !isControl {
		confineNodes(nodes, getSetting("BUSY_LOOP_COUNT", 6))
	}

	var eventRate atomic.Int64
	payload := newRandomPayload(200)
	for _, current := range writers {
		go func() {
			const interval = 250 * time.Millisecond
			time.Sleep(rand.N(interval))
			dueCount := rand.Float64()
			for range time.Tick(interval) {
				for dueCount += interval.Seconds() * float64(eventRate.Load()) / float64(len(writers)); dueCount >= 1; dueCount-- {
					current.addEvents(1, 0)
					_, err := current.store.Commit(client.Event{Type: "note", Data: payload})
					requireNoError(err, "commit")
				}
			}
		}()
	}
	var rates []int
	var previousCount, previousDepotCount, pendingCount int
	var maxWait time.Duration
	runInterval := func(offeredRate int) {
		eventRate.Store(int64(offeredRate))
		time.Sleep(reportInterval)
		crewOutcomeCount, crewPendingCount, crewWait := sumWriters(writers[:crewCount])
		depotOutcomeCount, depotPendingCount, depotWait := sumWriters(writers[crewCount:])
		outcomeCount, seconds := crewOutcomeCount+depotOutcomeCount, int(reportInterval.Seconds())
		rates, pendingCount, maxWait = append(rates, (outcomeCount-previousCount)/seconds), crewPendingCount+depotPendingCount, max(crewWait, depotWait)
		logProgress("offered %5d/s, confirmed %5d/s (depot %4d/s), pending %6d, longest wait %v in a crew and %v in the depot; node 1: %.0f refusals, %.0f evictions",
			offeredRate, rates[len(rates)-1], (depotOutcomeCount-previousDepotCount)/seconds, pendingCount, crewWait, depotWait,
			nodes[0].readMetric("lineal_gateway_refusals_total"), nodes[0].readMetric("lineal_queue_evictions_total"))
		previousCount, previousDepotCount = outcomeCount, depotOutcomeCount
	}
	runInterval(500)
	for range 8 {
		runInterval(getSetting("EVENT_RATE", 10_000))
	}
	finalRate, peakRate := (rates[len(rates)-2]+rates[len(rates)-1])/2, slices.Max(rates)
	for count := 0; count < 12 && pendingCount > len(writers); count++ {
		runInterval(300)
	}
	reportResult(2*finalRate < peakRate || maxWait > maxAllowedWait || pendingCount > len(writers),
		"expected half of the peak rate, no wait over %v and no backlog afterwards; got %d of %d events/s, a wait of %v and %d pending events",
		maxAllowedWait, finalRate, peakRate, maxWait, pendingCount)
}
