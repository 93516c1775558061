package runner

import (
	"cmp"
	"slices"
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
	// confirmed only grows, so a reader may keep a slice of it without the mutex.
	confirmed []timedEvent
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

// addDelivery returns the events after the preload, by sequence number. The result
// covers records unless they skip an event, which the checker reports.
func (t *timeline) addDelivery(now time.Duration, records []client.Record) []timedEvent {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nextSeq := t.preloadCount + uint64(len(t.confirmed)) + 1
	if firstSeq := records[0].Seq; firstSeq <= nextSeq {
		for index := nextSeq - firstSeq; index < uint64(len(records)); index++ {
			key := getPayloadKey(records[index].Data)
			event := t.unconfirmed[key]
			delete(t.unconfirmed, key)
			event.confirmedTime = now
			t.confirmed = append(t.confirmed, event)
		}
		t.attributeEvents(now, int(nextSeq-t.preloadCount-1))
	}
	return t.confirmed
}

// attributeEvents sets the stages of the events from firstIndex on, which were just confirmed.
func (t *timeline) attributeEvents(now time.Duration, firstIndex int) {
	if t.splitWriterTime == nil || firstIndex == len(t.confirmed) {
		return
	}
	minServerTime, gap := link.Forever, now
	if firstIndex > 0 {
		gap -= t.confirmed[firstIndex-1].confirmedTime
	}
	for _, event := range t.confirmed[firstIndex:] {
		minServerTime = min(minServerTime, now-event.serverTime)
	}
	t.usualServerTime = max(0, min(minServerTime, t.usualServerTime+time.Millisecond))
	for index := firstIndex; index < len(t.confirmed); index++ {
		if event := &t.confirmed[index]; event.isSampled && index%attributionInterval == 0 {
			event.stages = new(t.splitWriterTime(event, minServerTime, gap))
		}
	}
}

// getHeadSeq returns the last event that any device has received.
func (t *timeline) getHeadSeq() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.preloadCount + uint64(len(t.confirmed))
}

// listAckGaps returns the longest intervals, of those that start during the load and
// after the warm-up, in which no device received a new event although one that was
// confirmed later could have reached the cluster. The earliest receiver defines the
// times, so slow links do not hide a gap.
func (t *timeline) listAckGaps(warmup, duration time.Duration) []report.AckGap {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var gaps []report.AckGap
	waitingSince := link.Forever
	for index, event := range slices.Backward(t.confirmed) {
		waitingSince = min(waitingSince, event.serverTime)
		start := max(warmup, waitingSince)
		if index > 0 {
			start = max(start, t.confirmed[index-1].confirmedTime)
		}
		if start < min(event.confirmedTime, duration) {
			gaps = append(gaps, report.AckGap{StartS: start.Seconds(), DurationMs: toMilliseconds(event.confirmedTime - start)})
		}
	}
	slices.SortFunc(gaps, func(a, b report.AckGap) int { return cmp.Compare(b.DurationMs, a.DurationMs) })
	gaps = gaps[:min(len(gaps), maxAckGapCount)]
	slices.SortFunc(gaps, func(a, b report.AckGap) int { return cmp.Compare(a.StartS, b.StartS) })
	return gaps
}
