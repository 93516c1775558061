package checker

import (
	"fmt"
	"iter"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/history"
)

// contextRadius is the number of log events on each side of a violation.
const contextRadius = 3

// Check judges the stores of history.Recorder.Stores or history.ReadFiles. An
// error means that the history could not be read.
func Check(stores iter.Seq2[*history.Store, error]) (*Result, error) {
	var (
		group      errgroup.Group
		mutex      sync.Mutex
		result     = &Result{Violations: []Violation{}}
		storeCount int
		readErr    error
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for store, err := range stores {
		if readErr = err; err != nil {
			break
		}
		storeCount++
		group.Go(func() error {
			storeResult := CheckStore(store)
			mutex.Lock()
			defer mutex.Unlock()
			result.Merge(storeResult)
			return nil
		})
	}
	_ = group.Wait() // The goroutines return no errors.
	if readErr != nil {
		return nil, readErr
	}
	if storeCount == 0 {
		result.AddViolation(Violation{Rule: Completeness, Message: "the history has no store"})
	}
	return result, nil
}

// CheckStore judges the history of one store.
func CheckStore(store *history.Store) *Result {
	check := &storeCheck{store: store, commits: map[eventKey]*history.Commit{}, replays: map[eventKey][]history.Replay{}, forbidden: map[eventKey]bool{}}
	check.hasBeenFiltered = map[string]bool{}
	check.countChecks(Completeness, 1)
	if len(store.Logs) == 0 {
		check.report(Completeness, observation{}, "no replica's log was recorded")
		return &check.result
	}
	for index := range store.Actors {
		actor := &store.Actors[index]
		for commitIndex, commit := range actor.Commits {
			check.commits[eventKey{actor.ClientID, commit.ID}] = &actor.Commits[commitIndex]
		}
		for _, id := range actor.ForbiddenIDs {
			check.forbidden[eventKey{actor.ClientID, id}] = true
		}
		for _, replay := range actor.Replays {
			key := eventKey{actor.ClientID, replay.ID}
			check.replays[key] = append(check.replays[key], replay)
		}
	}
	check.log = newReferenceLog(store)
	check.checkReplicas()
	check.checkEntries()
	for index := range store.Actors {
		check.checkSteps(&store.Actors[index])
	}
	for index := range store.Actors {
		check.checkOutcomes(&store.Actors[index])
	}
	return &check.result
}

type eventKey struct{ clientID, id string }

func (k eventKey) String() string { return k.clientID + "/" + k.id }

type storeCheck struct {
	store *history.Store
	log   *referenceLog
	// commits, replays and forbidden merge the records of a device and its clones.
	commits   map[eventKey]*history.Commit
	replays   map[eventKey][]history.Replay
	forbidden map[eventKey]bool
	// hasBeenFiltered is by client ID.
	hasBeenFiltered map[string]bool
	// majorityHeadSeq is the last event that a majority of the replicas hold.
	majorityHeadSeq uint64
	result          Result
}

// observation locates a violation.
type observation struct {
	actor string
	time  time.Duration
	seq   uint64
	event eventKey
}

func (c *storeCheck) countChecks(rule string, checkCount uint64) {
	c.result.getVerdict(rule).CheckCount += int64(checkCount)
}

func (c *storeCheck) report(rule string, at observation, format string, arguments ...any) {
	violation := Violation{Rule: rule, StoreID: c.store.ID, Actor: at.actor, Seq: at.seq, TimeS: at.time.Seconds(), Message: fmt.Sprintf(format, arguments...)}
	if at.event != (eventKey{}) {
		violation.Events = []string{at.event.String()}
	}
	for seq := max(at.seq, contextRadius) - contextRadius; at.seq != 0 && seq <= at.seq+contextRadius; seq++ {
		entry := c.log.findEntry(seq)
		if entry == nil {
			continue
		}
		key := eventKey{entry.ClientID, entry.ID}
		event := ContextEvent{Seq: seq, Event: key.String(), Scope: describeScope(entry.Keys)}
		if commit := c.commits[key]; commit != nil {
			event.CommitTimeS = commit.Time.Seconds()
		}
		if seq == at.seq && key != at.event {
			violation.Events = append(violation.Events, event.Event)
		}
		violation.Context = append(violation.Context, event)
	}
	c.result.AddViolation(violation)
}

func describeScope(keys []string) string {
	if keys == nil {
		return "whole store"
	}
	return fmt.Sprintf("keys %q", keys)
}
