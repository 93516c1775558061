package simulator

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// One of topicSeedPeriod seeds has topics. The others draw no number for them.
const topicSeedPeriod, topicSeedOffset = 5, 3

var crewTopics = []string{"crew/a", "crew/b"}

func (w *world) enableTopics(seed uint64) {
	if s := &w.scenario; seed%topicSeedPeriod == topicSeedOffset {
		s.hasTopics, s.scopeKinds = true, append(s.scopeKinds, scopeOneKey, scopeOneKey, scopeTwoKeys, scopeEmpty)
	}
}

func (w *world) drawName() string {
	if w.drawChance(0.3) {
		return drawItem(&w.scheduler, crewTopics...)
	}
	return formatJob(w.random.IntN(w.scenario.jobCount))
}

func (w *world) drawTopics(scope eventlog.Scope) (topics []string) {
	for w.scenario.hasTopics && !scope.IsWholeStore() && w.drawChance(0.4) {
		if name := w.drawName(); !slices.Contains(topics, name) {
			topics = append(topics, name)
		}
	}
	return topics
}

func (w *world) drawSubscription(clientID string) *eventlog.Subscription {
	if w.drawChance(0.12) {
		return nil
	}
	var names, prefixes []string
	for range w.drawInt(0, w.scenario.jobCount+2) {
		names = append(names, w.drawName())
	}
	if w.drawChance(0.3) {
		prefixes = append(prefixes, drawItem(&w.scheduler, "crew/", "job"))
	}
	subscription, err := eventlog.NewSubscription(names, prefixes, []string{clientID})
	w.require(err)
	return subscription
}

// isFollowed does not use the product's check, which a planted bug removes.
func isFollowed(scope eventlog.Scope, subscription *eventlog.Subscription) bool {
	isMissing := func(key string) bool {
		return !slices.Contains(subscription.Names(), key) &&
			!slices.ContainsFunc(subscription.Prefixes(), func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
	return subscription == nil || (scope != nil && !slices.ContainsFunc(scope, isMissing))
}

func (d *device) canCommit(event eventlog.Event) bool {
	return isFollowed(event.ConflictKeys, d.machine.GetSubscription()) && isFollowed(event.ConflictKeys, d.disk.RequestedSubscription)
}

// scheduleRequest changes the subscription of d at random times, until the faults end.
func (d *device) scheduleRequest(meanInterval time.Duration) {
	w := d.world
	w.schedule(nil, w.drawDuration(0, 2*meanInterval), func() {
		if w.now >= w.scenario.faultDuration {
			return
		}
		if !d.isStopped && !d.isPaused {
			d.disk.RequestedSubscription = w.drawSubscription(d.clientID)
			w.log("%s requests %+v", d.name, describeSubscription(d.disk.RequestedSubscription))
			d.machine.RequestSubscription(d.disk.RequestedSubscription)
			d.requestFlush()
		}
		d.scheduleRequest(meanInterval)
	})
}

func describeSubscription(subscription *eventlog.Subscription) *history.Subscription {
	if subscription == nil {
		return nil
	}
	return &history.Subscription{Names: subscription.Names(), Prefixes: subscription.Prefixes()}
}

func (d *device) recordView() {
	if d.disk.usesTopics {
		status := d.machine.Status()
		d.recorder.RecordView(d.world.now, status.Cursor.Seq, describeSubscription(status.Subscription), d.machine.ConfirmedView())
	}
}

// recordExcerpt takes the effects of a filtered device.
func (d *device) recordExcerpt(effects *syncstate.Effects) {
	if effects.Checkpoint != nil {
		d.recorder.RecordExcerpt(d.world.now, effects.Confirmed, effects.Checkpoint.Cursor.Seq)
	}
	for index := range effects.Confirmed {
		d.world.observeEvent(d.store, d.name, &effects.Confirmed[index].Event)
	}
}

// advanceSwitch follows each flush, whose error was flushErr.
func (d *device) advanceSwitch(flushErr error) {
	w := d.world
	if errors.Is(flushErr, syncstate.ErrSubscriptionChanged) || d.machine.IsSwitchReady() {
		d.planner.CloseAll()
		d.planner.ResetBackoff()
		d.advancePlanner()
	}
	if start, isNeeded := d.machine.GetWholeStoreBackfill(); isNeeded && !d.isReadingLog {
		d.readWholeStore(start)
	}
	if !d.machine.IsSwitchReady() {
		return
	}
	if w.require(d.machine.SwitchSubscription()); d.machine.GetSubscription() == nil {
		w.cover("device: switch to the whole store")
	} else if !d.machine.GetSubscription().Equal(d.disk.RequestedSubscription) {
		w.cover("device: pending event holds a key")
	}
	w.log("%s switches to %+v", d.name, describeSubscription(d.machine.GetSubscription()))
	d.recordView()
	d.flush()
}

// readWholeStore stands for one request for blocks.
func (d *device) readWholeStore(start eventlog.Cursor) {
	w, current := d.world, d.deviceProcess
	d.isReadingLog = true
	d.schedule(d.roundTrip+readRetryInterval, func() {
		d.isReadingLog = false
		d.requestFlush()
	})
	target := w.drawMember().nodeProcess
	if d.isOffline || target.isStopped {
		return
	}
	target.readBlocks(d.store, start.Seq, 0, w.now+readFailureTimeout, func(blocks []eventlog.Block) {
		current.schedule(d.roundTrip, func() {
			if expected, isNeeded := d.machine.GetWholeStoreBackfill(); len(blocks) == 0 || !isNeeded || start != expected {
				return
			}
			block := w.sliceBlock(blocks[0], start.Seq, d.machine.Status().Cursor.Seq)
			records, err := block.AppendRecords(nil, start.Seq)
			w.require(err)
			if err := d.machine.AddWholeStoreRecords(block.Start, records, block.End); err != nil {
				w.fail(checker.Topics, d.store, d.name, "the client rejected the log: %v", err)
			}
			d.requestFlush()
		})
	})
}

// sliceBlock returns the events of block after afterSeq and up to untilSeq, uncompressed.
func (w *world) sliceBlock(block eventlog.Block, afterSeq, untilSeq uint64) eventlog.Block {
	block, err := block.Decompress()
	w.require(err)
	block, err = block.SliceAfter(afterSeq)
	w.require(err)
	block, err = block.SliceUntil(untilSeq)
	w.require(err)
	return block
}
