package runner

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// attributionInterval is the number of events for each one that is split into stages.
	attributionInterval = 8
	// lagThreshold is the delay from which a device counts as behind the head.
	lagThreshold = 250 * time.Millisecond
)

var conditionStages = [link.Normal]report.Stage{
	link.Interrupted: report.LinkDown, link.Detecting: report.Detection, link.Connecting: report.Connecting,
	link.Uploading: report.Upload, link.Lagging: report.Download,
}

// stageSplit assigns a period to stages.
type stageSplit struct {
	times report.StageTimes
	// rest is the time that has no stage yet.
	rest time.Duration
}

func newStageSplit(conditions [link.ConditionCount]time.Duration) stageSplit {
	split := stageSplit{rest: conditions[link.Normal]}
	for condition, stage := range conditionStages {
		split.times[stage] = float32(toMilliseconds(conditions[condition]))
	}
	return split
}

// assign gives stage up to limit of the rest.
func (s *stageSplit) assign(stage report.Stage, limit time.Duration) {
	duration := min(max(limit, 0), s.rest)
	s.times[stage] += float32(toMilliseconds(duration))
	s.rest -= duration
}

// splitWriterTime covers the time until the first device had event. The quickest event of
// the same delivery took minServerTime, and the store had confirmed nothing for gap.
func (s *storeRun) splitWriterTime(event *timedEvent, minServerTime, gap time.Duration) report.StageTimes {
	writer := s.devices[event.writer]
	split := newStageSplit(writer.link.SplitPeriod(event.scheduledTime, event.confirmedTime))
	split.assign(report.Upload, writer.model.GetRoundTrip(event.scheduledTime)/2)
	// In store scope, a gap on a healthy cluster is a wait for another device's replay.
	if s.config.ConflictScope == app.KeyScope || slices.ContainsFunc(s.Workload.Faults, func(fault workload.Fault) bool {
		return fault.Start < event.confirmedTime && event.confirmedTime-gap < fault.End
	}) {
		split.assign(report.Replication, max(minServerTime, gap))
	} else {
		split.assign(report.Replication, s.timeline.usualServerTime)
	}
	split.assign(report.Queue, link.Forever)
	return split.times
}

// splitReceiverTime covers the time from then until the device, whose data entered its link at entryTime, had it.
func (d *device) splitReceiverTime(confirmedTime, entryTime, now time.Duration) report.StageTimes {
	conditions := d.link.SplitPeriod(confirmedTime, now)
	split := newStageSplit(conditions)
	// An upload delays no delivery.
	split.times[report.Upload], split.rest = 0, split.rest+conditions[link.Uploading]
	if !d.isLagging {
		split.assign(report.Flush, min(entryTime, now)-confirmedTime)
	}
	split.assign(report.Download, link.Forever)
	return split.times
}

// updateLag tells a backlog from a late flush. A backlog begins with a problem of the
// link, and lasts until the device gets an event on time. It requires the mutex.
func (d *device) updateLag(confirmedTime, entryTime, now time.Duration) {
	wasLagging := d.isLagging
	if d.isLagging = now-confirmedTime > lagThreshold; !d.isLagging {
		return
	}
	limit := lagThreshold + d.model.GetRoundTrip(now)/2
	conditions := d.link.SplitPeriod(confirmedTime, now)
	hasLinkProblem := now-min(entryTime, now) > limit || conditions[link.Interrupted]+conditions[link.Connecting] > 0
	if d.isLagging = now-confirmedTime > limit && (wasLagging || hasLinkProblem); d.isLagging {
		d.link.RecordLag(confirmedTime, now)
	}
}
