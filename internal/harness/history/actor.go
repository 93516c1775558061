package history

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxRunLength bounds a run of live events, so that a violation has a precise
// position and time.
const maxRunLength = 4096

// ActorRecorder records one device or reader.
type ActorRecorder struct {
	witness Witness
	// spool may be nil.
	spool *Spool
	mutex sync.Mutex
	// actor lacks the records that the series hold.
	actor    Actor
	commits  series[Commit, *Commit]
	replays  series[Replay, *Replay]
	outcomes series[Outcome, *Outcome]
	steps    series[Step, *Step]
	// lastStep follows steps, unless it has no Kind. A run of events grows in place.
	lastStep Step
	// markedSteps repeats those of steps for which needsLogDigest is true.
	markedSteps []Step
	// openReplays holds the replays of the events that have no outcome yet.
	openReplays map[string][]Replay
	// groupIDs holds Commit.GroupID of the events of atomic commits.
	groupIDs map[string]string
	// groupVersions holds the results so far of the latest replay of an atomic commit.
	groupVersions []Version
}

// RecordCommit records an event, with its ClientID and ID, as the app committed
// it. Calls must be in commit order. onConflict is empty for an unconditional event.
func (a *ActorRecorder) RecordCommit(now time.Duration, event *eventlog.Event, onConflict string) {
	a.RecordGroupCommit(now, event, onConflict, "")
}

// RecordGroupCommit is RecordCommit for an event with Commit.GroupID groupID.
func (a *ActorRecorder) RecordGroupCommit(now time.Duration, event *eventlog.Event, onConflict, groupID string) {
	commit := Commit{Time: now, Version: describeVersion(event), OnConflict: onConflict, GroupID: strings.Clone(groupID)}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.commits.add(a.spool, &commit)
	if groupID == "" {
		return
	}
	if a.groupIDs == nil {
		a.groupIDs = map[string]string{}
	}
	a.groupIDs[commit.ID] = commit.GroupID
}

// RecordReplay must be called by the rebase function for every result. result is
// original if the event is kept and nil if it is dropped. Of a replacement, only
// Type, Data, ConflictKeys and Topics are read.
func (a *ActorRecorder) RecordReplay(view View, original, result *eventlog.Event) {
	replay, version := Replay{ID: original.ID}, *original
	if result != nil {
		version.Type, version.Data, version.ConflictKeys = result.Type, result.Data, result.ConflictKeys
		replay.Hash, replay.TopicHash = HashEvent(&version), HashTopics(result.Topics)
	}
	replay.Position, replay.Seen = a.witness.Observe(view, version.ConflictKeys)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if groupID := a.groupIDs[replay.ID]; groupID != "" {
		if groupID == replay.ID {
			a.groupVersions = nil
		}
		if result == nil {
			replay.Predecessors = a.groupVersions
		} else {
			a.groupVersions = append(a.groupVersions, describeVersion(&version))
		}
	}
	replays := a.openReplays[replay.ID]
	if count := len(replays); count > 0 && replays[count-1].Hash == replay.Hash && replays[count-1].Seen == replay.Seen {
		return
	}
	if a.openReplays == nil {
		a.openReplays = map[string][]Replay{}
	}
	a.openReplays[replay.ID] = append(replays, replay)
}

// RecordForbidden records that a version of an event was sent with a token that lacks its type.
func (a *ActorRecorder) RecordForbidden(eventID string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.actor.ForbiddenIDs = append(a.actor.ForbiddenIDs, strings.Clone(eventID))
}

// RecordOutcome records the final outcome of a commit, in the order in which the
// client reports them. If kind is Confirmed, event is the log's version, with its Seq.
func (a *ActorRecorder) RecordOutcome(now time.Duration, kind string, event *eventlog.Event) {
	outcome := Outcome{Time: now, ID: event.ID, Kind: kind}
	if kind == Confirmed {
		outcome.Seq, outcome.Hash = event.Seq, HashEvent(event)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outcomes.add(a.spool, &outcome)
	// Replays that cannot justify the outcome are discarded to bound the history.
	// Less evidence can only make the checker stricter.
	for _, replay := range a.openReplays[event.ID] {
		isAtOtherPosition := kind == Confirmed && event.ConflictKeys == nil && replay.Position+1 != event.Seq
		if replay.Hash == outcome.Hash && !isAtOtherPosition {
			a.replays.add(a.spool, &replay)
		}
	}
	delete(a.openReplays, event.ID)
}

// RecordDelivery records one confirmed event that a device or a stream received.
func (a *ActorRecorder) RecordDelivery(now time.Duration, event *eventlog.Event) {
	a.addDeliveries(now, event.Seq, event.Seq, DigestEvent(event.Seq, event))
}

// RecordDeliveries is RecordDelivery for each of records, which must never change.
// batches may be nil.
func (a *ActorRecorder) RecordDeliveries(now time.Duration, records []eventlog.Record, batches *BatchDigests) {
	for len(records) > 0 {
		eventCount, digest := batches.digestRun(records)
		a.addDeliveries(now, records[0].Seq, records[0].Seq+uint64(eventCount-1), digest)
		records = records[eventCount:]
	}
}

func (a *ActorRecorder) addDeliveries(now time.Duration, firstSeq, lastSeq uint64, digest Digest) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	run := &a.lastStep
	isFull := lastSeq > a.witness.PreloadCount && lastSeq-run.FirstSeq >= maxRunLength
	if run.Kind == StepConfirmed && run.LastSeq+1 == firstSeq && !isFull {
		run.LastSeq = lastSeq
		run.Digest += digest
		return
	}
	a.beginStep(Step{Time: now, Kind: StepConfirmed, FirstSeq: firstSeq, LastSeq: lastSeq, Digest: digest})
}

// beginStep requires the mutex.
func (a *ActorRecorder) beginStep(step Step) {
	if a.lastStep.Kind != "" {
		a.steps.add(a.spool, &a.lastStep)
	}
	if a.needsLogDigest(&a.lastStep) {
		a.markedSteps = append(a.markedSteps, a.lastStep)
	}
	a.lastStep = step
}

// needsLogDigest reports whether the check of step needs more of the log than its entries.
func (a *ActorRecorder) needsLogDigest(step *Step) bool {
	return step.Kind == StepSnapshot || (step.Kind == StepConfirmed && step.FirstSeq <= a.witness.PreloadCount)
}

func (a *ActorRecorder) appendMarkedSteps(steps []Step) []Step {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.needsLogDigest(&a.lastStep) {
		steps = append(steps, a.lastStep)
	}
	return append(steps, a.markedSteps...)
}

// RecordPending records a stream's pending message.
func (a *ActorRecorder) RecordPending(now time.Duration, event *eventlog.Event) {
	a.addStep(Step{Time: now, Kind: StepPending, IDs: []string{event.ID}, Digest: HashEvent(event)})
}

// RecordRollback records a stream's rollback message. The order of eventIDs is ignored.
func (a *ActorRecorder) RecordRollback(now time.Duration, eventIDs []string) {
	a.addStep(Step{Time: now, Kind: StepRollback, IDs: slices.Clone(eventIDs)})
}

// RecordRestart records that a device reopened its storage with its cursor at seq.
func (a *ActorRecorder) RecordRestart(now time.Duration, seq uint64) {
	a.addStep(Step{Time: now, Kind: StepRestart, LastSeq: seq})
}

func (a *ActorRecorder) addStep(step Step) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.beginStep(step)
}

// RecordEnd records that the actor ran until the end of the drain, so that it
// must be at the head. A reader that stops earlier does not call it.
func (a *ActorRecorder) RecordEnd(now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.actor.MustReachHead, a.actor.EndTime = true, now
}

func (a *ActorRecorder) snapshot() Actor {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	actor := a.actor
	actor.Commits, actor.Replays, actor.Outcomes = a.commits.collect(a.spool), a.replays.collect(a.spool), a.outcomes.collect(a.spool)
	if len(a.steps.spooled) > 0 {
		actor.spooledSteps = a.steps.list(a.spool)
	} else {
		actor.Steps = a.steps.collect(a.spool)
	}
	if a.lastStep.Kind != "" {
		actor.Steps = append(actor.Steps, a.lastStep)
	}
	for _, id := range slices.Sorted(maps.Keys(a.openReplays)) {
		actor.Replays = append(actor.Replays, a.openReplays[id]...)
	}
	return actor
}
