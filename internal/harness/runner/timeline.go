package runner

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// maxAckGapCount bounds the gaps that a report lists for one store.
const maxAckGapCount = 100

// timedEvent holds what every receiver needs to compute an event's latency.
type timedEvent struct {
	scheduledTime time.Duration
	// serverTime is when an empty message from the writer would reach the cluster.
	serverTime time.Duration
	// confirmedTime is when the first device received the event.
	confirmedTime time.Duration
	// stages is set for a share of the sampled events, with confirmedTime.
	stages  *report.StageTimes
	writer  int32
	network int16
	// isSampled is false for initially pending events, and if the writer's link was down.
	isSampled bool
}

// timeline maps the sequence numbers after a store's preload to their events. Only
// the first device that receives an event identifies it; the others index a slice.
// It is safe for concurrent use.
type timeline struct {
	preloadCount uint64
	// splitWriterTime, if set, is called with the mutex locked.
	splitWriterTime func(event *timedEvent, minServerTime, gap time.Duration) report.StageTimes

	mutex sync.Mutex
	// unconfirmed is keyed by the id in the payload.
	unconfirmed map[[workload.UUIDSize]byte]timedEvent
	// confirmed follows releasedCount other events. Its elements never change, so a reader
	// may keep a slice of it without the mutex.
	confirmed                     []timedEvent
	releasedCount, nextReleaseSeq uint64
	// releasedTime is the confirmedTime of the last released event, and releasedGaps the longest gaps until then.
	releasedTime time.Duration
	releasedGaps []report.AckGap
	// usualServerTime follows the quickest events of recent deliveries, and ignores single slow ones.
	usualServerTime time.Duration
}

func getPayloadKey(payload []byte) (key [workload.UUIDSize]byte) {
	copy(key[:], app.FindPayloadID(payload))
	return key
}

func (t *timeline) addCommit(payload []byte, event timedEvent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unconfirmed == nil {
		t.unconfirmed = map[[workload.UUIDSize]byte]timedEvent{}
	}
	t.unconfirmed[getPayloadKey(payload)] = event
}

func (t *timeline) removeCommit(payload []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.unconfirmed, getPayloadKey(payload))
}

// timedEvents holds consecutive events after the preload.
type timedEvents struct {
	firstSeq uint64
	events   []timedEvent
}

// addDelivery returns events that cover those of records after the preload, unless
// records skip or repeat an event, which the checker reports.
func (t *timeline) addDelivery(now time.Duration, records []client.Record) timedEvents {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startSeq := t.preloadCount + t.releasedCount + 1
	nextSeq := startSeq + uint64(len(t.confirmed))
	if firstSeq := records[0].Seq; firstSeq <= nextSeq {
		for index := nextSeq - firstSeq; index < uint64(len(records)); index++ {
			key := getPayloadKey(records[index].Data)
			event := t.unconfirmed[key]
			delete(t.unconfirmed, key)
			event.confirmedTime = now
			t.confirmed = append(t.confirmed, event)
		}
		t.attributeEvents(now, int(nextSeq-startSeq))
	}
	return timedEvents{startSeq, t.confirmed}
}

// attributeEvents sets the stages of the events from firstIndex on, which were just confirmed.
func (t *timeline) attributeEvents(now time.Duration, firstIndex int) {
	if t.splitWriterTime == nil || firstIndex == len(t.confirmed) {
		return
	}
	minServerTime, gap := link.Forever, now-t.getPreviousTime(firstIndex)
	for _, event := range t.confirmed[firstIndex:] {
		minServerTime = min(minServerTime, now-event.serverTime)
	}
	t.usualServerTime = max(0, min(minServerTime, t.usualServerTime+time.Millisecond))
	for index := firstIndex; index < len(t.confirmed); index++ {
		if event := &t.confirmed[index]; event.isSampled && (t.releasedCount+uint64(index))%attributionInterval == 0 {
			event.stages = new(t.splitWriterTime(event, minServerTime, gap))
		}
	}
}

// getHeadSeq returns the last event that any device has received.
func (t *timeline) getHeadSeq() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.preloadCount + t.releasedCount + uint64(len(t.confirmed))
}

// getPreviousTime returns the confirmedTime of the event before index, or 0.
func (t *timeline) getPreviousTime(index int) time.Duration {
	if index == 0 {
		return t.releasedTime
	}
	return t.confirmed[index-1].confirmedTime
}

// releaseEvents forgets those up to seq, as far as no unconfirmed event can lengthen their gaps.
func (t *timeline) releaseEvents(seq uint64, warmup, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The scans take time in proportion to a backlog, so they become rarer with it.
	if seq < t.nextReleaseSeq {
		return
	}
	defer func() { t.nextReleaseSeq = seq + uint64(len(t.unconfirmed)+len(t.confirmed))/2 }()
	waitingSince := link.Forever
	for _, event := range t.unconfirmed {
		waitingSince = min(waitingSince, event.serverTime)
	}
	eventCount := sort.Search(len(t.confirmed), func(index int) bool {
		return t.preloadCount+t.releasedCount+uint64(index) >= seq || t.confirmed[index].confirmedTime > waitingSince
	})
	if eventCount > 0 {
		t.releasedGaps, t.releasedTime = t.findLongestGaps(eventCount, warmup, duration), t.getPreviousTime(eventCount)
		t.confirmed, t.releasedCount = t.confirmed[eventCount:], t.releasedCount+uint64(eventCount)
	}
}

// listAckGaps returns the longest intervals, of those that start during the load and
// after the warm-up, in which no device received a new event although one that was
// confirmed later could have reached the cluster. The earliest receiver defines the
// times, so slow links do not hide a gap.
func (t *timeline) listAckGaps(warmup, duration time.Duration) []report.AckGap {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findLongestGaps(len(t.confirmed), warmup, duration)
}

// findLongestGaps covers the released events and the next eventCount.
func (t *timeline) findLongestGaps(eventCount int, warmup, duration time.Duration) []report.AckGap {
	gaps, waitingSince := slices.Clone(t.releasedGaps), link.Forever
	for index, event := range slices.Backward(t.confirmed) {
		waitingSince = min(waitingSince, event.serverTime)
		if start := max(warmup, waitingSince, t.getPreviousTime(index)); index < eventCount && start < min(event.confirmedTime, duration) {
			gaps = append(gaps, report.AckGap{StartS: start.Seconds(), DurationMs: toMilliseconds(event.confirmedTime - start)})
		}
	}
	slices.SortFunc(gaps, func(a, b report.AckGap) int { return cmp.Compare(b.DurationMs, a.DurationMs) })
	gaps = gaps[:min(len(gaps), maxAckGapCount)]
	slices.SortFunc(gaps, func(a, b report.AckGap) int { return cmp.Compare(a.StartS, b.StartS) })
	return gaps
}
