package gateway

import (
	"runtime"
	"sync"
	"time"
)

// noticesPerYield is the number of notices, about 1 ms of socket writes, after which other goroutines run.
const noticesPerYield = 32

// noticeQueue sends the first notice of each deferral after noticeDelay, on one goroutine. When an overload
// starts, thousands are due at once, and live work would wait in the run queue behind a goroutine for each.
type noticeQueue struct {
	mutex   sync.Mutex
	notices []notice
	// isActive means that a call of sendDueNotices is running or scheduled.
	isActive bool
}

type notice struct {
	connection *connection
	deferral   *deferral
	dueTime    time.Time
}

func (q *noticeQueue) addNotice(c *connection, started *deferral) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.notices = append(q.notices, notice{c, started, time.Now().Add(noticeDelay)}); !q.isActive {
		q.isActive = true
		time.AfterFunc(noticeDelay, q.sendDueNotices)
	}
}

func (q *noticeQueue) sendDueNotices() {
	for sentCount := 1; ; sentCount++ {
		due, isDue := q.takeDueNotice()
		if !isDue {
			return
		}
		if due.connection.sendNotice(due.deferral); sentCount%noticesPerYield == 0 {
			runtime.Gosched()
		}
	}
}

// takeDueNotice schedules the next call of sendDueNotices if the first notice is not yet due.
func (q *noticeQueue) takeDueNotice() (first notice, isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.notices) == 0 {
		q.notices, q.isActive = nil, false
		return notice{}, false
	}
	if delay := time.Until(q.notices[0].dueTime); delay > 0 {
		// The minimum saves wake-ups.
		time.AfterFunc(max(delay, noticeDelay/10), q.sendDueNotices)
		return notice{}, false
	}
	first, q.notices[0], q.notices = q.notices[0], notice{}, q.notices[1:]
	return first, true
}
