package simulator

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
)

const (
	// progressTimeout bounds, once the faults have ended, a writer's wait for its next
	// outcome, and the drain.
	progressTimeout = time.Minute
	pollInterval    = 100 * time.Millisecond
	// maxStepCount ends a run that makes no progress in virtual time.
	maxStepCount = 3_000_000
)

// Result is the outcome of one seed.
type Result struct {
	Seed       uint64
	Violations []checker.Violation
	// TraceDigest covers every message and its time.
	TraceDigest uint64
	// Paths lists the rare paths that the run reached.
	Paths      map[string]bool
	EventCount int
	Duration   time.Duration
}

// writer is a device or an appender.
type writer interface {
	commit()
	getProgress() progress
}

type progress struct {
	name                       string
	store                      *store
	commitCount, resolvedCount int
	roundTrip                  time.Duration
}

type world struct {
	scheduler
	rights   map[string]clientRights // by client ID
	scenario scenario
	cluster
	stores  []*store
	devices []*device
	writers []writer
	// archive is nil if the replicas keep all history.
	archive *blockArchive
	// isCalm is set once the faults have ended.
	isCalm bool
	// savedDevices holds earlier copies of devices' disks.
	savedDevices []savedDevice
	// repairs ends the faults that are in effect. Each may be called twice.
	repairs []func()
	lastID  uint64
	// currentRoutine is nil outside of a routine.
	currentRoutine *routine
	routineStops   []func()

	trace       io.Writer
	traceDigest history.Digest
	result      Result
}

// Run simulates one seed. If trace is not nil, it receives a line for each step of interest.
func Run(seed uint64, trace io.Writer) Result { return newWorld(seed, trace).run() }

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{trace: trace, result: Result{Seed: seed, Paths: map[string]bool{}}}
	w.random = rand.New(rand.NewPCG(seed, xxhash.Sum64String("lineal simulator")))
	w.scenario = w.drawScenario()
	w.startArchive(seed)
	w.enableTopics(seed)
	return w
}

func (w *world) run() Result {
	w.runPhases()
	w.endRoutines()
	w.coverCounters()
	w.result.TraceDigest, w.result.Duration = uint64(w.traceDigest), w.now
	return w.result
}

// errViolation ends a run at its first violation.
var errViolation = errors.New("violation")

func (w *world) runPhases() {
	defer func() {
		if cause := recover(); cause != nil && cause != errViolation { //nolint:errorlint // fail panics with the sentinel itself.
			w.addViolation(checker.Completeness, nil, "", fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	w.setUp()
	w.scheduleCommits(w.scenario.faultDuration)
	w.scheduleFault()
	w.runFor(w.scenario.faultDuration)

	w.endFaults()
	w.runCalmPhase()
	if w.drain(); w.drawChance(restartPhaseShare) && w.runRestartPhase() {
		w.drain()
	}
	if w.drawChance(outagePhaseShare) {
		w.runOutagePhase()
	}
	if w.scenario.hasMoves && w.drawChance(swapPhaseShare) {
		w.runSwapPhase()
	}
	if w.result.Seed%revivalSeedPeriod == 0 {
		w.runRevivalPhase()
	}
	w.checkHistory()
}

func (w *world) drain() {
	if !w.runUntil(progressTimeout, w.isDrained) {
		w.logStatus()
		w.checkHistory()
		w.fail(checker.Completeness, nil, "", "the cluster did not settle within %v: %s", progressTimeout, w.findUnsettledReplica())
	}
}

func (w *world) setUp() {
	// Printed as a field, a fault would show the address of its function.
	described := w.scenario
	described.faults = nil
	w.log("scenario %+v with the faults %v", described, w.scenario.faults)
	w.startCluster()
	var recorder history.Recorder
	for index := range w.scenario.storeCount {
		id := fmt.Sprintf("store%d", index)
		w.stores = append(w.stores, &store{id: id, partition: w.newestMap.FindPartition(id), recorder: recorder.OpenStore(id, history.Preload{})})
		w.stores[index].recorder.Reduce = replayEvent
	}
	for index := range w.scenario.deviceCount {
		store, clientID := w.drawStore(), fmt.Sprintf("client%d", index)
		disk := newDeviceDisk(store)
		if disk.usesTopics = w.scenario.hasTopics && w.drawChance(0.7); disk.usesTopics {
			disk.RequestedSubscription = w.drawSubscription(clientID)
		}
		w.addDevice(store, clientID, disk)
	}
	for range w.scenario.appenderCount {
		w.addAppender(w.drawStore())
	}
}

// drawStore favors the first store, so that it has contention.
func (w *world) drawStore() *store {
	if w.drawChance(0.5) {
		return w.stores[0]
	}
	return drawItem(&w.scheduler, w.stores...)
}

// scheduleCommits makes random writers commit, sometimes in bursts, until endTime.
func (w *world) scheduleCommits(endTime time.Duration) {
	w.schedule(nil, w.drawDuration(0, 3*w.scenario.commitInterval), func() {
		if w.now >= endTime {
			return
		}
		author := drawItem(&w.scheduler, w.writers...)
		for range drawItem(&w.scheduler, 1, 1, 1, 1, 1, 1, 2, w.drawInt(1, 8)) {
			author.commit()
		}
		w.scheduleCommits(endTime)
	})
}

// runCalmPhase requires the earlier events to be resolved while the two fastest
// writers of the first store keep it contended, so that starvation cannot hide.
func (w *world) runCalmPhase() {
	var goals []progress
	var rivals []writer
	for _, current := range w.writers {
		if goals = append(goals, current.getProgress()); current.getProgress().store == w.stores[0] {
			rivals = append(rivals, current)
		}
	}
	slices.SortStableFunc(rivals, func(a, b writer) int { return int(a.getProgress().roundTrip - b.getProgress().roundTrip) })
	// The timeout is for each outcome, because a tiny window admits one event per turn.
	latest, progressTimes := slices.Clone(goals), slices.Repeat([]time.Duration{w.now}, len(goals))
	for isResolved := false; !isResolved; w.runFor(pollInterval) {
		isResolved = true
		for index, goal := range goals {
			state := w.writers[index].getProgress()
			if state.resolvedCount > latest[index].resolvedCount {
				latest[index], progressTimes[index] = state, w.now
			}
			if state.resolvedCount >= goal.commitCount {
				continue
			}
			if isResolved = false; w.now-progressTimes[index] > progressTimeout {
				w.logStatus()
				w.fail(checker.P7, goal.store, goal.name, "%d events are pending, and none got an outcome in %v without faults (%s)",
					goal.commitCount-state.resolvedCount, progressTimeout, w.findUnsettledReplica())
			}
		}
		for _, rival := range rivals[:min(len(rivals), 2)] {
			if state := rival.getProgress(); state.commitCount-state.resolvedCount < 2 && w.drawChance(0.5) {
				rival.commit()
			}
		}
	}
}

func (w *world) isDrained() bool {
	for _, current := range w.writers {
		if state := current.getProgress(); state.resolvedCount < state.commitCount {
			return false
		}
	}
	for _, d := range w.devices {
		if !d.isSettled(d.store.getHeadSeq()) {
			return false
		}
	}
	return w.findUnsettledReplica() == ""
}

func (w *world) runFor(duration time.Duration) {
	isOver := false
	w.schedule(nil, duration, func() { isOver = true })
	for !isOver {
		if w.step(); w.stepCount > maxStepCount {
			w.fail(checker.Completeness, nil, "", "the run exceeded %d steps", maxStepCount)
		}
	}
}

// runUntil reports whether isDone became true within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for endTime := w.now + timeout; w.now < endTime; w.runFor(pollInterval) {
		if isDone() {
			return true
		}
	}
	return false
}

func (w *world) checkHistory() {
	for _, d := range w.devices {
		d.recordEnd()
	}
	for _, store := range w.stores {
		w.recordLogs(store)
		w.result.EventCount += int(store.getHeadSeq())
		w.result.Violations = append(w.result.Violations, checker.CheckStore(store.recorder.Snapshot()).Violations...)
	}
}

func (w *world) newID() uint64 {
	w.lastID++
	return w.lastID
}

func (w *world) newIDPrefix() string { return fmt.Sprintf("p%d", w.newID()) }
