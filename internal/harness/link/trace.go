package link

import (
	"bytes"
	"time"

	"github.com/wistera/lineal/internal/harness/workload"
)

// Condition is a reason for which a link carries no current data.
type Condition int

// If several conditions hold, the first counts.
const (
	// Interrupted is an outage, an offline period or a stall.
	Interrupted Condition = iota
	// Detecting lasts from the last data of a connection until the device dials another.
	Detecting
	// Connecting lasts from then until a connection has delivered more than its handshake.
	Connecting
	// Uploading means that the device's bytes wait for the link.
	Uploading
	// Lagging means that the device is working off a backlog; see RecordLag.
	Lagging
	Normal
	ConditionCount
)

const (
	minUploadDelay = 50 * time.Millisecond
	// handshakeReadCount covers the response to the upgrade and the first message.
	handshakeReadCount = 2
)

// trace records the conditions that depend on the device. It sees only bytes, so it
// holds for any client. The link's mutex guards it.
type trace struct {
	periods [Normal]timeline
	// readTime is when the device last read data, which entered the link at entryTime.
	readTime, entryTime time.Duration
	// dialTime is the first attempt since readTime, if isDialing.
	dialTime  time.Duration
	isDialing bool
}

func (t *trace) addPeriod(condition Condition, start, end time.Duration) {
	if periods := t.periods[condition]; len(periods) > 0 {
		start = max(start, periods[len(periods)-1].Start)
	}
	t.periods[condition] = t.periods[condition].add(workload.Interval{Start: start, End: end})
}

func (t *trace) recordDial(now time.Duration) {
	if !t.isDialing {
		t.dialTime, t.isDialing = now, true
	}
}

func hasDataAfterHeaders(response []byte) bool {
	_, data, _ := bytes.Cut(response, []byte("\r\n\r\n"))
	return len(data) > 0
}

// recordRead takes the number of reads that the connection has had, including this one.
func (t *trace) recordRead(now, entryTime time.Duration, readCount int) {
	if readCount < handshakeReadCount {
		return
	}
	if readCount == handshakeReadCount && t.isDialing && now > 0 {
		t.addPeriod(Detecting, t.readTime, t.dialTime)
		t.addPeriod(Connecting, t.dialTime, now)
	}
	t.readTime, t.entryTime, t.isDialing = now, entryTime, false
}

// GetEntryTime returns when the data of the device's last read entered the link. It is
// Forever on a link without delay, which keeps no trace.
func (l *Link) GetEntryTime() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.trace.entryTime
}

// RecordLag marks a period in which the device was behind the head.
func (l *Link) RecordLag(start, end time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.trace.addPeriod(Lagging, start, end)
}

// SplitPeriod returns how much of a past period the link spent in each condition.
func (l *Link) SplitPeriod(start, end time.Duration) (durations [ConditionCount]time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for start < end {
		current, next := Normal, end
		visit := func(condition Condition, periods timeline) {
			if period := periods.findNext(start); period.Start > start {
				next = min(next, period.Start)
			} else {
				current, next = min(current, condition), min(next, period.End)
			}
		}
		visit(Interrupted, l.model.downtime)
		visit(Interrupted, l.model.stalls)
		for condition, periods := range l.trace.periods {
			visit(Condition(condition), periods)
		}
		durations[current] += next - start
		start = next
	}
	return durations
}
